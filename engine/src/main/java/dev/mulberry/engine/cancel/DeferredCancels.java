package dev.mulberry.engine.cancel;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.legacy.DeferralAges;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.state.KeyedRows;
import dev.mulberry.engine.state.RequestRows;
import dev.mulberry.engine.state.RowMeter;
import dev.mulberry.engine.state.RowPool;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.StateStore;
import java.util.function.Consumer;

/** The cancels that were committed while the shard could log no event. All of them run before it fills again. */
public final class DeferredCancels {
    public static final int KIND_CANCEL = 0;

    /** Another site's cancel of an order that waits here, or its early cancel of a posting. */
    public static final int KIND_REMOTE_CANCEL = 2;

    /** The event of an account withdrawal, which has already taken effect at this site. */
    public static final int KIND_ACCOUNT_WITHDRAWAL = 4;

    /** A copy of a mass cancel from any source. Kinds 1, 3, 5 and 6 belong to {@code Rules5MassCancels}. */
    public static final int KIND_MASS_CANCEL = 7;

    /** The cancel of a request that a mass cancel names. Rules version 5 queues it as {@link #KIND_CANCEL}. */
    public static final int KIND_WITHDRAWAL = 8;

    private static final int KIND = 0;
    private static final int ACCOUNT_ID = 1;
    private static final int REQUEST_ID = 2;
    private static final int INSTRUMENT_ID = 3;
    private static final int TARGET_REQUEST_ID = 4;

    /** A mass cancel has no target. */
    private static final int SENDER_ID = TARGET_REQUEST_ID;

    private static final int AGE_COLUMNS = 5;

    private final RowQueue queue;
    private final RowMeter meter;
    private final int capacity;
    private final DeferralAges ages;

    /** An index of the mass cancels in {@link #queue}, by scope and request id. */
    private final KeyedRows massCancelIds;

    /** The same for those with a sender, from {@link MassCancels#SENDER_REPEAT_RULES_VERSION}. */
    private final KeyedRows idsWithSender;

    private final Controls controls;

    /** An index of the rows of {@link #KIND_WITHDRAWAL}, by target. */
    private final KeyedRows withdrawalTargets;

    public DeferredCancels(ShardState state) {
        StateStore store = state.store();
        queue = new RowQueue(store, "deferredCancels.queue", AGE_COLUMNS + DeferralAges.COLUMN_COUNT);
        massCancelIds = new KeyedRows(store, "deferredCancels.massCancelIds", KeyedRows.createLayout());
        idsWithSender = new KeyedRows(store, "deferredCancels.idsWithSender", KeyedRows.createLayout());
        controls = state.controls();
        withdrawalTargets = new KeyedRows(store, "deferredCancels.withdrawalTargets", KeyedRows.createLayout());
        meter = store.getRowMeter();
        meter.addPool(queue, row -> queue.getInt(row, ACCOUNT_ID));
        capacity = state.settings().maxLiveRows();
        ages = new DeferralAges(state, queue, AGE_COLUMNS);
    }

    public RowPool getRows() {
        return queue;
    }

    public int getCount() {
        return queue.getCount();
    }

    public boolean isFull() {
        return getCount() >= capacity;
    }

    public DeferralAges getAges() {
        return ages;
    }

    public void append(int kind, Request cancel) {
        ages.recordLocalAcceptance(appendRow(kind, cancel), cancel.ageMillis);
        if (kind == KIND_WITHDRAWAL) {
            withdrawalTargets.insertRow(
                    RequestRows.packIds(cancel.accountId, cancel.instrumentId), cancel.targetRequestId);
        }
    }

    /** Returns whether a withdrawal of the target of {@code cancel} is queued, for any mass cancel. */
    public boolean containsWithdrawal(Request cancel) {
        return findWithdrawalTarget(cancel) != NO_ROW;
    }

    /** Returns the row of {@code cancel}, which has no age. */
    public int appendRow(int kind, Request cancel) {
        meter.addRows(cancel.accountId, 1);
        int row = queue.append(kind);
        queue.set(row, ACCOUNT_ID, cancel.accountId);
        queue.set(row, REQUEST_ID, cancel.requestId);
        queue.set(row, INSTRUMENT_ID, cancel.instrumentId);
        queue.set(row, TARGET_REQUEST_ID, cancel.targetRequestId);
        return row;
    }

