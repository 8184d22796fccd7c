package dev.mulberry.storage.history;

import java.util.HexFormat;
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

    boolean mayContain(long index) {
        return segment.previous().index() < index && index <= lastIndex;
    }
}
