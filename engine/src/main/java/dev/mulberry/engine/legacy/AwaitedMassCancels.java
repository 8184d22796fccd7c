package dev.mulberry.engine.legacy;

import static dev.mulberry.engine.legacy.Rules5CancelScopes.MAX_CLOCK_DIFFERENCE_NANOS;
import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowScan;
import dev.mulberry.engine.state.Treaps;

/**
 * By scope, the mass cancels that were sent ahead, and of which this site has neither logged nor imported a copy. They
 * also cover the postings that are imported meanwhile. This site's log cannot show that a posting or order follows one,
 * so none may start within its limit.
 */
final class AwaitedMassCancels extends RequestRows {
    /** In place of an acceptance timestamp. It is above every other. */
    static final long ABSENT = Long.MAX_VALUE;

    /** At this count, a scope's next mass cancel replaces its latest. */
    private static final int MAX_ROW_COUNT = 1 << 15;

    private static final int EVICTION_CANDIDATES_PER_INSERT = 4;

    /** This site and the third can each round the age of a copy down to whole milliseconds, which raises its limit. */
    private static final long REFUSAL_NANOS = MAX_CLOCK_DIFFERENCE_NANOS + 2 * ShardClock.NANOS_PER_MILLI;

    private static final RowLayout SCOPE_LAYOUT = createLayout();
    private static final int TREE_ROOT = SCOPE_LAYOUT.addInt();

    /**
     * The highest acceptance timestamp of the scope's mass cancels that have no row because of {@link #MAX_ROW_COUNT}.
     */
    private static final int EVICTED_TIMESTAMP = SCOPE_LAYOUT.addLong();

    private static final RowLayout ROW_LAYOUT = createLayout();
    private static final int SCOPE = ROW_LAYOUT.addInt();

    /** The number of logs that were closed at its arrival. After a further closure, no copy may be left to import. */
    private static final int CLOSURE_COUNT = ROW_LAYOUT.addInt();

    private static final int TREE_COLUMNS = ROW_LAYOUT.addLongs(Treaps.COLUMN_COUNT);

    private final ShardClock clock;
    private final Membership membership;

    /** A row per mass cancel, keyed by scope and request id. */
    private final KeyedRows rows;

    /** The rows of each scope, the latest first. */
    private final Treaps trees;

    private final RowScan evictionScan;
    private long highestTimestamp;

    AwaitedMassCancels(ShardState state) {
        super(state.store(), "awaitedMassCancels.scopes", SCOPE_LAYOUT);
        clock = state.clock();
        membership = state.membership();
        rows = new KeyedRows(state.store(), "awaitedMassCancels.rows", ROW_LAYOUT);
        trees = new Treaps(table, TREE_ROOT, rows.getTable(), TREE_COLUMNS);
        evictionScan = new RowScan(state.store(), "awaitedMassCancels.evictionScan", rows);
        state.store()
                .addScalar(
                        "awaitedMassCancels.highestTimestamp",
                        () -> highestTimestamp,
                        value -> highestTimestamp = value);
    }

    /** Adds {@code massCancel}, or replaces its row. This site must have no copy of it. */
    void addMassCancel(Request massCancel, long acceptanceTimestamp) {
        removeMassCancel(massCancel.accountId, massCancel.requestId, massCancel.instrumentId);
        evictExpiredRows();
        highestTimestamp = Math.max(acceptanceTimestamp, highestTimestamp);
        int latestRow = findLatestRow(massCancel.accountId, massCancel.instrumentId);
        int scope = latestRow == NO_ROW
                ? insertRequest(massCancel.accountId, 0, massCancel.instrumentId)
                : getScope(latestRow);
        int row = rows.insertRow(getFirstKey(scope), massCancel.requestId);
        rows.getTable().setInt(row, SCOPE, scope);
        rows.getTable().setInt(row, CLOSURE_COUNT, membership.countClosures());
        trees.insert(scope, row, -acceptanceTimestamp, /* minorKey= */ 0);
        if (rows.getCount() > MAX_ROW_COUNT && latestRow != NO_ROW) {
            int evictedRow = trees.findFirst(scope) == row ? latestRow : row;
            table.set(
                    scope,
                    EVICTED_TIMESTAMP,
                    Math.max(getAcceptanceTimestamp(evictedRow), table.get(scope, EVICTED_TIMESTAMP)));
            removeRow(evictedRow);
        }
    }

