package dev.mulberry.cli.export;

import dev.mulberry.client.history.EventToken;
import dev.mulberry.storage.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The contents of a {@link FollowedFile}'s {@code .token} file. Format 1 has no digests, and format 2 no checksum.
 *
 * @param length of the synced rows that {@code token} covers
 * @param checksum of the last of those rows, which tells the file from another that has taken its name
 */
record Checkpoint(long length, OptionalInt checksum, String selection, EventToken token, List<ShardDigest> digests) {
    private static final Pattern DIGEST = Pattern.compile(" (\\d{1,2}):(\\p{XDigit}{16}):(\\p{XDigit}{16})");
    private static final Pattern CONTENTS = Pattern.compile(
            "([12]|3 (?<checksum>\\p{XDigit}{8})) (?<length>\\d{1,18}) (?<selection>\\S+) (?<token>[\\w-]+)(?<digests>("
                    + DIGEST + ")*)\\s*");

    static Checkpoint readFile(Path file) throws IOException {
        Matcher contents = CONTENTS.matcher(Files.readString(file));
        if (!contents.matches()) {
            throw new IllegalArgumentException(file + " is damaged, or is not a checkpoint of format 1 to 3");
        }
        return new Checkpoint(
                Long.parseLong(contents.group("length")),
                contents.group("checksum") == null
                        ? OptionalInt.empty()
                        : OptionalInt.of(HexFormat.fromHexDigits(contents.group("checksum"))),
                contents.group("selection"),
                EventToken.parse(contents.group("token")),
                DIGEST.matcher(contents.group("digests"))
                        .results()
                        .map(digest -> new ShardDigest(
                                Integer.parseInt(digest.group(1)),
                                HexFormat.fromHexDigitsToLong(digest.group(2)),
                                HexFormat.fromHexDigitsToLong(digest.group(3))))
                        .toList());
    }

    void writeFile(Path file) throws IOException {
        DurableFiles.replaceFile(
                file,
                digests.stream()
                        .map(digest ->
                                " %s:%016x:%016x".formatted(digest.shard(), digest.throughTimestamp(), digest.digest()))
                        .collect(Collectors.joining(
                                "",
                                "3 %08x %s %s %s".formatted(checksum.orElseThrow(), length, selection, token),
                                "\n")));
    }
}
