package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.raft.RaftSettings;
import java.util.List;

/**
 * Bounds the heap that the log entries and the unwritten history of one loop's replicas take. Each shard loop has an
 * equal part of the node's budget.
 */
final class LogMemoryBudget {
    /** The fraction of the heap for applied entries that leaders keep because a follower lags. */
    private static final int RETENTION_DIVISOR = 8;

    /** The fraction of the heap for replayed entries that wait until the loops start. */
    private static final int REPLAY_DIVISOR = 4;

    /** The fraction of the heap for history blocks that wait for the disk, beyond the tails. */
    private static final int UNWRITTEN_DIVISOR = 16;

    private final List<Replica> replicas;
    private final long minRetainedBytes;
    private final long maxExcessBytes;
    private final long maxUnwrittenBytes;
    private long remainingReplayBytes;

    LogMemoryBudget(NodeSettings settings, RaftSettings raftSettings, List<Replica> replicas) {
        long loopHeapBytes = settings.heapBytes() / settings.bufferScale() / settings.shardLoopCount();
        this.replicas = replicas;
        minRetainedBytes = raftSettings.retainedBytes();
        maxUnwrittenBytes = loopHeapBytes / UNWRITTEN_DIVISOR;
        maxExcessBytes = loopHeapBytes / RETENTION_DIVISOR;
        remainingReplayBytes = loopHeapBytes / REPLAY_DIVISOR;
    }

    /**
     * Counts a replayed record of {@code length} bytes, and returns whether its entries may stay in memory unapplied.
     */
    boolean tryReserveReplayBytes(int length) {
        remainingReplayBytes -= length;
        return remainingReplayBytes >= 0;
    }

    /** Shortens all logs by one factor if they exceed the budget together, so that a busy shard keeps the most. */
    void limitRetainedEntries() {
        long totalExcessBytes = 0;
        for (Replica replica : replicas) {
            totalExcessBytes += getExcessBytes(replica);
        }
        if (totalExcessBytes > maxExcessBytes) {
            double keptShare = (double) maxExcessBytes / totalExcessBytes;
            for (Replica replica : replicas) {
                replica.getRaftGroup()
                        .trimRetainedEntries((int) (minRetainedBytes + keptShare * getExcessBytes(replica)));
            }
        }
    }

    /** Stops the replicas whose unwritten history exceeds its tail, while all of that exceeds the budget. */
    void limitUnwrittenHistory() {
        long totalBytes = 0;
        for (Replica replica : replicas) {
            totalBytes += replica.getHistory().getExcessTailBytes();
        }
        for (Replica replica : replicas) {
            replica.getHistory().setTailGrowthAllowed(totalBytes <= maxUnwrittenBytes);
        }
    }

    private long getExcessBytes(Replica replica) {
        return Math.max(0, replica.getRaftGroup().getRetainedBytes() - minRetainedBytes);
    }
}