    void removeMassCancel(int accountId, long requestId, int instrumentId) {
        int row = rows.findRow(packIds(accountId, instrumentId), requestId);
        if (row != NO_ROW) {
            removeRow(row);
        }
    }

    /** Returns the acceptance timestamp with which {@code massCancel} was sent ahead, or {@link #ABSENT}. */
    long findAcceptanceTimestamp(Request massCancel) {
        int row = rows.findRow(packIds(massCancel.accountId, massCancel.instrumentId), massCancel.requestId);
        return row == NO_ROW ? ABSENT : getAcceptanceTimestamp(row);
    }

    /**
     * Returns the row of the scope's latest mass cancel if its limit includes {@code timestamp}, and otherwise
     * {@code NO_ROW}.
     */
    int findCoveringRow(int accountId, int instrumentId, long timestamp) {
        long minAcceptanceTimestamp = timestamp - MAX_CLOCK_DIFFERENCE_NANOS;
        int row = highestTimestamp < minAcceptanceTimestamp ? NO_ROW : findLatestRow(accountId, instrumentId);
        return row != NO_ROW && getAcceptanceTimestamp(row) >= minAcceptanceTimestamp ? row : NO_ROW;
    }

    long getMassCancelId(int row) {
        return rows.getSecondKey(row);
    }

    long getAcceptanceTimestamp(int row) {
        return -trees.getMajorKey(row);
    }

    /**
     * Returns whether the posting or order {@code request} must be refused, because an awaited mass cancel would end
     * it.
     */
    boolean blocksRequest(Request request) {
        return !hasRefusalEnded(highestTimestamp)
                && (blocksScope(request.accountId, request.instrumentId)
                        || blocksScope(request.accountId, ALL_INSTRUMENTS));
    }

    /** An acceptance timestamp over 1 s in the future blocks nothing, which bounds the refusals to about 2 s. */
    private boolean blocksScope(int accountId, int instrumentId) {
        int row = findLatestRow(accountId, instrumentId);
        if (row == NO_ROW) {
            return false;
        }
        long timestamp = Math.max(getAcceptanceTimestamp(row), table.get(getScope(row), EVICTED_TIMESTAMP));
        return !hasRefusalEnded(timestamp) && timestamp <= clock.getWallNanos() + MAX_CLOCK_DIFFERENCE_NANOS;
    }

    /** Removes the expired rows that precede the result. */
    private int findLatestRow(int accountId, int instrumentId) {
        int scope = findFirst(accountId, 0, instrumentId);
        int row = scope == NO_ROW ? NO_ROW : trees.findFirst(scope);
        while (row != NO_ROW && isExpired(row)) {
            int nextRow = trees.findNext(row);
            removeRow(row);
            row = nextRow;
        }
        return row;
    }

    private int getScope(int row) {
        return rows.getTable().getInt(row, SCOPE);
    }

    private boolean isExpired(int row) {
        return rows.getTable().getInt(row, CLOSURE_COUNT) != membership.countClosures();
    }

    private boolean hasRefusalEnded(long acceptanceTimestamp) {
        return HybridTimestamp.computeNext(clock.getLastTimestamp(), clock.getWallNanos())
                > acceptanceTimestamp + REFUSAL_NANOS;
    }

    private void removeRow(int row) {
        int scope = getScope(row);
        trees.remove(scope, row);
        rows.deleteRow(row);
        if (trees.findFirst(scope) == NO_ROW) {
            deleteRow(scope);
        }
    }

    private void evictExpiredRows() {
        for (int count = 0; count < EVICTION_CANDIDATES_PER_INSERT && rows.getCount() > 0; count++) {
            if (!evictionScan.isActive()) {
                evictionScan.restart();
            }
            int row = evictionScan.takeNextRow();
            if (row != NO_ROW && isExpired(row)) {
                removeRow(row);
            }
        }
    }
}
