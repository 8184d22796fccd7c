package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.Pacer;
import dev.mulberry.node.runtime.Stage;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.storage.wal.WalAppender;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The order of work in one iteration over a loop's replicas. Each stage runs over all replicas that are ready for it,
 * so they share one write to the log and one to each peer. A replica is ready after input or at a deadline, and costs
 * nothing otherwise.
 */
final class Pipeline {
    private static final int MAX_REPLICA_COUNT = Topology.MAX_SHARD_COUNT;

    private static final int PROPOSALS_PER_COMMIT_WAIT = 4;

    /** Confirmations and the results of imports wait this long at most to share the writes of the next answers. */
    private static final long MAX_PUBLISH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    // Indexed like the replicas, and flat so that an iteration does not touch idle ones.
    private final long[] proposalDeadlinesNanos = new long[MAX_REPLICA_COUNT];
    private final long[] replicationDeadlinesNanos = new long[MAX_REPLICA_COUNT];
    private final boolean[] awaitsDurability = new boolean[MAX_REPLICA_COUNT];

    private final List<Replica> replicas;
    private final LoopContext loop;
    private final ApplyScheduler applyScheduler;
    private final Pacer pacer;
    private long unpublishedMask;
    private long publishDeadlineNanos = Loop.NO_DEADLINE;

    /**
     * One batch of proposals commits in several parts if its shards have different followers. The parts share their
     * writes.
     */
    private long earliestPublishNanos;

    private boolean hasProposed;
    private long stageStartNanos;

    Pipeline(List<Replica> replicas, NodeContext node, LoopContext loop) {
        pacer = new Pacer(PROPOSALS_PER_COMMIT_WAIT, node::getSiteNodeCount);
        this.replicas = replicas;
        this.loop = loop;
        applyScheduler = new ApplyScheduler(replicas, this::onEntriesApplied, this::getNowNanos);
    }

    /** Runs the stages, and returns the time of the next iteration. */
    long runStages(WalAppender appender) {
        long nowNanos = getNowNanos();
        stageStartNanos = nowNanos;

        // A saturated loop thus proposes once per pass, and its entries grow until it keeps up.
        if (nowNanos >= pacer.getNextBatchNanos() && !applyScheduler.hasUnfinishedPass()) {
            proposeEntries(nowNanos);
        }
        endStage(Stage.PROPOSE);

        replicateEntries(nowNanos);
        appender.flush();
        loop.getTransport().flush();
        endStage(Stage.REPLICATE);

        if (applyScheduler.applyAwaitedEntries()) {
            publishDeadlineNanos = earliestPublishNanos;
        }
        if (nowNanos >= publishDeadlineNanos) {
            publishResults();
            earliestPublishNanos = nowNanos + pacer.getCongestionIntervalNanos();
            loop.getTransport().flush();
        }
        endStage(Stage.ANSWER);

        applyScheduler.applyDeferredEntries();
        long deadlineNanos = applyScheduler.hasScheduledEntries() ? nowNanos : publishDeadlineNanos;
        endStage(Stage.APPLY);

        long proposalNanos = Math.max(pacer.getNextBatchNanos(), findEarliest(proposalDeadlinesNanos));
        return Math.min(deadlineNanos, Math.min(proposalNanos, findEarliest(replicationDeadlinesNanos)));
    }

    ApplyScheduler getApplyScheduler() {
        return applyScheduler;
    }

    void requestProposal(int replicaIndex) {
        proposalDeadlinesNanos[replicaIndex] = 0;
    }

    void requestReplication(int replicaIndex) {
        replicationDeadlinesNanos[replicaIndex] = 0;
    }

    /**
     * Publishes a replica's results with the next answers, and at most {@link #MAX_PUBLISH_DELAY_NANOS} after
     * {@code nowNanos}.
     */
    void requestPublication(int replicaIndex, long nowNanos) {
        unpublishedMask |= 1L << replicaIndex;
        publishDeadlineNanos =
                Math.min(publishDeadlineNanos, Math.max(earliestPublishNanos, nowNanos + MAX_PUBLISH_DELAY_NANOS));
    }

    void onEntryProposed(int replicaIndex) {
        hasProposed = true;
        requestReplication(replicaIndex);
    }

    void recordCommitWait(long durationNanos) {
        loop.recordDuration(Stage.COMMIT_WAIT, durationNanos);
        pacer.recordRoundTrip(durationNanos);
    }

    void onDurable(long position) {
        for (int index = 0; index < replicas.size(); index++) {
            // A replica with input may have persisted a vote since it last replicated.
            if (awaitsDurability[index] || replicationDeadlinesNanos[index] == 0) {
                replicas.get(index).getRaftGroup().onDurable(position);
                requestReplication(index);
            }
        }
    }

    private void proposeEntries(long nowNanos) {
        for (int index = 0; index < replicas.size(); index++) {
            if (proposalDeadlinesNanos[index] <= nowNanos) {
                proposalDeadlinesNanos[index] = Loop.NO_DEADLINE;
                lowerDeadline(proposalDeadlinesNanos, index, replicas.get(index).proposeEntries(nowNanos));
            }
        }
        if (hasProposed) {
            hasProposed = false;
            pacer.recordBatch(nowNanos);
        }
    }

    private void replicateEntries(long nowNanos) {
        for (int index = 0; index < replicas.size(); index++) {
            if (replicationDeadlinesNanos[index] <= nowNanos) {
                Replica replica = replicas.get(index);
                replicationDeadlinesNanos[index] = Loop.NO_DEADLINE;
                lowerDeadline(replicationDeadlinesNanos, index, replica.replicateEntries(nowNanos));
                awaitsDurability[index] = replica.getRaftGroup().hasPendingWrites();
            }
        }
    }

    private void onEntriesApplied(int index) {
        replicas.get(index).onEntriesApplied(getNowNanos());
        if (replicas.get(index).isLeader()) {
            requestPublication(index, stageStartNanos);
        }
    }

    private void publishResults() {
        long nowNanos = getNowNanos();
        for (; unpublishedMask != 0; unpublishedMask &= unpublishedMask - 1) {
            int index = Long.numberOfTrailingZeros(unpublishedMask);
            lowerDeadline(proposalDeadlinesNanos, index, replicas.get(index).publishResults(nowNanos));
        }
        publishDeadlineNanos = Loop.NO_DEADLINE;
    }

    /** Keeps a request that the replica made while it ran. */
    private static void lowerDeadline(long[] deadlinesNanos, int index, long deadlineNanos) {
        deadlinesNanos[index] = Math.min(deadlinesNanos[index], deadlineNanos);
    }

    private long findEarliest(long[] deadlinesNanos) {
        long earliestNanos = Loop.NO_DEADLINE;
        for (int index = 0; index < replicas.size(); index++) {
            earliestNanos = Math.min(earliestNanos, deadlinesNanos[index]);
        }
        return earliestNanos;
    }

    private void endStage(Stage stage) {
        long nowNanos = getNowNanos();
        loop.recordDuration(stage, nowNanos - stageStartNanos);
        stageStartNanos = nowNanos;
    }

    private long getNowNanos() {
        return loop.getTimeSource().getMonotonicNanos();
    }
}
