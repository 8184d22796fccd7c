package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.Loop;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Decides which committed entries one loop applies in each iteration, after Raft's messages have been sent.
 *
 * <p>An order waits for the end of a shard loop's iteration several times, so iterations must be short. Entries that a
 * client awaits are applied at once. The others are <em>deferred</em>: the leaders' imports, which arrive in bursts,
 * and the overdue batches of followers. They get a short slice of each iteration, which grows with their backlog, so
 * that a busy loop keeps up.
 */
final class ApplyScheduler {
    /**
     * After this long, the loop sends the answers so far and serves the other nodes' commits. See
     * journal/measurements/tail-latency.md.
     */
    private static final long AWAITED_SLICE_NANOS = 300_000;

    private static final int AWAITED_STEP_BYTES = 8 * 1024;

    /** A hot shard thus delays the others by one step, and still gets most of a saturated loop. */
    private static final int MAX_STEPS_PER_PASS = 4;

    private static final int DEFERRED_STEP_BYTES = 1024;

    /** A step is charged at least this, which also ends a slice in the simulator, where it takes no time. */
    private static final long MIN_STEP_NANOS = 10_000;

    private static final long MIN_DEFERRED_SLICE_NANOS = 50_000;
    private static final long MAX_DEFERRED_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /**
     * With this backlog, deferred entries get as much time as the rest of the loop. Their share falls with its square.
     */
    private static final long EQUAL_SHARE_BACKLOG_BYTES = 3 << 20;

    /** A whole batch, so that the loop takes the followers' batches from the apply thread one at a time. */
    private static final int STEPS_PER_TURN = BackgroundApplier.MAX_BATCH_BYTES / DEFERRED_STEP_BYTES;

    /** One replica's unapplied entries. */
    interface Backlog {
        long getUnappliedBytes();

        /** Applies about {@code stepBytes} of the committed entries, and at least one. */
        void applyCommittedEntries(int stepBytes);
    }

    private final List<? extends Backlog> replicas;
    private final IntConsumer applyListener;
    private final LongSupplier nanoClock;
    private final BitSet awaitedIndexes = new BitSet();
    private final BitSet passIndexes = new BitSet();
    private final BitSet continuedIndexes = new BitSet();
    private final BitSet deferredIndexes = new BitSet();
    private int passStepNumber;
    private int turnIndex;
    private int turnStepCount;

    /** When the last slice ended with deferred entries left, or {@link Loop#NO_DEADLINE}. */
    private long sliceEndNanos = Loop.NO_DEADLINE;

    /** @param applyListener takes the index of each scheduled replica that has applied entries */
    ApplyScheduler(List<? extends Backlog> replicas, IntConsumer applyListener, LongSupplier nanoClock) {
        this.replicas = replicas;
        this.applyListener = applyListener;
        this.nanoClock = nanoClock;
    }

    /** Schedules committed entries. The replica repeats this after each step while any remain. */
    void scheduleReplica(int replicaIndex, boolean awaited) {
        (awaited ? awaitedIndexes : deferredIndexes).set(replicaIndex);
    }

    /**
     * Continues the pass over the replicas with awaited entries for one time slice, and returns whether there were any.
     */
    boolean applyAwaitedEntries() {
        if (!hasUnfinishedPass()) {
            passIndexes.or(awaitedIndexes);
            passStepNumber = 1;
        }
        if (passIndexes.isEmpty()) {
            return false;
        }
        long endNanos = nanoClock.getAsLong() + AWAITED_SLICE_NANOS;
        do {
            int index = passIndexes.nextSetBit(0);
            passIndexes.clear(index);
            applyEntries(index, AWAITED_STEP_BYTES);
            continuedIndexes.set(index, awaitedIndexes.get(index) && passStepNumber < MAX_STEPS_PER_PASS);
            if (passIndexes.isEmpty()) {
                passIndexes.or(continuedIndexes);
                passStepNumber++;
            }
        } while (hasUnfinishedPass() && nanoClock.getAsLong() < endNanos);
        return true;
    }

    boolean hasUnfinishedPass() {
        return !passIndexes.isEmpty();
    }

    boolean hasScheduledEntries() {
        return !awaitedIndexes.isEmpty() || !deferredIndexes.isEmpty() || hasUnfinishedPass();
    }

    /** Applies deferred entries for one time slice, unless a pass over awaited ones is unfinished. */
    void applyDeferredEntries() {
        if (hasUnfinishedPass()) {
            return;
        }
        if (deferredIndexes.isEmpty()) {
            sliceEndNanos = Loop.NO_DEADLINE;
            return;
        }
        long nowNanos = nanoClock.getAsLong();
        for (long remainingNanos = computeSliceNanos(nowNanos); remainingNanos > 0 && !deferredIndexes.isEmpty(); ) {
            long stepStartNanos = nowNanos;
            applyEntries(selectDeferredReplica(), DEFERRED_STEP_BYTES);
            nowNanos = nanoClock.getAsLong();
            remainingNanos -= Math.max(MIN_STEP_NANOS, nowNanos - stepStartNanos);
        }
        sliceEndNanos = deferredIndexes.isEmpty() ? Loop.NO_DEADLINE : nowNanos;
    }

    private long computeSliceNanos(long nowNanos) {
        long otherWorkNanos = nowNanos - Math.min(nowNanos, sliceEndNanos);
        double backlogBytes = 0;
        for (int index = deferredIndexes.nextSetBit(0); index >= 0; index = deferredIndexes.nextSetBit(index + 1)) {
            backlogBytes += (double) replicas.get(index).getUnappliedBytes();
        }
        double backlog = backlogBytes / EQUAL_SHARE_BACKLOG_BYTES;
        return Math.clamp(
                (long) ((double) otherWorkNanos * backlog * backlog),
                MIN_DEFERRED_SLICE_NANOS,
                MAX_DEFERRED_SLICE_NANOS);
    }

    private int selectDeferredReplica() {
        if (turnStepCount == STEPS_PER_TURN || !deferredIndexes.get(turnIndex)) {
            turnStepCount = 0;
            int nextIndex = deferredIndexes.nextSetBit(turnIndex + 1);
            turnIndex = nextIndex >= 0 ? nextIndex : deferredIndexes.nextSetBit(0);
        }
        turnStepCount++;
        return turnIndex;
    }

    private void applyEntries(int index, int stepBytes) {
        awaitedIndexes.clear(index);
        deferredIndexes.clear(index);
        replicas.get(index).applyCommittedEntries(stepBytes);
        applyListener.accept(index);
    }
}
