package dev.mulberry.engine.site;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.state.StateStore;
import java.util.concurrent.TimeUnit;

/**
 * The shard's replicated clocks: shard time for timers, elapsed time for the deadlines of fills, and the hybrid clock for event order.
 *
 * <p>Shard time stands still between one leader's last entry and the next leader's start. Elapsed time adds an upper bound of each such gap,
 * so it never advances less than real time.
 */
public final class ShardClock {
    public static final long NANOS_PER_MILLI = 1_000_000;

    /** From this version, quota waits and suspension timeouts count in elapsed time, and each match checks them. */
    public static final int DEADLINE_RULES_VERSION = 5;

    /** Stands for a gap across which reference time was set back, and whose length is therefore unknown. */
    private static final long UNKNOWN_GAP_NANOS = TimeUnit.DAYS.toNanos(1);

    /** Elapsed time minus shard time. */
    private long gapSumNanos;

    /** The lower bound of reference time minus shard time at the last stamped entry, or 0 before the first. */
    private long referenceOffsetNanos;

    private long shardTimeNanos;
    private long lastTimestamp;

    /** Valid during one entry, so not part of the state. */
    private long wallNanos;

    public ShardClock(StateStore store) {
        store.addScalar("shardClock.shardTimeNanos", () -> shardTimeNanos, value -> shardTimeNanos = value);
        store.addScalar("shardClock.lastTimestamp", () -> lastTimestamp, value -> lastTimestamp = value);
        store.addScalar("shardClock.gapSumNanos", () -> gapSumNanos, value -> gapSumNanos = value);
        store.addScalar(
                "shardClock.referenceOffsetNanos", () -> referenceOffsetNanos, value -> referenceOffsetNanos = value);
    }

    public void beginEntry(long entryWallNanos, long entryShardTimeNanos) {
        wallNanos = entryWallNanos;
        shardTimeNanos = Math.max(shardTimeNanos, entryShardTimeNanos);
    }

    /** Takes the bounds of reference time from the current entry, and adds the gap before a leadership's first stamped entry. */
    public void recordReferenceTime(long earliestNanos, long latestNanos, boolean newLeadership) {
        if (wallNanos == HybridTimestamp.UNSTAMPED) {
            return;
        }
        if (newLeadership && referenceOffsetNanos != 0) {
            long gapNanos = latestNanos - shardTimeNanos - referenceOffsetNanos;
            gapSumNanos += gapNanos >= 0 ? gapNanos : UNKNOWN_GAP_NANOS;
        }
        referenceOffsetNanos = earliestNanos - shardTimeNanos;
    }

    public long getElapsedNanos() {
        return shardTimeNanos + gapSumNanos;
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
