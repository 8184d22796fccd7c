package dev.mulberry.engine.cancel;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.RowScan;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The cancels that another site has sent ahead of a backlog, whose targets this site has yet to import or receive. Rows
 * are keyed by the target.
 */
public final class EarlyCancels {
    public static final long ABSENT = -1;

    private static final int FIRST_RULES_VERSION = 5;

    /**
     * A row outlives the import of its cancel only if it arrived after that import, or if the cancel's site was lost.
     */
    private static final long RETENTION_NANOS = TimeUnit.DAYS.toNanos(1);

    private static final int EVICTION_CANDIDATES_PER_INSERT = 4;

    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int CANCEL_ID = LAYOUT.addLong();
    private static final int EXPIRY_NANOS = LAYOUT.addLong();

    private final ShardState state;
    private final KeyedRows rows;
    private final RowScan evictionScan;

    /**
     * An upper bound of the rows' target ids. A busy shard always has a few old rows, and new requests usually have
     * higher ids, so they need no search. Derived.
     */
    private long maxTargetRequestId = Long.MIN_VALUE;

    public EarlyCancels(ShardState state) {
        this.state = state;
        rows = new KeyedRows(state.store(), "earlyCancels", LAYOUT);
        evictionScan = new RowScan(state.store(), "earlyCancels.evictionScan", rows);
        state.store().addRestoreListener(this::computeMaxTargetRequestId);
    }

    /** Returns whether this site has neither the target nor an early cancel of it, and has room for a row. */
    public boolean needsRow(int accountId, long targetRequestId, int instrumentId) {
        return state.controls().getRulesVersion() >= FIRST_RULES_VERSION
                && rows.getCount() < state.settings().maxLiveRows()
                && state.postings().findFirst(accountId, targetRequestId, instrumentId) == NO_ROW
                && findRow(accountId, targetRequestId, instrumentId) == NO_ROW;
    }

    public void addCancel(int accountId, long requestId, int instrumentId, long targetRequestId) {
        for (int count = 0; count < EVICTION_CANDIDATES_PER_INSERT && rows.getCount() > 0; count++) {
            evictNextRow();
        }
        int row = rows.insertRow(RequestRows.packIds(accountId, instrumentId), targetRequestId);
        maxTargetRequestId = Math.max(maxTargetRequestId, targetRequestId);
        rows.getTable().set(row, CANCEL_ID, requestId);
        rows.getTable().set(row, EXPIRY_NANOS, state.clock().getShardTimeNanos() + RETENTION_NANOS);
    }

    public boolean containsTarget(int accountId, long targetRequestId, int instrumentId) {
        return findRow(accountId, targetRequestId, instrumentId) != NO_ROW;
    }

    /** Removes the cancel of the target and returns its request id, or {@link #ABSENT}. */
    public long removeCancel(int accountId, long targetRequestId, int instrumentId) {
        int row = findRow(accountId, targetRequestId, instrumentId);
        if (row == NO_ROW) {
            return ABSENT;
        }
        long cancelId = rows.getTable().get(row, CANCEL_ID);
        deleteRow(row);
        return cancelId;
    }

    private int findRow(int accountId, long targetRequestId, int instrumentId) {
        return targetRequestId > maxTargetRequestId
                ? NO_ROW
                : rows.findRow(RequestRows.packIds(accountId, instrumentId), targetRequestId);
    }

    private void evictNextRow() {
        if (!evictionScan.isActive()) {
            evictionScan.restart();
        }
        int row = evictionScan.takeNextRow();
        if (row != NO_ROW
                && rows.getTable().get(row, EXPIRY_NANOS) <= state.clock().getShardTimeNanos()) {
            deleteRow(row);
        }
    }

    private void deleteRow(int row) {
        rows.deleteRow(row);
        if (rows.getCount() == 0) {
            maxTargetRequestId = Long.MIN_VALUE;
        }
    }

    private void computeMaxTargetRequestId() {
        maxTargetRequestId = IntStream.rangeClosed(NO_ROW + 1, rows.getLastRow())
                .filter(rows::isLive)
                .mapToLong(rows::getSecondKey)
                .max()
                .orElse(Long.MIN_VALUE);
    }
}
