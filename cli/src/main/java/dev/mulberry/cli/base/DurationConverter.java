package dev.mulberry.cli.base;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a duration such as {@code 500ms}, {@code 1.5s}, {@code 10m} or {@code 1h}. A bare number is in seconds. */
public final class DurationConverter implements ITypeConverter<Duration> {
    private static final Pattern SYNTAX = Pattern.compile("(\\d{1,6}(?:\\.\\d+)?)\\h?(ms|s|m|h|)");
    private static final Map<String, Integer> MILLIS_BY_UNIT =
            Map.of("ms", 1, "", 1_000, "s", 1_000, "m", 60_000, "h", 3_600_000);

    @Override
    public Duration convert(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new TypeConversionException("'" + text + "' is not a duration such as 500ms, 60s or 10m");
        }
        int unitMillis = Objects.requireNonNull(MILLIS_BY_UNIT.get(matcher.group(2)));
        return Duration.ofMillis(Math.round(Double.parseDouble(matcher.group(1)) * unitMillis));
    }
}
