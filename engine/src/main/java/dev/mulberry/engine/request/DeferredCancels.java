package dev.mulberry.engine.request;

import dev.mulberry.engine.state.RowMeter;
import dev.mulberry.engine.state.RowPool;
import dev.mulberry.engine.state.RowQueue;
import dev.mulberry.engine.state.StateStore;

/** The cancels that were committed while the shard could log no event. All of them run before it fills again. */
final class DeferredCancels {
    static final int KIND_CANCEL = 0;
    static final int KIND_MASS_CANCEL = 1;

    /** Another site's cancel of an order that waits here, or its early cancel of a posting. */
    static final int KIND_REMOTE_CANCEL = 2;

    /** A mass cancel that its session sent just after it reconnected. */
    static final int KIND_MASS_CANCEL_AFTER_RECONNECTION = 3;

    /** The event of an unsolicited mass cancel, which has already taken effect at this site. */
    static final int KIND_ACCOUNT_WITHDRAWAL = 4;

    private static final int ACCOUNT_ID = 1;
    private static final int REQUEST_ID = 2;
    private static final int INSTRUMENT_ID = 3;
    private static final int TARGET_REQUEST_ID = 4;
    private static final int AGE_MILLIS = 5;

    private final RowQueue queue;
    private final RowMeter meter;

    DeferredCancels(StateStore store) {
        queue = new RowQueue(store, "deferredCancels.queue", AGE_MILLIS + 1);
        meter = store.getRowMeter();
        meter.addPool(queue, row -> queue.getInt(row, ACCOUNT_ID));
    }

    RowPool getRows() {
        return queue;
    }

    int getCount() {
        return queue.getCount();
    }

    void append(int kind, Request cancel) {
        meter.addRows(cancel.accountId, 1);
        int row = queue.append(kind);
        queue.set(row, ACCOUNT_ID, cancel.accountId);
        queue.set(row, REQUEST_ID, cancel.requestId);
        queue.set(row, INSTRUMENT_ID, cancel.instrumentId);
        queue.set(row, TARGET_REQUEST_ID, cancel.targetRequestId);
        queue.set(row, AGE_MILLIS, cancel.ageMillis);
    }

    /** Moves the oldest cancel into {@code cancel} and returns its kind. */
    int removeOldest(Request cancel) {
        int row = queue.getHead();
        cancel.reset(
                queue.getInt(row, ACCOUNT_ID),
                queue.get(row, REQUEST_ID),
                queue.getInt(row, INSTRUMENT_ID),
                queue.get(row, TARGET_REQUEST_ID));
        cancel.ageMillis = queue.get(row, AGE_MILLIS);
        meter.addRows(cancel.accountId, -1);
        return (int) queue.removeHead();
    }
}
