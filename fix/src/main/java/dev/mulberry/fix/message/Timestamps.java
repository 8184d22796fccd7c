package dev.mulberry.fix.message;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses UTCTimestamp values, and formats them with milliseconds. Thread-safe. */
public final class Timestamps {
    private static final DateTimeFormatter SECOND_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final int MILLIS_PER_SECOND = 1000;

    /** Second 60 is a leap second. Digits beyond the nanoseconds are ignored. */
    private static final Pattern TIMESTAMP =
            Pattern.compile("(\\d{4})(\\d\\d)(\\d\\d)-(\\d\\d):(\\d\\d):([0-5]\\d|60)(?:\\.(\\d{1,9})\\d{0,3})?");

    private static final int NANOSECOND_DIGIT_COUNT = 9;

    private record FormattedSecond(long epochSecond, String text) {}

    private static volatile FormattedSecond cachedSecond = new FormattedSecond(Long.MIN_VALUE, "");

    private Timestamps() {}

    /** Returns null unless {@code text} is a valid UTCTimestamp. */
    static @Nullable Instant parseTimestamp(String text) {
        Matcher matcher = TIMESTAMP.matcher(text);
        if (!matcher.matches()) {
            return null;
        }
        IntUnaryOperator parseGroup = group -> Integer.parseInt(text, matcher.start(group), matcher.end(group), 10);
        long nanos = matcher.start(7) < 0
                ? 0
                : parseGroup.applyAsInt(7)
                        * Math.powExact(10L, NANOSECOND_DIGIT_COUNT - (matcher.end(7) - matcher.start(7)));
        try {
            LocalDateTime minute = LocalDateTime.of(
                    parseGroup.applyAsInt(1),
                    parseGroup.applyAsInt(2),
                    parseGroup.applyAsInt(3),
                    parseGroup.applyAsInt(4),
                    parseGroup.applyAsInt(5));
            return Instant.ofEpochSecond(minute.toEpochSecond(ZoneOffset.UTC) + parseGroup.applyAsInt(6), nanos);
        } catch (DateTimeException _) {
            return null;
        }
    }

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
