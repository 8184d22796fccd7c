package dev.mulberry.node.gateway;

import java.util.concurrent.TimeUnit;

/**
 * Orders a gateway loop's replays after a node has failed. That node's sessions all resume at once, on every shard, and
 * their replays would slow what all sessions wait for: the elections of the node's shards, and then those shards' first
 * replays. See journal/decisions/failure-detection.md.
 */
final class ElectionGate {
    /** The longest wait for each of the two phases. */
    static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The replays of so few sessions slow no election, so they do not wait for the slowest one. */
    static final int MAX_UNGATED_SESSION_COUNT = 32;

    private long electingShardMask;
    private long resumingShardMask;
    private long failureNanos;

    void onLeaderDisconnected(int shardId, long nowNanos) {
        electingShardMask |= 1L << shardId;
        resumingShardMask |= 1L << shardId;
        failureNanos = nowNanos;
    }

    /** Returns whether the shard ended a phase, so that others may now proceed. */
    boolean onLeaderAnswered(int shardId, boolean hasResumed) {
        long shardBit = 1L << shardId;
        boolean endsPhase = ((hasResumed ? resumingShardMask : electingShardMask) & shardBit) != 0;
        electingShardMask &= ~shardBit;
        resumingShardMask &= hasResumed ? ~shardBit : -1;
        return endsPhase;
    }

    boolean mayReplay(int shardId, long nowNanos) {
        if (resumingShardMask == 0) {
            return true;
        }
        boolean isResuming = (resumingShardMask & (1L << shardId)) != 0;
        long elapsedNanos = nowNanos - failureNanos;
        return isResuming
                ? electingShardMask == 0 || elapsedNanos >= MAX_DELAY_NANOS
                : elapsedNanos >= 2 * MAX_DELAY_NANOS;
    }
}
