package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;

/** Counts, for each target, the amends that are {@linkplain PendingRequests#isUnsettled unsettled}. */
final class UnsettledAmends extends KeyedRows {
    private static final RowLayout LAYOUT = KeyedRows.createLayout();
    private static final int AMEND_COUNT = LAYOUT.addLong();

    UnsettledAmends(StateStore store) {
        super(store, "pendingRequests.unsettledAmends", LAYOUT);
    }

    boolean containsTarget(int accountId, long targetRequestId, int instrumentId) {
        return findRow(RequestRows.packIds(accountId, instrumentId), targetRequestId) != NO_ROW;
    }

    void addToCount(int accountId, long targetRequestId, int instrumentId, int delta) {
        long packedIds = RequestRows.packIds(accountId, instrumentId);
        int row = findRow(packedIds, targetRequestId);
        if (row == NO_ROW) {
            row = insertRow(packedIds, targetRequestId);
        }
        table.add(row, AMEND_COUNT, delta);
        if (table.get(row, AMEND_COUNT) == 0) {
            deleteRow(row);
        }
    }
}
