package dev.mulberry.engine.site;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.state.Scalar;
import dev.mulberry.engine.state.StateStore;

/** The shard's two replicated clocks: shard time for timeouts, and the hybrid clock for event order. */
public final class ShardClock {
    public static final long NANOS_PER_MILLI = 1_000_000;

    private final Scalar shardTimeNanos;
    private final Scalar lastTimestamp;

    /** Valid during one entry, so not part of the state. */
    private long wallNanos;

    public ShardClock(StateStore store) {
        shardTimeNanos = store.createScalar("shardClock.shardTimeNanos");
        lastTimestamp = store.createScalar("shardClock.lastTimestamp");
    }

    public void beginEntry(long entryWallNanos, long entryShardTimeNanos) {
        wallNanos = entryWallNanos;
        shardTimeNanos.set(Math.max(shardTimeNanos.get(), entryShardTimeNanos));
    }

    public long getShardTimeNanos() {
        return shardTimeNanos.get();
    }

    /** Returns the first multiple of {@code intervalNanos} after the current shard time. */
    public long computeNextTick(long intervalNanos) {
        return (getShardTimeNanos() / intervalNanos + 1) * intervalNanos;
    }

    public long getWallNanos() {
        return wallNanos;
    }

    public long getLastTimestamp() {
        return lastTimestamp.get();
    }

    public long issueTimestamp() {
        long timestamp = HybridTimestamp.computeNext(lastTimestamp.get(), wallNanos);
        lastTimestamp.set(timestamp);
        return timestamp;
    }

    public void mergeTimestamp(long remoteTimestamp) {
        lastTimestamp.set(HybridTimestamp.mergeRemote(lastTimestamp.get(), remoteTimestamp));
    }
}
