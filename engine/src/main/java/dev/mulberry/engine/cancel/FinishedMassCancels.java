package dev.mulberry.engine.cancel;

import static dev.mulberry.engine.cancel.AppliedMassCancels.NO_MASS_CANCEL;
import static dev.mulberry.engine.cancel.AppliedMassCancels.NO_SENDER;
import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.StateStore;
import dev.mulberry.protocol.Protocol;

/**
 * What remains of an account's evicted scope of all instruments: the last mass cancels of its latest senders. A session
 * repeats one hours later, and other accounts must not evict it. Every site has them, so none needs a log index.
 */
final class FinishedMassCancels extends KeyedRows {
    private static final RowLayout LAYOUT = KeyedRows.createLayout();

    /** The set of sites that logged a copy. */
    private static final int ORIGINS = LAYOUT.addInt();

    private static final int REQUEST_ID = LAYOUT.addLong();
    private static final int SENDER_ID = LAYOUT.addLong();

    /** Ascends with each row of an account. */
    private static final int SEQUENCE = LAYOUT.addLong();

    FinishedMassCancels(StateStore store) {
        super(store, "appliedMassCancels.finished", LAYOUT);
    }

    /** Replaces the row of {@code senderId} or, beyond the limit, the account's oldest. */
    void addMassCancel(int accountId, long requestId, long senderId, int origins) {
        int rowCount = 0;
        int oldestRow = NO_ROW;
        long lastSequence = 0;
        for (int row = findRow(accountId, 0); row != NO_ROW; row = findNext(row)) {
            rowCount++;
            lastSequence = Math.max(lastSequence, table.get(row, SEQUENCE));
            if (oldestRow == NO_ROW || table.get(row, SEQUENCE) < table.get(oldestRow, SEQUENCE)) {
                oldestRow = row;
            }
        }
        int row = findBySender(accountId, Protocol.ALL_INSTRUMENTS, senderId);
        if (row == NO_ROW) {
            row = rowCount < AppliedMassCancels.RETAINED_SLOTS_PER_SCOPE ? insertRow(accountId, 0) : oldestRow;
        }
        table.setInt(row, ORIGINS, origins);
        table.set(row, REQUEST_ID, requestId);
        table.set(row, SENDER_ID, senderId);
        table.set(row, SEQUENCE, lastSequence + 1);
    }

    boolean containsId(int accountId, int instrumentId, long requestId) {
        return findByColumn(accountId, instrumentId, REQUEST_ID, requestId) != NO_ROW;
    }

    long findSenderId(int accountId, int instrumentId, long requestId) {
        int row = findByColumn(accountId, instrumentId, REQUEST_ID, requestId);
        return row == NO_ROW ? NO_SENDER : table.get(row, SENDER_ID);
    }

    long findLatestId(int accountId, int instrumentId, long senderId) {
        int row = findBySender(accountId, instrumentId, senderId);
        return row == NO_ROW ? NO_MASS_CANCEL : table.get(row, REQUEST_ID);
    }

    boolean hasLoggedCopy(int accountId, int instrumentId, int site, long requestId) {
        int row = findByColumn(accountId, instrumentId, REQUEST_ID, requestId);
        return row != NO_ROW && Sites.contains(table.getInt(row, ORIGINS), site);
    }

    private int findBySender(int accountId, int instrumentId, long senderId) {
        return senderId == NO_SENDER ? NO_ROW : findByColumn(accountId, instrumentId, SENDER_ID, senderId);
    }

    private int findByColumn(int accountId, int instrumentId, int column, long value) {
        int row = instrumentId == Protocol.ALL_INSTRUMENTS ? findRow(accountId, 0) : NO_ROW;
        while (row != NO_ROW && table.get(row, column) != value) {
            row = findNext(row);
        }
        return row;
    }
}
