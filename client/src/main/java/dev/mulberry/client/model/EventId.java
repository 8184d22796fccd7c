package dev.mulberry.client.model;

import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The venue-wide identity of an event, and so of a fill: a {@link LogPosition} in one site's log of one shard. */
public record EventId(int shard, int origin, long position) {
    private static final Pattern FORMAT = Pattern.compile("([abc])(\\d{1,4})-(\\d{1,2})-(\\d{1,14})");

    /** Parses the result of {@link #toString}, in any letter case. */
    public static EventId parse(String text) {
        Matcher parts = FORMAT.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!parts.matches() || Integer.parseInt(parts.group(3)) >= Protocol.MAX_SHARD_COUNT) {
            throw new IllegalArgumentException("'" + text + "' is not an id such as a0-17-4711");
        }
        return new EventId(
                Integer.parseInt(parts.group(3)),
                parts.group(1).charAt(0) - 'a',
                LogPosition.pack(Integer.parseInt(parts.group(2)), Long.parseLong(parts.group(4))));
    }

    /** Returns site, incarnation, shard and index, as in {@code a0-17-4711}. */
    @Override
    public String toString() {
        return LogPosition.formatEventId(shard, origin, position);
    }
}
