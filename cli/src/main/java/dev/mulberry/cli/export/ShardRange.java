package dev.mulberry.cli.export;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.protocol.Protocol;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of one shard's stable history that an export holds. Each shard has its own frontier, so an export starts
 * with one such row per shard. They let another site reproduce the file, and an audit prove that no event is missing.
 *
 * @param digest of the stable history from its first event through {@code throughTimestamp}
 */
public record ShardRange(int shard, int shardCount, Cursor after, Cursor through, long throughTimestamp, long digest) {
    static final String ROW_TYPE = "EXPORT_RANGE";
    static final List<String> COLUMNS = List.of("format_version", "shard_count", "after", "through", "digest");

    private static final int FORMAT_VERSION = 1;

    /** Returns the ranges of an export, indexed by shard. */
    public static List<ShardRange> readRanges(Path file) throws IOException {
        List<ShardRange> ranges = new ArrayList<>();
        ExportFormat.readFile(file, row -> row.getText("type").equals(ROW_TYPE) && ranges.add(parseRow(row)));
        if (ranges.isEmpty()
                || IntStream.range(0, ranges.size())
                        .anyMatch(shard -> ranges.get(shard).shard() != shard
                                || ranges.get(shard).shardCount() != ranges.size())) {
            throw new IllegalArgumentException(
                    file + " is not an export: it must start with one " + ROW_TYPE + " row for every shard");
        }
        return ranges;
    }

    Map<String, Object> toRow() {
        Map<String, Object> row = new LinkedHashMap<>();
        row.put("shard", shard);
        row.put("time", new RowFormatter.TimeFormatter().formatTime(throughTimestamp));
        row.put("type", ROW_TYPE);
        row.put("format_version", FORMAT_VERSION);
        row.put("shard_count", shardCount);
        row.put("after", formatCursor(after));
        row.put("through", formatCursor(through));
        row.put("digest", HexFormat.of().toHexDigits(digest));
        return row;
    }

    private static ShardRange parseRow(ExportRow row) {
        if (row.getNumber("format_version") != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    row.formatMessage("this release reads only format_version " + FORMAT_VERSION));
        }
        return new ShardRange(
                (int) row.getNumber("shard"),
                (int) row.getNumber("shard_count"),
                row.parseValue("after", "three positions", ShardRange::parseCursor),
                row.parseValue("through", "three positions", ShardRange::parseCursor),
                toTimestamp(row.parseValue("time", "an ISO 8601 time", Instant::parse)),
                row.parseValue("digest", "hexadecimal", HexFormat::fromHexDigitsToLong));
    }

    /** Returns nanoseconds since 1970, limited to the range of a {@code long}. */
    public static long toTimestamp(Instant time) {
        return TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time));
    }

    private static String formatCursor(Cursor cursor) {
        return cursor.a() + " " + cursor.b() + " " + cursor.c();
    }

    private static Cursor parseCursor(String text) {
        long[] positions =
                Stream.of(text.split(" ", -1)).mapToLong(Long::parseLong).toArray();
        if (positions.length != Protocol.MAX_SITE_COUNT) {
            throw new IllegalArgumentException("a cursor has one position per site");
        }
        return new Cursor(positions[0], positions[1], positions[2]);
    }
}
