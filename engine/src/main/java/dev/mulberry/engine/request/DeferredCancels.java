package dev.mulberry.engine.request;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.ledger.RequestRows;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.site.Controls;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.state.KeyedRows;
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

    /** Another site's mass cancel that was sent ahead of its event. */
    static final int KIND_EARLY_MASS_CANCEL = 5;

    /** An imported mass cancel that covers more if clocks were set back, which only a stamped entry can show. */
    static final int KIND_SETBACK_REVIEW = 6;

    private static final int ACCOUNT_ID = 1;
    private static final int REQUEST_ID = 2;
    private static final int INSTRUMENT_ID = 3;
    private static final int TARGET_REQUEST_ID = 4;
    private static final int AGE_MILLIS = 5;

    /** The hybrid time of the acceptance. Without a valid clock, it is that of the last event. */
    private static final int ACCEPTANCE_TIMESTAMP = 6;

    private static final int ACCEPTANCE_SHARD_NANOS = 7;

    /** Which clock measures the deferral. It is 0 before {@link #DEFERRAL_AGE_RULES_VERSION}. */
    private static final int DEFERRAL_CLOCK = 8;

    /** An upper bound of the time of the acceptance, or {@code UNSTAMPED}. */
    private static final int LATEST_ACCEPTANCE_NANOS = 9;

    private static final int HYBRID_CLOCK = 1;
    private static final int SHARD_CLOCK = 2;

    /** Under earlier rules a deferred mass cancel dates from its event. */
    private static final int DEFERRAL_AGE_RULES_VERSION = 5;

    /** Over a millisecond, so that a monotonic clock that runs 0.1% fast overstates no age. */
    private static final long SHARD_NANOS_PER_AGE_MILLI = 1_001_000;

    private final ShardClock clock;
    private final Controls controls;
    private final RowQueue queue;
    private final RowMeter meter;

    /** An index of the mass cancels in {@link #queue}, by scope and request id. The id of an early one is negated. */
    private final KeyedRows massCancelIds;

    DeferredCancels(ShardState state) {
        StateStore store = state.store();
        clock = state.clock();
        controls = state.controls();
        queue = new RowQueue(store, "deferredCancels.queue", LATEST_ACCEPTANCE_NANOS + 1);
        massCancelIds = new KeyedRows(store, "deferredCancels.massCancelIds", KeyedRows.createLayout());
        meter = store.getRowMeter();
        meter.addPool(queue, row -> queue.getInt(row, ACCOUNT_ID));
    }

    RowPool getRows() {
        return queue;
    }

    int getCount() {
        return queue.getCount();
    }

    private int appendRow(int kind, Request cancel) {
        meter.addRows(cancel.accountId, 1);
        int row = queue.append(kind);
        queue.set(row, ACCOUNT_ID, cancel.accountId);
        queue.set(row, REQUEST_ID, cancel.requestId);
        queue.set(row, INSTRUMENT_ID, cancel.instrumentId);
        queue.set(row, TARGET_REQUEST_ID, cancel.targetRequestId);
        queue.set(row, AGE_MILLIS, cancel.ageMillis);
        return row;
    }

    void append(int kind, Request cancel) {
        int row = appendRow(kind, cancel);
        if (controls.getRulesVersion() >= DEFERRAL_AGE_RULES_VERSION) {
            queue.set(row, ACCEPTANCE_TIMESTAMP, readHybridTime());
            queue.set(row, LATEST_ACCEPTANCE_NANOS, clock.getLatestTimeNanos());
            queue.set(row, ACCEPTANCE_SHARD_NANOS, clock.getShardTimeNanos());
            queue.set(
                    row,
                    DEFERRAL_CLOCK,
                    clock.getWallNanos() == HybridTimestamp.UNSTAMPED ? SHARD_CLOCK : HYBRID_CLOCK);
            if (isMassCancel(kind)) {
                massCancelIds.insertRow(RequestRows.packIds(cancel.accountId, cancel.instrumentId), cancel.requestId);
            }
        }
    }

    void appendRemoteMassCancel(int kind, Request cancel, long acceptanceTimestamp) {
        int row = appendRow(kind, cancel);
        queue.set(row, ACCEPTANCE_TIMESTAMP, acceptanceTimestamp);
        queue.set(row, DEFERRAL_CLOCK, HYBRID_CLOCK);
    }

    void appendEarlyMassCancel(Request cancel, long acceptanceTimestamp) {
        appendRemoteMassCancel(KIND_EARLY_MASS_CANCEL, cancel, acceptanceTimestamp);
        massCancelIds.insertRow(RequestRows.packIds(cancel.accountId, cancel.instrumentId), -cancel.requestId);
    }

    /** Returns whether any copy of the mass cancel is queued, early or a client's. */
    boolean containsCopy(int accountId, long requestId, int instrumentId) {
        return findMassCancelRow(accountId, requestId, instrumentId) != NO_ROW
                || findMassCancelRow(accountId, -requestId, instrumentId) != NO_ROW;
    }

    /** Returns whether {@code request} will be a repeat once the queued mass cancels have run. */
    boolean containsMassCancel(Request request) {
        return findMassCancelRow(request.accountId, request.requestId, request.instrumentId) != NO_ROW
                || findMassCancelRow(request.accountId, request.requestId, ALL_INSTRUMENTS) != NO_ROW;
    }

    /** Moves the oldest cancel into {@code cancel} and returns its kind. Its age then includes the deferral. */
    int removeOldest(Request cancel) {
        int row = queue.getHead();
        cancel.reset(
                queue.getInt(row, ACCOUNT_ID),
                queue.get(row, REQUEST_ID),
                queue.getInt(row, INSTRUMENT_ID),
                queue.get(row, TARGET_REQUEST_ID));
        long deferralMillis = computeDeferralMillis(row);
        cancel.ageMillis = Math.min(queue.get(row, AGE_MILLIS), Long.MAX_VALUE - deferralMillis) + deferralMillis;
        meter.addRows(cancel.accountId, -1);
        int kind = (int) queue.removeHead();
        boolean isEarly = kind == KIND_EARLY_MASS_CANCEL;
        int idRow = isEarly || isMassCancel(kind)
                ? findMassCancelRow(
                        cancel.accountId, isEarly ? -cancel.requestId : cancel.requestId, cancel.instrumentId)
                : NO_ROW;
        if (idRow != NO_ROW) {
            massCancelIds.deleteRow(idRow);
        }
        return kind;
    }

    private int findMassCancelRow(int accountId, long requestId, int instrumentId) {
        return massCancelIds.getCount() == 0
                ? NO_ROW
                : massCancelIds.findRow(RequestRows.packIds(accountId, instrumentId), requestId);
    }

    private static boolean isMassCancel(int kind) {
        return kind == KIND_MASS_CANCEL || kind == KIND_MASS_CANCEL_AFTER_RECONNECTION;
    }

    /** Never exceeds the advance of hybrid time, which stands still after clocks were set back. A higher age would spare earlier postings. */
    private long computeDeferralMillis(int row) {
        boolean precedesUpgrade = queue.get(row, DEFERRAL_CLOCK) == 0;
        if (precedesUpgrade && clock.getUpgradeTimestamp() == 0) {
            return 0;
        }
        long startTimestamp = precedesUpgrade ? clock.getUpgradeTimestamp() : queue.get(row, ACCEPTANCE_TIMESTAMP);
        long startShardNanos = precedesUpgrade ? clock.getUpgradeShardNanos() : queue.get(row, ACCEPTANCE_SHARD_NANOS);
        long hybridMillis = Math.max(0, readHybridTime() - startTimestamp) / ShardClock.NANOS_PER_MILLI;
        long shardMillis = (clock.getShardTimeNanos() - startShardNanos) / SHARD_NANOS_PER_AGE_MILLI;
        // Unlike shard time, this includes the time without a leader.
        long latestNanos = queue.get(row, LATEST_ACCEPTANCE_NANOS);
        long wallMillis = latestNanos == HybridTimestamp.UNSTAMPED
                ? 0
                : (clock.getWallNanos() - latestNanos) / ShardClock.NANOS_PER_MILLI;
        return queue.get(row, DEFERRAL_CLOCK) == HYBRID_CLOCK
                ? hybridMillis
                : Math.min(hybridMillis, Math.max(shardMillis, wallMillis));
    }

    private long readHybridTime() {
        return Math.max(clock.getLastTimestamp(), clock.getWallNanos());
    }
}
