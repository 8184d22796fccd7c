package dev.mulberry.fix.message;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Formats UTCTimestamp values with milliseconds. Thread-safe. */
public final class Timestamps {
    private static final DateTimeFormatter SECOND_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int MILLIS_PER_SECOND = 1000;

    private record FormattedSecond(long epochSecond, String text) {}

    private static volatile FormattedSecond cachedSecond = new FormattedSecond(Long.MIN_VALUE, "");

    private Timestamps() {}

    public static String formatTimestamp(long epochMillis) {
        long epochSecond = Math.floorDiv(epochMillis, MILLIS_PER_SECOND);
        FormattedSecond second = cachedSecond;
        if (second.epochSecond() != epochSecond) {
            second = new FormattedSecond(epochSecond, SECOND_FORMAT.format(Instant.ofEpochSecond(epochSecond)));
            cachedSecond = second;
        }
        int millis = Math.floorMod(epochMillis, MILLIS_PER_SECOND);
        return second.text() + (millis < 10 ? ".00" : millis < 100 ? ".0" : ".") + millis;
    }

    public static String formatDate(long epochMillis) {
        return formatTimestamp(epochMillis).substring(0, "yyyyMMdd".length());
    }
}
