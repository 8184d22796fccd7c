package dev.mulberry.engine.site;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.state.Scalar;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;

/**
 * When this site imported the events that it could not acknowledge at once. An IMPORTED event records that for all
 * others. A report stream that starts late uses both to omit what the site had before the logon.
 *
 * <p>A row holds a reference time and the last index of each origin by then. Removing a row only makes its events count
 * as later, so no stream omits a new event.
 */
public final class ImportArrivals {
    public static final int FIRST_RULES_VERSION = 7;

    static final long INTERVAL_NANOS = 500 * ShardClock.NANOS_PER_MILLI;

    /** A full table drops every second row of its older half. The newer half covers at least 68 minutes. */
    static final int MAX_ROW_COUNT = 16_384;

    private static final int TIME_NANOS = MAX_SITE_COUNT;

    private final OriginLogs logs;
    private final int localSite;
    private final Table rows;
    private final Scalar rowCount;

    public ImportArrivals(StateStore store, OriginLogs logs, int localSite) {
        this.logs = logs;
        this.localSite = localSite;
        rows = store.createTable("importArrivals.rows", TIME_NANOS + 1);
        rowCount = store.createScalar("importArrivals.rowCount");
    }

    /**
     * Runs at the end of an entry that leaves imports unacknowledged.
     *
     * @param latestTimeNanos the upper bound of the entry's reference time, or {@code UNSTAMPED} if it has none
     */
    public void recordImports(long latestTimeNanos) {
        int count = (int) rowCount.get();
        if (latestTimeNanos == HybridTimestamp.UNSTAMPED || (count > 0 && hasAllImports(count - 1))) {
            return;
        }
        long timeNanos = Math.ceilDiv(latestTimeNanos, INTERVAL_NANOS) * INTERVAL_NANOS;
        // Replaces the row of this interval, and later ones from before reference time was set back.
        while (count > 0 && rows.get(count - 1, TIME_NANOS) >= timeNanos) {
            count--;
        }
        if (count == MAX_ROW_COUNT) {
            count = thinOlderHalf();
        }
        rows.set(count, TIME_NANOS, timeNanos);
        for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
            rows.set(count, origin, getImportedIndex(origin));
        }
        rowCount.set(count + 1L);
    }

    /** Returns an index through which this site had imported the log of {@code origin} at {@code timeNanos}, or 0. */
    public long findImportedIndex(int origin, long timeNanos) {
        for (int row = (int) rowCount.get() - 1; row >= 0; row--) {
            if (rows.get(row, TIME_NANOS) <= timeNanos) {
                return rows.get(row, origin);
            }
        }
        return 0;
    }

    private boolean hasAllImports(int row) {
        for (int origin = 0; origin < MAX_SITE_COUNT; origin++) {
            if (rows.get(row, origin) != getImportedIndex(origin)) {
                return false;
            }
        }
        return true;
    }

    private long getImportedIndex(int origin) {
        return origin == localSite ? 0 : logs.getLastIndex(origin);
    }

    /** Returns the new row count. */
    private int thinOlderHalf() {
        int count = 0;
        for (int row = 1; row < MAX_ROW_COUNT; row += row < MAX_ROW_COUNT / 2 - 1 ? 2 : 1) {
            for (int column = 0; column <= TIME_NANOS; column++) {
                rows.set(count, column, rows.get(row, column));
            }
            count++;
        }
        return count;
    }
}
