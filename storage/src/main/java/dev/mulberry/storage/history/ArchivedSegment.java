package dev.mulberry.storage.history;

import dev.mulberry.storage.FileSystem;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A segment's file in the archive.
 *
 * <p>Replicas seal blocks at different events, so two segments with the same start can end at different events, and the
 * larger file can hold fewer. The name therefore has the last index too, and merging archives loses nothing.
 *
 * @param lastIndex {@link Long#MAX_VALUE} for a file of release 0.2.0 or earlier, whose name lacks it
 */
record ArchivedSegment(String fileName, Segment segment, long lastIndex) {
    /** Any suffix is allowed, so that an operator can keep several copies of one file. */
    private static final Pattern FILE_NAME =
            Pattern.compile(Segment.BASE_NAME_REGEX + "(?:-([0-9a-f]{16}))?\\.events.*");

    static String formatFileName(Segment segment, long lastIndex) {
        return segment.formatBaseName() + "-" + HexFormat.of().toHexDigits(lastIndex) + ".events";
    }

    /** Returns null if {@code fileName} is not an archived segment's. */
    static @Nullable ArchivedSegment parseFileName(String fileName) {
        Matcher matcher = FILE_NAME.matcher(fileName);
        if (!matcher.matches()) {
            return null;
        }
        long lastIndex = matcher.group(4) == null ? Long.MAX_VALUE : HexFormat.fromHexDigitsToLong(matcher.group(4));
        return new ArchivedSegment(fileName, Segment.parseBaseName(matcher), lastIndex);
    }

    /** Lists the directory anew, because the operator removes and restores the archive's files. */
    static List<ArchivedSegment> listSegments(FileSystem fileSystem, String directory) throws IOException {
        return fileSystem.listFiles(directory).stream()
                .map(ArchivedSegment::parseFileName)
                .filter(Objects::nonNull)
                .toList();
    }

    boolean mayContain(long index) {
        return segment.previous().index() < index && index <= lastIndex;
    }
}
