package dev.mulberry.node.replica;

import dev.mulberry.storage.BackgroundExecutor;
import dev.mulberry.storage.history.EventBatch;
import dev.mulberry.storage.history.HistoryEvent;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Applies one follower's committed entries on a background thread, when its loop has no idle time for them.
 *
 * <p>The loop copies a batch of entries and passes ownership of the state machine to the task. The history stays with the
 * loop, which appends the batch's events when it takes the state machine back. Raft counts the entries as applied from the
 * start, so the loop must call {@link #finishBatch} before any use of the state machine.
 */
final class BackgroundApplier {

    /** Bounds the time that the loop takes to append a batch's events. */
    private static final int MAX_BATCH_BYTES = 128 * 1024;

    /** Longer than a round of the {@link ApplyScheduler}, so that a loop that keeps up wakes no thread. */
    private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private enum BatchState {
        PENDING,
        APPLYING,
        APPLIED,
        FAILED
    }

    private final ExpandableArrayBuffer entries = new ExpandableArrayBuffer();
    private final UnsafeBuffer entriesView = new UnsafeBuffer();
    private final EventBatch events = new EventBatch();
    private final IntArrayList eventOrigins = new IntArrayList();
    private final HistoryEvent eventView = new HistoryEvent();
    private final Replica replica;
    private final ReplicaHost host;
    private final ReplicatedStateMachine stateMachine;
    private final ReplicaHistory history;
    private final BackgroundExecutor executor;

    /** Written under this object's monitor. */
    private volatile BatchState batchState = BatchState.APPLIED;

    private int entryBytes;
    private boolean collecting;
    private boolean batchOpen;
    private boolean taskPending;

    /** Since when committed entries have been waiting, or 0 if none are. */
    private long waitingSinceNanos;

    BackgroundApplier(Replica replica, ReplicatedStateMachine stateMachine, ReplicaHistory history, ReplicaHost host) {
        this.host = host;
        this.replica = replica;
        this.stateMachine = stateMachine;
        this.history = history;
        this.executor = host.getLoopContext().getApplyExecutor();
    }

    boolean hasOpenBatch() {
        return batchOpen;
    }

    /** Returns whether {@link #finishBatch} would have to wait for the background thread. */
    boolean isRunning() {
        return batchState == BatchState.APPLYING;
    }

    void markCaughtUp() {
        waitingSinceNanos = 0;
    }

    /** Starts a batch if the committed entries have waited too long, or {@code hasLargeBacklog}. */
    void startBatchIfBehind(boolean hasLargeBacklog, long nowNanos) {
        if (!replica.hasCommittedEntries()) {
            return;
        }
        if (waitingSinceNanos == 0) {
            waitingSinceNanos = nowNanos;
        }
        boolean isBehind = hasLargeBacklog || nowNanos - waitingSinceNanos > MAX_LAG_NANOS;
        if (!isBehind || taskPending || !host.hasBackgroundCapacity()) {
            return;
        }
        entryBytes = 0;
        collecting = true;
        if (!replica.getRaftGroup().applyEntries(MAX_BATCH_BYTES)) {
            markCaughtUp();
        }
        collecting = false;
        synchronized (this) {
            batchState = BatchState.PENDING;
        }
        batchOpen = true;
        taskPending = true;
        host.addBackgroundBatches(1);
        executor.execute(this::applyBatch, this::onTaskCompleted);
    }

    /** Announces an entry to the state machine if the loop owns it and is about to apply that entry. */
    boolean announceEntry(DirectBuffer entry, int offset, int length) {
        return !collecting && !batchOpen && stateMachine.announceEntry(entry, offset, length);
    }

    /** Adds a committed entry to the batch that is being started, or else applies it on the loop. */
    void applyEntry(DirectBuffer entry, int offset, int length) {
        if (collecting) {
            entries.putInt(entryBytes, length);
            entries.putBytes(entryBytes + Integer.BYTES, entry, offset, length);
            entryBytes += Integer.BYTES + length;
        } else {
            finishBatch();
            stateMachine.apply(entry, offset, length);
        }
    }

    /** Stores an event, on the thread that owns the state machine. */
    void appendEvent(int origin, HistoryEvent event) {
        if (batchOpen) {
            events.add(event);
            eventOrigins.addInt(origin);
        } else {
            history.appendAppliedEvent(origin, event);
        }
    }

    /**
     * Returns the state machine to the loop. It waits for a task that is running, and does the work of one that has not
     * started. A call from within the state machine has no effect.
     */
    void finishBatch() {
        if (!batchOpen || !applyBatch()) {
            return;
        }
        batchOpen = false;
        for (int row = 0; row < events.getEventCount(); row++) {
            history.appendAppliedEvent(eventOrigins.getInt(row), events.getEvent(row, eventView));
        }
        events.clear();
        eventOrigins.clear();
    }

    /** Returns false if the calling thread is already applying the batch. */
    private synchronized boolean applyBatch() {
        if (batchState == BatchState.FAILED) {
            throw new IllegalStateException("group " + replica.getGroup() + " failed to apply a batch of entries");
        }
        if (batchState == BatchState.PENDING) {
            batchState = BatchState.APPLYING;
            int offset = 0;
            try {
                entriesView.wrap(entries);
                for (int announcedOffset = 0; offset < entryBytes; offset += Integer.BYTES + entries.getInt(offset)) {
                    if (offset == announcedOffset) {
                        announcedOffset = announceEntries(offset);
                    }
                    stateMachine.apply(entriesView, offset + Integer.BYTES, entries.getInt(offset));
                }
            } finally {
                batchState = offset == entryBytes ? BatchState.APPLIED : BatchState.FAILED;
            }
        }
        return batchState == BatchState.APPLIED;
    }

    /** Announces entries of the batch from {@code startOffset}, and returns the offset after the last. */
    private int announceEntries(int startOffset) {
        int offset = startOffset;
        for (boolean acceptsMore = true;
                acceptsMore && offset < entryBytes;
                offset += Integer.BYTES + entries.getInt(offset)) {
            acceptsMore = stateMachine.announceEntry(entriesView, offset + Integer.BYTES, entries.getInt(offset));
        }
        return offset;
    }

    private void onTaskCompleted() {
        taskPending = false;
        host.addBackgroundBatches(-1);
        finishBatch();
        replica.requestPoll();
    }
}