    void appendMassCancel(Request copy) {
        queue.set(appendRow(KIND_MASS_CANCEL, copy), SENDER_ID, copy.senderId);
        addMassCancelId(copy.accountId, copy.requestId, copy.instrumentId);
        if (copy.senderId != AppliedMassCancels.NO_SENDER
                && controls.getRulesVersion() >= MassCancels.SENDER_REPEAT_RULES_VERSION) {
            idsWithSender.insertRow(RequestRows.packIds(copy.accountId, copy.instrumentId), copy.requestId);
        }
    }

    boolean containsCopyWithSender(Request copy) {
        return findIdWithSender(copy) != NO_ROW;
    }

    /** Returns whether a copy of the mass cancel is queued. */
    boolean containsCopy(Request copy) {
        return containsMassCancelId(copy.accountId, copy.requestId, copy.instrumentId);
    }

    /**
     * Passes to {@code consumer} the mass cancels among {@code maxRowCount} rows from {@code cursor}, which starts at
     * 0.
     *
     * @return the next cursor, or 0 at the end
     */
    int scanMassCancels(int cursor, int maxRowCount, Consumer<Request> consumer) {
        int lastRow = (int) Math.min(queue.getLastRow(), (long) cursor + maxRowCount);
        Request copy = new Request();
        for (int row = cursor + 1; row <= lastRow; row++) {
            if (queue.isLive(row) && queue.getInt(row, KIND) == KIND_MASS_CANCEL) {
                consumer.accept(loadRow(row, copy));
            }
        }
        return lastRow == queue.getLastRow() ? 0 : lastRow;
    }

    /** Moves the oldest cancel into {@code cancel} and returns its kind. */
    public int removeOldest(Request cancel) {
        int row = queue.getHead();
        int kind = queue.getInt(row, KIND);
        loadRow(row, cancel);
        if (kind == KIND_MASS_CANCEL) {
            removeMassCancelId(cancel.accountId, cancel.requestId, cancel.instrumentId);
            if (cancel.senderId != AppliedMassCancels.NO_SENDER && containsCopyWithSender(cancel)) {
                idsWithSender.deleteRow(findIdWithSender(cancel));
            }
        } else if (kind == KIND_WITHDRAWAL) {
            withdrawalTargets.deleteRow(findWithdrawalTarget(cancel));
        }
        meter.addRows(cancel.accountId, -1);
        queue.removeHead();
        return kind;
    }

    public void addMassCancelId(int accountId, long requestId, int instrumentId) {
        massCancelIds.insertRow(RequestRows.packIds(accountId, instrumentId), requestId);
    }

    public boolean containsMassCancelId(int accountId, long requestId, int instrumentId) {
        return massCancelIds.findRow(RequestRows.packIds(accountId, instrumentId), requestId) != NO_ROW;
    }

    public void removeMassCancelId(int accountId, long requestId, int instrumentId) {
        int row = massCancelIds.findRow(RequestRows.packIds(accountId, instrumentId), requestId);
        if (row != NO_ROW) {
            massCancelIds.deleteRow(row);
        }
    }

    private int findIdWithSender(Request copy) {
        return idsWithSender.findRow(RequestRows.packIds(copy.accountId, copy.instrumentId), copy.requestId);
    }

    private int findWithdrawalTarget(Request cancel) {
        return withdrawalTargets.findRow(
                RequestRows.packIds(cancel.accountId, cancel.instrumentId), cancel.targetRequestId);
    }

    private Request loadRow(int row, Request cancel) {
        cancel.reset(queue.getInt(row, ACCOUNT_ID), queue.get(row, REQUEST_ID), queue.getInt(row, INSTRUMENT_ID), 0);
        if (queue.getInt(row, KIND) == KIND_MASS_CANCEL) {
            cancel.senderId = queue.get(row, SENDER_ID);
        } else {
            cancel.targetRequestId = queue.get(row, TARGET_REQUEST_ID);
            cancel.ageMillis = ages.computeAgeMillis(row);
        }
        return cancel;
    }
}
