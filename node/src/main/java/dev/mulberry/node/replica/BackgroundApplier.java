package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.ApplyExecutor;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.storage.history.EventBatch;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.IndexAndHash;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Applies one follower's committed entries on the {@link ApplyExecutor}. See journal/decisions/loop-scheduling.md.
 *
 * <p>The loop copies a batch of entries and passes ownership of the state machine to the executor. The history stays
 * with the loop, which appends the batch's events when it takes the state machine back. Raft counts the entries as
 * applied from the start, so the loop must call {@link #finishBatch} before any use of the state machine. If the
 * executor lacks CPU time, the batch becomes <em>overdue</em>, and the loop applies the rest itself.
 */
final class BackgroundApplier implements ApplyExecutor.Job {
    /** Bounds the time that the loop takes to copy a batch, to append its events, and to finish it for an election. */
    static final int MAX_BATCH_BYTES = 32 * 1024;

    /** About 50 µs, the longest that the loop waits for the executor unless one entry is larger. */
    private static final int STEP_BYTES = 2 * 1024;

    /** Each batch starts with cold caches, and a new leader must first apply up to this much. */
    private static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Spreads the batches of a loop's followers over the interval. */
    private static final int PHASE_COUNT = 10;

    private static final long BATCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Below the backlog at which Raft no longer counts a follower as fit to lead. */
    private static final int LARGE_BACKLOG_BYTES = 768 * 1024;

    /**
     * The timeout at {@link #LARGE_BACKLOG_BYTES}. It falls in proportion to a larger backlog, which therefore stays
     * bounded.
     */
    private static final long LARGE_BACKLOG_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private final EntryBatch entries = new EntryBatch();
    private final EventBatch[] eventsByOrigin = new EventBatch[Protocol.MAX_SITE_COUNT];
    private final Replica replica;
    private final ReplicatedStateMachine stateMachine;
    private final ReplicaHistory history;
    private final ReplicaHost host;
    private final NodeSettings settings;
    private final LongAdder loopBytesCounter;
    private final long phaseNanos;

    /** Null unless the executor owns the state machine. */
    private ApplyExecutor.@Nullable Submission submission;

    /** The positions of a site snapshot that the open batch has adopted, or none. */
    private List<IndexAndHash> inheritedPositions = List.of();

    private boolean collecting;
    private boolean batchOpen;
    private boolean overdue;
    private boolean applying;
    private boolean failed;
    private long batchStartNanos;
    private long nextBatchNanos;

    BackgroundApplier(
            Replica replica,
            int indexInHost,
            ReplicatedStateMachine stateMachine,
            ReplicaHistory history,
            ReplicaHost host) {
        this.replica = replica;
        this.stateMachine = stateMachine;
        this.history = history;
        this.host = host;
        Arrays.setAll(eventsByOrigin, _ -> new EventBatch());
        settings = host.getNodeContext().getSettings();
        loopBytesCounter = host.getNodeContext().getCounters().getCounter("follower_bytes_applied_on_loop");
        phaseNanos = indexInHost % PHASE_COUNT * (BATCH_INTERVAL_NANOS / PHASE_COUNT);
    }

    boolean hasOpenBatch() {
        return batchOpen;
    }

    boolean hasOverdueBatch() {
        return overdue;
    }

    /** Starts a batch that is due, or finds the open one overdue. Returns the time of the next call. */
    long poll(long nowNanos) {
        if (!batchOpen) {
            if (!replica.hasCommittedEntries()) {
                return Loop.NO_DEADLINE;
            }
            int maxBatchBytes = settings.scaleSize(MAX_BATCH_BYTES, 1);
            if (nowNanos < nextBatchNanos && replica.getUnappliedBytes() < maxBatchBytes) {
                return nextBatchNanos;
            }
            startBatch(maxBatchBytes, nowNanos);
        }
        long timeoutNanos = batchStartNanos + computeTimeoutNanos();
        overdue |= nowNanos >= timeoutNanos;
        return overdue ? Loop.NO_DEADLINE : timeoutNanos;
    }

    /** Announces an entry to the state machine if the loop owns it and is about to apply that entry. */
    boolean announceEntry(DirectBuffer entry, int offset, int length) {
        return !collecting && !batchOpen && stateMachine.announceEntry(entry, offset, length);
    }

    /** Adds a committed entry to the batch that is being started, or else applies it on the loop. */
    void applyEntry(DirectBuffer entry, int offset, int length) {
        if (collecting) {
            entries.addEntry(entry, offset, length);
        } else {
            finishBatch();
            stateMachine.apply(entry, offset, length);
        }
    }

    /** Stores an event, on the thread that owns the state machine. */
    void appendEvent(int origin, HistoryEvent event) {
        if (batchOpen) {
            eventsByOrigin[origin].add(event);
        } else {
            history.appendAppliedEvent(origin, event);
        }
    }

    /** Records the adoption of a site snapshot, on the thread that owns the state machine. */
    void inheritEventsThrough(List<IndexAndHash> positions) {
        if (batchOpen) {
            // The batch's earlier events precede the positions, and are fetched with the others.
            Arrays.stream(eventsByOrigin).forEach(EventBatch::clear);
            inheritedPositions = positions;
        } else {
            history.inheritEventsThrough(positions);
        }
    }

    /**
     * Returns the state machine to the loop, with all entries of the batch applied. A call from within it has no
     * effect.
     */
    void finishBatch() {
        if (batchOpen) {
            continueBatch(Integer.MAX_VALUE);
        }
    }

    /** Takes the open batch from the executor, and applies {@code minBytes} of it on the loop, or all that remains. */
    void continueBatch(int minBytes) {
        if (submission != null) {
            if (!submission.revokeJob()) {
                return;
            }
            submission = null;
        }
        if (failed) {
            throw new IllegalStateException("group " + replica.getGroup() + " failed to apply a batch of entries");
        }
        if (applying) {
            return;
        }
        overdue = true;
        int previousBytes = entries.getRemainingBytes();
        boolean hasEntries = applyStep(minBytes);
        loopBytesCounter.add(previousBytes - entries.getRemainingBytes());
        if (!hasEntries) {
            closeBatch();
        }
    }

    @Override
    public boolean runStep() {
        return applyStep(STEP_BYTES);
    }

    @Override
    public void onCompleted() {
        submission = null;
        closeBatch();
    }

    private void startBatch(int maxBatchBytes, long nowNanos) {
        entries.clear();
        collecting = true;
        if (!replica.getRaftGroup().applyEntries(maxBatchBytes)) {
            nextBatchNanos = Loop.computeNextTick(nowNanos + phaseNanos, BATCH_INTERVAL_NANOS) - phaseNanos;
        }
        collecting = false;
        batchOpen = true;
        batchStartNanos = nowNanos;
        submission = host.getLoopContext().getApplyExecutor().submitJob(this);
    }

    private long computeTimeoutNanos() {
        int largeBacklogBytes = settings.scaleSize(LARGE_BACKLOG_BYTES, 1);
        long backlogBytes = replica.getUnappliedBytes();
        return backlogBytes < largeBacklogBytes
                ? BATCH_TIMEOUT_NANOS
                : LARGE_BACKLOG_TIMEOUT_NANOS * largeBacklogBytes / backlogBytes;
    }

    /** Returns whether entries remain. */
    private boolean applyStep(int minBytes) {
        applying = true;
        try {
            entries.applyEntries(stateMachine, settings.scaleSize(minBytes, 1));
            applying = false;
        } finally {
            failed = applying;
        }
        return entries.getRemainingBytes() > 0;
    }

    private void closeBatch() {
        batchOpen = false;
        overdue = false;
        if (!inheritedPositions.isEmpty()) {
            history.inheritEventsThrough(inheritedPositions);
            inheritedPositions = List.of();
        }
        for (int origin = 0; origin < eventsByOrigin.length; origin++) {
            if (eventsByOrigin[origin].getEventCount() > 0) {
                history.appendAppliedEvents(origin, eventsByOrigin[origin]);
                eventsByOrigin[origin].clear();
            }
        }
        replica.requestReplication();
    }
}
