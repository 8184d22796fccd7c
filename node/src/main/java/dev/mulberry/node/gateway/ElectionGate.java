package dev.mulberry.node.gateway;

import java.util.concurrent.TimeUnit;

/**
 * Delays a gateway loop's replays while the shards of a failed node elect their leaders. That node's sessions all resume at
 * once, and their replays would slow every round of those elections. See journal/failure-detection.md.
 */
final class ElectionGate {
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private long electingShardMask;
    private long deadlineNanos;

    void onLeaderDisconnected(int shardId, long nowNanos) {
        electingShardMask |= 1L << shardId;
        deadlineNanos = nowNanos + MAX_DELAY_NANOS;
    }

    void onLeaderAnswered(int shardId) {
        electingShardMask &= ~(1L << shardId);
    }

    boolean isOpen(long nowNanos) {
        return electingShardMask == 0 || nowNanos >= deadlineNanos;
    }
}
