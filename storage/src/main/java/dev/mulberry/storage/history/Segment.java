package dev.mulberry.storage.history;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of consecutive blocks. Its name holds these fields, so a directory listing is the top level of the index by
 * event index and by time. A segment ends where the next one starts, whatever else its file contains.
 *
 * @param previous the log's position before the segment's first event
 * @param timestampBound no event of an earlier segment has a greater timestamp. Releases up to 0.5.0 wrote
 *     {@link Long#MIN_VALUE} if there was no earlier segment, which a repair may have changed since
 */
record Segment(IndexAndHash previous, long timestampBound) {
    /** Has one capturing group for each number. */
    static final String BASE_NAME_REGEX = "([0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{16})";

    private static final Pattern FILE_NAME = Pattern.compile(BASE_NAME_REGEX + "\\.events");

    /** Returns null if {@code fileName} is not a segment's. */
    static @Nullable Segment parseFileName(String fileName) {
        Matcher matcher = FILE_NAME.matcher(fileName);
        return matcher.matches() ? parseBaseName(matcher) : null;
    }

    /** Takes a match of a pattern that starts with {@link #BASE_NAME_REGEX}. */
    static Segment parseBaseName(Matcher matcher) {
        IndexAndHash previous = new IndexAndHash(
                HexFormat.fromHexDigitsToLong(matcher.group(1)), HexFormat.fromHexDigitsToLong(matcher.group(2)));
        return new Segment(previous, HexFormat.fromHexDigitsToLong(matcher.group(3)));
    }

    /** Returns whether every earlier event is known to have a timestamp of at most {@code maxTimestamp}. */
    boolean followsTimestampsUpTo(long maxTimestamp) {
        return timestampBound != Long.MIN_VALUE && timestampBound <= maxTimestamp;
    }

    String formatBaseName() {
        HexFormat hex = HexFormat.of();
        return hex.toHexDigits(previous.index()) + "-" + hex.toHexDigits(previous.runningHash()) + "-"
                + hex.toHexDigits(timestampBound);
    }

    String formatPath(String directory) {
        return directory + "/" + formatBaseName() + ".events";
    }
}
