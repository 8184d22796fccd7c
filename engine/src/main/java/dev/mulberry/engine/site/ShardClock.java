package dev.mulberry.engine.site;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.state.StateStore;

/** The shard's two replicated clocks: shard time for timeouts, and the hybrid clock for event order. */
public final class ShardClock {
    public static final long NANOS_PER_MILLI = 1_000_000;

    private long shardTimeNanos;
    private long lastTimestamp;

    /** Valid during one entry, so not part of the state. */
    private long wallNanos;

    public ShardClock(StateStore store) {
        store.addScalar("shardClock.shardTimeNanos", () -> shardTimeNanos, value -> shardTimeNanos = value);
        store.addScalar("shardClock.lastTimestamp", () -> lastTimestamp, value -> lastTimestamp = value);
    }

    public void beginEntry(long entryWallNanos, long entryShardTimeNanos) {
        wallNanos = entryWallNanos;
        shardTimeNanos = Math.max(shardTimeNanos, entryShardTimeNanos);
    }

    public long getShardTimeNanos() {
        return shardTimeNanos;
    }

    /** Returns the first multiple of {@code intervalNanos} after the current shard time. */
    public long computeNextTick(long intervalNanos) {
        return (getShardTimeNanos() / intervalNanos + 1) * intervalNanos;
    }

    public long getWallNanos() {
        return wallNanos;
    }

    public long getLastTimestamp() {
        return lastTimestamp;
    }

    public long issueTimestamp() {
        long timestamp = HybridTimestamp.computeNext(lastTimestamp, wallNanos);
        lastTimestamp = timestamp;
        return timestamp;
    }

    public void mergeTimestamp(long remoteTimestamp) {
        lastTimestamp = HybridTimestamp.mergeRemote(lastTimestamp, remoteTimestamp);
    }
}
