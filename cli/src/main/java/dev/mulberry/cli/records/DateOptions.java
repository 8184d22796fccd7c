package dev.mulberry.cli.records;

import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.report.Reports;
import dev.mulberry.client.report.TradeSelection;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the trades of one day. */
final class DateOptions {
    @Option(
            names = "--date",
            paramLabel = "DAY",
            description = "Only this day: 2027-01-08, today or yesterday. Default: all days.")
    private @Nullable String date;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description =
                    "The zone of --date, such as America/New_York. Default: that of the venue's schedule, else UTC.")
    private @Nullable String zoneName;

    TradeSelection createSelection(Reports reports, ReportFilter filter) {
        TradeSelection selection = TradeSelection.ALL.withFilter(filter);
        if (date == null && zoneName != null) {
            throw new IllegalArgumentException(
                    "--time-zone has no effect without --date; times are always written in UTC");
        }
        if (date == null) {
            return selection;
        }
        ZoneId zone = zoneName == null ? reports.readTimeZone(filter).join() : parseZone(zoneName);
        return selection.withDate(parseDate(date, zone), zone);
    }

    private static ZoneId parseZone(String zoneName) {
        try {
            return ZoneId.of(zoneName);
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(
                    "--time-zone '" + zoneName + "' is not a zone such as America/New_York or -05:00", e);
        }
    }

    private static LocalDate parseDate(String text, ZoneId zone) {
        try {
            LocalDate day = switch (text.toLowerCase(Locale.ROOT)) {
                case "today" -> LocalDate.now(zone);
                case "yesterday" -> LocalDate.now(zone).minusDays(1);
                default -> LocalDate.parse(text);
            };
            if (!TradeSelection.isValidDate(day)) {
                throw new IllegalArgumentException("--date " + text + " is not in the years 1971 to 2200");
            }
            return day;
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(
                    "--date '" + text + "' is not a date such as 2027-01-08, today or yesterday", e);
        }
    }
}
