package dev.mulberry.engine.idempotency;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.CacheLineLoader;
import dev.mulberry.engine.state.Cells;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.engine.state.Table;
import java.util.concurrent.TimeUnit;

/**
 * A superset of the request ids that each account has had evicted from the {@link RequestTable}, as a few ranges. It
 * only grows.
 *
 * <p>Each sequence of rising ids becomes one range, and a stray id a range of its own, so the ids between the sequences
 * stay usable.
 */
public final class EvictedIds {
    private static final int MAX_RANGE_COUNT = 16;

    /** A counter advances by about the number of shards between two requests for one shard. */
    private static final long MAX_COUNTER_GAP = 4096;

    /** Earlier rules take all ids above half the time for clock readings, and rank gaps by relative width alone. */
    private static final int GAP_RANKING_RULES_VERSION = 5;

    private static final long MAX_CLOCK_ID_AGE_MICROS = TimeUnit.DAYS.toMicros(30);

    /** Relative to their own size, the gaps between the first ids of a counter would be the widest of all. */
    private static final long MIN_GAP_DIVISOR = 1L << 26;

    private static final int LOW = 0;
    private static final int HIGH = 1;

    /** In the {@link #HIGH} column of an account's range, marks an account that has a row in {@link #rangeLists}. */
    private static final long HAS_RANGE_LIST = -1;

    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int RANGE_COUNT = LAYOUT.addInt();
    private static final int BOUNDS = LAYOUT.addLongs(2 * MAX_RANGE_COUNT);

    /** Has one range per account. Most accounts never need a second range. */
    private final Table accounts;

    private final int rangeColumn;
    private final KeyedRows rangeLists;
    private final ShardClock clock;
    private final Controls controls;
    private final long maxClockLeadMicros;

    /** The ascending, inclusive bounds of the list being changed. */
    private final long[] bounds = new long[2 * (MAX_RANGE_COUNT + 1)];

    /** Uses the two columns of {@code accounts} from {@code rangeColumn}. */
    public EvictedIds(
            StateStore store, String name, Table accounts, int rangeColumn, ShardClock clock, Controls controls) {
        this(store, name, accounts, rangeColumn, clock, controls, /* maxClockLeadMicros= */ 0);
    }

    /**
     * @param maxClockLeadMicros how far an id may be ahead of the shard's time, and still continue a sequence of clock
     *     readings
     */
    EvictedIds(
            StateStore store,
            String name,
            Table accounts,
            int rangeColumn,
            ShardClock clock,
            Controls controls,
            long maxClockLeadMicros) {
        this.maxClockLeadMicros = maxClockLeadMicros;
        this.accounts = accounts;
        this.rangeColumn = rangeColumn;
        rangeLists = new KeyedRows(store, name + ".rangeLists", LAYOUT);
        this.clock = clock;
        this.controls = controls;
    }

    void prefetchAccount(int accountId, CacheLineLoader loader) {
        loader.addLine(accounts.getAddress(accountId));
    }

    public boolean containsId(int accountId, long requestId) {
        long high = accounts.get(accountId, rangeColumn + HIGH);
        if (high != HAS_RANGE_LIST) {
            return requestId <= high && requestId >= accounts.get(accountId, rangeColumn + LOW);
        }
        int rangeCount = loadRanges(rangeLists.findRow(accountId, 0));
        int range = findFirstRangeReaching(requestId, rangeCount);
        return range < rangeCount && bounds[2 * range + LOW] <= requestId;
    }

    public void addId(int accountId, long requestId) {
        long high = accounts.get(accountId, rangeColumn + HIGH);
        long low = high == 0 ? requestId : accounts.get(accountId, rangeColumn + LOW);
        if (high == 0 || (high != HAS_RANGE_LIST && isOneSequence(high, requestId) && isOneSequence(requestId, low))) {
            accounts.set(accountId, rangeColumn + LOW, Math.min(low, requestId));
            accounts.set(accountId, rangeColumn + HIGH, Math.max(high, requestId));
            return;
        }
        insertIntoList(findOrCreateList(accountId), requestId, requestId);
    }

    /** Adds the ranges that {@code source} has for the account. */
    void addAll(int accountId, EvictedIds source) {
        long high = source.accounts.get(accountId, source.rangeColumn + HIGH);
        if (high == HAS_RANGE_LIST) {
            int rangeCount = source.loadRanges(source.rangeLists.findRow(accountId, 0));
            for (int range = 0; range < rangeCount; range++) {
                addRange(accountId, source.bounds[2 * range + LOW], source.bounds[2 * range + HIGH]);
            }
        } else if (high != 0) {
            addRange(accountId, source.accounts.get(accountId, source.rangeColumn + LOW), high);
        }
    }

    /** Returns the account's highest id, or 0. */
    long getHighestId(int accountId) {
        long high = accounts.get(accountId, rangeColumn + HIGH);
        return high == HAS_RANGE_LIST ? bounds[2 * loadRanges(rangeLists.findRow(accountId, 0)) - 1] : high;
    }

