package dev.mulberry.cli.base;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses an ISO 8601 time with a UTC offset. The seconds are optional, and a space may replace the {@code T}. */
public final class TimeConverter implements ITypeConverter<Instant> {
    /** For a lower bound, where a date can only mean the start of that day. It uses UTC, like every printed time. */
    public static final class LowerBound implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            try {
                return LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
            } catch (DateTimeParseException _) {
                return new TimeConverter().convert(text);
            }
        }
    }

    @Override
    public Instant convert(String text) {
        String isoText = text.replaceAll("\\h", "T");
        try {
            // Only Instant accepts 24:00:00 and leap seconds, and only OffsetDateTime a time without seconds.
            return isoText.matches(".*T\\d\\d:\\d\\d:.*")
                    ? Instant.parse(isoText)
                    : OffsetDateTime.parse(isoText).toInstant();
        } catch (DateTimeParseException _) {
            throw new TypeConversionException("'" + text + "' is not a valid date with a time of day and a UTC offset;"
                    + " write it like 2027-01-08T17:00Z or 2027-01-08T12:00:00-05:00");
        }
    }
}
