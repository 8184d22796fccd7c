package dev.mulberry.client.report;

import dev.mulberry.client.model.ReportFilter;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.concurrent.TimeUnit;

/** The trades that match {@code filter} and whose timestamps are in the inclusive range. */
public record TradeSelection(ReportFilter filter, long minTimestamp, long maxTimestamp) {
    public static final TradeSelection ALL = new TradeSelection(ReportFilter.ALL, 0, Long.MAX_VALUE);

    public TradeSelection {
        if (minTimestamp < 0 || maxTimestamp < Math.max(1, minTimestamp)) {
            throw new IllegalArgumentException("the period must be after 1970 and not empty: minTimestamp="
                    + minTimestamp + " maxTimestamp=" + maxTimestamp);
        }
    }

    public TradeSelection withFilter(ReportFilter newFilter) {
        return new TradeSelection(newFilter, minTimestamp, maxTimestamp);
    }

    /** Returns whether timestamps can express {@code date} in every zone: in the years 1971 to 2200. */
    public static boolean isValidDate(LocalDate date) {
        return date.getYear() >= 1971 && date.getYear() <= 2200;
    }

    /** Selects one calendar day of {@code zone}. */
    public TradeSelection withDate(LocalDate date, ZoneId zone) {
        return new TradeSelection(
                filter, findStartTimestamp(date, zone), findStartTimestamp(date.plusDays(1), zone) - 1);
    }

    private static long findStartTimestamp(LocalDate date, ZoneId zone) {
        return TimeUnit.SECONDS.toNanos(date.atStartOfDay(zone).toEpochSecond());
    }
}
