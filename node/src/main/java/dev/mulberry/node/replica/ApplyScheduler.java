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
 * <p>An order waits for the end of a shard loop's iteration five times, so iterations must be short and equal. Entries
 * that a client awaits are applied at once. What remains of a byte budget goes to the leaders' other entries, which
 * arrive from the other sites in bursts, and then to followers. The budget grows with the backlog, so a busy loop keeps
 * up. Followers are applied in rounds, one after another, so that each one's state is loaded into the cache once a round.
 */
final class ApplyScheduler {
    private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long BUDGET_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int MIN_BUDGET_BYTES = 1024;
    private static final int LARGE_BUDGET_BYTES = 32 * 1024;
    private static final int MAX_BUDGET_BYTES = 256 * 1024;
    /** After this long, the loop sends the answers so far and serves the other nodes' commits. See journal/measurements/tail-latency.md. */
    private static final long SLICE_NANOS = 300_000;

    /** The budget is its minimum times the square of the backlog in this unit. A new leader must first apply its backlog. */
    private static final double BACKLOG_UNIT_BYTES = 1 << 20;

    /** One replica's unapplied entries. */
    interface Backlog {
        boolean isLeader();

        long getUnappliedBytes();

        /** Applies committed entries, and returns how much of {@code budgetBytes} that used. */
        int applyDeferredEntries(int budgetBytes);
    }

    private final List<? extends Backlog> replicas;

    private final IntConsumer applyListener;
    private final BitSet awaitedIndexes = new BitSet();
    private final LongSupplier nanoClock;
    private final BitSet passIndexes = new BitSet();
    private final BitSet dueIndexes = new BitSet();

    private int budgetBytes = MIN_BUDGET_BYTES;
    private int awaitedBytes;
    private long nextBudgetNanos;
    private int lastDueIndex;
    private long roundStartNanos;
    private int roundIndex;

    /** @param applyListener takes the index of each scheduled replica that has applied entries */
    ApplyScheduler(List<? extends Backlog> replicas, IntConsumer applyListener, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.replicas = replicas;

        this.applyListener = applyListener;
    }

    /** Schedules committed entries that must not wait for a round. The replica repeats this in each poll while any remain. */
    void scheduleReplica(int replicaIndex, boolean awaited) {
        (awaited ? awaitedIndexes : dueIndexes).set(replicaIndex);
    }

    /** Continues the pass over the replicas with awaited entries for one time slice, and returns whether there were any. */
    boolean applyAwaitedEntries() {
        if (!hasUnfinishedPass()) {
            passIndexes.or(awaitedIndexes);
        }
        if (passIndexes.isEmpty()) {
            return false;
        }
        long endNanos = nanoClock.getAsLong() + SLICE_NANOS;
        do {
            int index = passIndexes.nextSetBit(0);
            passIndexes.clear(index);
            awaitedBytes += applyEntries(index, LARGE_BUDGET_BYTES);
        } while (hasUnfinishedPass() && nanoClock.getAsLong() < endNanos);
        return true;
    }

    boolean hasUnfinishedPass() {
        return !passIndexes.isEmpty();
    }

    /** Applies other entries with what is left of this iteration's budget, and returns the time of the next iteration. */
    long applyOtherEntries(long nowNanos) {
        if (hasUnfinishedPass()) {
            return nowNanos;
        }
        if (nowNanos >= nextBudgetNanos) {
            nextBudgetNanos = nowNanos + BUDGET_INTERVAL_NANOS;
            budgetBytes = computeBudgetBytes();
        }
        // Awaited entries must not starve the others.
        int remainingBytes = Math.max(budgetBytes / 4, budgetBytes - awaitedBytes);
        awaitedBytes = 0;
        while (remainingBytes > 0 && !dueIndexes.isEmpty()) {
            lastDueIndex = dueIndexes.nextSetBit(lastDueIndex + 1);
            if (lastDueIndex >= 0) {
                remainingBytes -= applyEntries(lastDueIndex, remainingBytes);
            }
        }
        long roundDeadlineNanos = continueRound(remainingBytes, nowNanos);
        return awaitedIndexes.isEmpty() && dueIndexes.isEmpty() ? roundDeadlineNanos : nowNanos;
    }

    private int computeBudgetBytes() {
        double backlog = 0;
        int minBytes = MIN_BUDGET_BYTES;
        for (int index = 0; index < replicas.size(); index++) {
            double replicaBacklog = replicas.get(index).getUnappliedBytes() / BACKLOG_UNIT_BYTES;
            backlog += replicaBacklog;
            // Raft does not count such a replica as fit to lead.
            minBytes = replicaBacklog > 1 ? LARGE_BUDGET_BYTES : minBytes;
        }
        return Math.clamp((long) (MIN_BUDGET_BYTES * backlog * backlog), minBytes, MAX_BUDGET_BYTES);
    }

    private int applyEntries(int index, int maxBytes) {
        awaitedIndexes.clear(index);
        dueIndexes.clear(index);
        int appliedBytes = replicas.get(index).applyDeferredEntries(maxBytes);
        applyListener.accept(index);
        return appliedBytes;
    }

    private long continueRound(int maxBytes, long nowNanos) {
        if (roundIndex == replicas.size()) {
            if (nowNanos < getNextRoundNanos()) {
                return getNextRoundNanos();
            }
            roundStartNanos = nowNanos;
            roundIndex = 0;
        }
        for (int remainingBytes = maxBytes; roundIndex < replicas.size(); roundIndex++) {
            Backlog replica = replicas.get(roundIndex);
            if (remainingBytes > 0 && !replica.isLeader()) {
                remainingBytes -= replica.applyDeferredEntries(remainingBytes);
            }
            if (remainingBytes <= 0) {
                return nowNanos;
            }
        }
        return getNextRoundNanos();
    }

    private long getNextRoundNanos() {
        return Loop.computeNextTick(roundStartNanos, ROUND_INTERVAL_NANOS);
    }
}
