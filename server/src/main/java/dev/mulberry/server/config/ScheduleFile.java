package dev.mulberry.server.config;

import dev.mulberry.protocol.TradingSchedule;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tomlj.TomlArray;

/** Reads the TOML file of {@code mulberry schedule load}. Dates and times may be TOML values or quoted strings. */
public final class ScheduleFile {
    private static final DateTimeFormatter TIME_FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("[h[:mm[:ss]][ ]a][H:mm[:ss]]")
            .toFormatter(Locale.US)
            .withResolverStyle(ResolverStyle.STRICT);

    private ScheduleFile() {}

    /** Throws {@link ConfigurationException} with the line and the cause if the file is invalid. */
    public static TradingSchedule readSchedule(Path file) {
        Section root = ConfigurationReader.parseFile(file);
        ZoneId timeZone = readValue(root, "time_zone", ScheduleFile::parseTimeZone, null);
        LocalTime open = readValue(root, "open", ScheduleFile::parseTime, null);
        LocalTime preOpen = readValue(root, "pre_open", ScheduleFile::parseTime, open);
        LocalTime close = readValue(root, "close", ScheduleFile::parseTime, null);
        Set<DayOfWeek> days = readSet(root, "days", ScheduleFile::parseDay, TradingSchedule.WEEKDAYS);
        Set<LocalDate> holidays = readSet(root, "holidays", ScheduleFile::parseDate, Set.of());
        boolean cancelPostings = root.getBoolean("cancel_postings", false);
        Map<LocalDate, LocalTime> earlyCloses = readEarlyCloses(root.getSection("early_closes"));
        root.rejectUnknownKeys();
        try {
            return new TradingSchedule(timeZone, days, preOpen, open, close, cancelPostings, holidays, earlyCloses);
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException(file + ": " + e.getMessage(), e);
        }
    }

    /**
     * Refuses abbreviations, because several zones share some, and {@code EST} would not say whether summer time
     * applies.
     */
    public static ZoneId parseTimeZone(String text) {
        return ZoneId.getAvailableZoneIds().stream()
                .filter(id -> id.equalsIgnoreCase(text) && (id.contains("/") || id.equals("UTC")))
                .findAny()
                .map(ZoneId::of)
                .orElseThrow(() -> new IllegalArgumentException(
                        "'" + text + "' is not a time zone name such as America/New_York, Europe/London or UTC"));
    }

    public static LocalTime parseTime(String text) {
        try {
            return LocalTime.parse(normalizeSpaces(text).replaceFirst("(?i)([ap])\\. ?m\\.?$", "$1m"), TIME_FORMAT);
        } catch (DateTimeException e) {
            throw new IllegalArgumentException("'" + text + "' is not a time of day from 00:00 to 23:59:59", e);
        }
    }

    private static LocalDate parseDate(String text) {
        try {
            return LocalDate.parse(text);
        } catch (DateTimeException e) {
            throw new IllegalArgumentException("'" + text + "' is not a date of the form YYYY-MM-DD", e);
        }
    }

    private static DayOfWeek parseDay(String text) {
        return Stream.of(DayOfWeek.values())
                .filter(day -> text.length() >= 3 && day.name().startsWith(text.toUpperCase(Locale.ROOT)))
                .findAny()
                .orElseThrow(() ->
                        new IllegalArgumentException("'" + text + "' is not a day of the week such as Mon or Monday"));
    }

    private static Map<LocalDate, LocalTime> readEarlyCloses(Section section) {
        Map<LocalDate, LocalTime> timesByDate = new HashMap<>();
        for (String key : section.getKeys()) {
            if (key.isEmpty() || !Character.isDigit(key.charAt(0))) {
                throw section.createError(key, "is not a date; put the other settings above [early_closes]");
            }
            timesByDate.put(
                    section.convertValue(key, () -> parseDate(key)),
                    readValue(section, key, ScheduleFile::parseTime, null));
        }
        return timesByDate;
    }

    /** The key is required if {@code defaultValue} is null. */
    private static <T> T readValue(Section section, String key, Function<String, T> parser, @Nullable T defaultValue) {
        Object value = section.findValue(key, Object.class, "a value");
        if (value != null) {
            return section.convertValue(key, () -> parser.apply(formatValue(value)));
        }
        if (defaultValue == null) {
            throw section.createMissingKeyError(key);
        }
        return defaultValue;
    }

    private static <T> Set<T> readSet(Section section, String key, Function<String, T> parser, Set<T> defaultValues) {
        TomlArray array = section.findValue(key, TomlArray.class, "an array, written [...]");
        if (array == null) {
            return defaultValues;
        }
        List<Object> values = array.toList();
        return section.convertValue(
                key,
                () -> values.stream().map(ScheduleFile::formatValue).map(parser).collect(Collectors.toSet()));
    }

    private static String formatValue(Object value) {
        return value instanceof String text ? normalizeSpaces(text) : Section.describeValue(value);
    }

    /** Java and ICU put a narrow no-break space before AM, and Windows puts direction marks into a copied date. */
    private static String normalizeSpaces(String text) {
        return text.replaceAll("\\p{Cf}", "").replaceAll("\\h+", " ").strip();
    }
}