    private void addRange(int accountId, long lowId, long highId) {
        if (accounts.get(accountId, rangeColumn + HIGH) == 0) {
            accounts.set(accountId, rangeColumn + LOW, lowId);
            accounts.set(accountId, rangeColumn + HIGH, highId);
        } else {
            insertIntoList(findOrCreateList(accountId), lowId, highId);
        }
    }

    /** The account must have a range. */
    private int findOrCreateList(int accountId) {
        int row = rangeLists.findRow(accountId, 0);
        if (row == NO_ROW) {
            row = rangeLists.insertRow(accountId, 0);
            bounds[LOW] = accounts.get(accountId, rangeColumn + LOW);
            bounds[HIGH] = accounts.get(accountId, rangeColumn + HIGH);
            saveRanges(row, 1);
            accounts.set(accountId, rangeColumn + HIGH, HAS_RANGE_LIST);
        }
        return row;
    }

    /**
     * Returns whether no process is expected to use the ids between {@code lowId} and {@code highId}, if there are any.
     */
    private boolean isOneSequence(long lowId, long highId) {
        long minClockId = hasGapRankingRules() ? getNowMicros() - MAX_CLOCK_ID_AGE_MICROS : getNowMicros() / 2;
        return highId - lowId <= MAX_COUNTER_GAP
                || (highId <= getNowMicros() + maxClockLeadMicros && lowId > minClockId);
    }

    /** Inserts a range, and merges it with those that it overlaps. */
    private void insertIntoList(int row, long lowId, long highId) {
        int rangeCount = loadRanges(row);
        int first = findFirstRangeReaching(lowId, rangeCount);
        int end = first;
        while (end < rangeCount && bounds[2 * end + LOW] <= highId) {
            end++;
        }
        long low = end > first ? Math.min(lowId, bounds[2 * first + LOW]) : lowId;
        long high = end > first ? Math.max(highId, bounds[2 * (end - 1) + HIGH]) : highId;
        System.arraycopy(bounds, 2 * end, bounds, 2 * (first + 1), 2 * (rangeCount - end));
        bounds[2 * first + LOW] = low;
        bounds[2 * first + HIGH] = high;
        rangeCount += 1 - (end - first);
        if (rangeCount > MAX_RANGE_COUNT) {
            int gapStart = findNarrowestGap();
            System.arraycopy(bounds, gapStart + 2, bounds, gapStart, bounds.length - gapStart - 2);
        }
        saveRanges(row, Math.min(rangeCount, MAX_RANGE_COUNT));
    }

    /**
     * Returns the index of the bound below the gap that is narrowest relative to its ids. The gap in which the client
     * library's next ids lie is never chosen.
     */
    private int findNarrowestGap() {
        int narrowestStart = HIGH;
        double narrowestWidth = Double.MAX_VALUE;
        for (int start = HIGH; start + 1 < bounds.length; start += 2) {
            double width = computeGapRank(bounds[start], bounds[start + 1]);
            boolean containsNow = bounds[start] <= getNowMicros() && getNowMicros() < bounds[start + 1];
            if (width < narrowestWidth && !containsNow) {
                narrowestStart = start;
                narrowestWidth = width;
            }
        }
        return narrowestStart;
    }

    /**
     * Returns the relative width of a gap, or a negative rank for one that is narrow enough to lie within a counter.
     */
    private double computeGapRank(long lowId, long highId) {
        long width = highId - lowId;
        if (!hasGapRankingRules()) {
            return (double) width / highId;
        }
        return width < MAX_COUNTER_GAP
                ? (double) (width - MAX_COUNTER_GAP)
                : (double) width / Math.max(highId, MIN_GAP_DIVISOR);
    }

    private boolean hasGapRankingRules() {
        return controls.getRulesVersion() >= GAP_RANKING_RULES_VERSION;
    }

    private int findFirstRangeReaching(long requestId, int rangeCount) {
        int range = 0;
        while (range < rangeCount && bounds[2 * range + HIGH] < requestId) {
            range++;
        }
        return range;
    }

    private int loadRanges(int row) {
        Table table = rangeLists.getTable();
        int rangeCount = table.getInt(row, RANGE_COUNT);
        Cells.copyToArray(table.getAddress(row), BOUNDS, bounds, 0, 2 * rangeCount);
        return rangeCount;
    }

    private void saveRanges(int row, int rangeCount) {
        Table table = rangeLists.getTable();
        table.setInt(row, RANGE_COUNT, rangeCount);
        Cells.copyFromArray(bounds, 0, table.getWritableAddress(row), BOUNDS, 2 * rangeCount);
    }

    private long getNowMicros() {
        return TimeUnit.NANOSECONDS.toMicros(clock.getLastTimestamp());
    }
}
