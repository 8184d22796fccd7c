package dev.mulberry.engine.site;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.state.StateStore;
import java.util.concurrent.TimeUnit;

/**
 * The shard's replicated clocks: shard time for timers, elapsed time for the deadlines of fills, and the hybrid clock
 * for event order.
 *
 * <p>Shard time stands still between one leader's last entry and the next leader's start. Elapsed time adds an upper
 * bound of each such gap, so it never advances less than real time.
 */
public final class ShardClock {
    public static final long NANOS_PER_MILLI = 1_000_000;

    /** From this version, quota waits and suspension timeouts count in elapsed time, and each match checks them. */
    public static final int DEADLINE_RULES_VERSION = 5;

    public static final int MIN_GAP_RULES_VERSION = 7;

    /** Stands for a gap across which reference time was set back, and whose length is therefore unknown. */
    private static final long UNKNOWN_GAP_NANOS = TimeUnit.DAYS.toNanos(1);

    /** Reference time can move by less than this without any clock being set. */
    private static final long MIN_SETBACK_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Reference time was last set back to no less than this. */
    private long setbackStartNanos;

    /** The highest timestamp before that, with room for those that follow while the hybrid clock stands still. */
    private long setbackEndTimestamp;

    /**
     * The last timestamp before the current run of unstamped entries, whose imports can raise it. 0 after a stamped
     * entry.
     */
    private long lastStampedTimestamp;

    /** Hybrid time and shard time at the first entry of {@link #DEADLINE_RULES_VERSION}. The former is 0 before it. */
    private long upgradeTimestamp;

    private long upgradeShardNanos;

    /** Elapsed time minus shard time. */
    private long gapSumNanos;

    /** The lower bound of reference time minus shard time at the last stamped entry, or 0 before the first. */
    private long referenceOffsetNanos;

    /** Like {@link #gapSumNanos}, from the lower bound of each gap. */
    private long minGapSumNanos;

    /** Like {@link #referenceOffsetNanos}, from the upper bound. */
    private long latestOffsetNanos;

    private long shardTimeNanos;
    private long lastTimestamp;

    /** Valid during one entry, so not part of the state. */
    private long wallNanos;

    /** Likewise valid during one entry. */
    private long latestTimeNanos;

    public ShardClock(StateStore store) {
        store.addScalar("shardClock.shardTimeNanos", () -> shardTimeNanos, value -> shardTimeNanos = value);
        store.addScalar("shardClock.lastTimestamp", () -> lastTimestamp, value -> lastTimestamp = value);
        store.addScalar("shardClock.setbackStartNanos", () -> setbackStartNanos, value -> setbackStartNanos = value);
        store.addScalar(
                "shardClock.setbackEndTimestamp", () -> setbackEndTimestamp, value -> setbackEndTimestamp = value);
        store.addScalar(
                "shardClock.lastStampedTimestamp", () -> lastStampedTimestamp, value -> lastStampedTimestamp = value);
        store.addScalar("shardClock.upgradeTimestamp", () -> upgradeTimestamp, value -> upgradeTimestamp = value);
        store.addScalar("shardClock.upgradeShardNanos", () -> upgradeShardNanos, value -> upgradeShardNanos = value);
        store.addScalar("shardClock.gapSumNanos", () -> gapSumNanos, value -> gapSumNanos = value);
        store.addScalar(
                "shardClock.referenceOffsetNanos", () -> referenceOffsetNanos, value -> referenceOffsetNanos = value);
        store.addScalar("shardClock.minGapSumNanos", () -> minGapSumNanos, value -> minGapSumNanos = value);
        store.addScalar("shardClock.latestOffsetNanos", () -> latestOffsetNanos, value -> latestOffsetNanos = value);
    }

    public void beginEntry(long entryWallNanos, long entryShardTimeNanos) {
        wallNanos = entryWallNanos;
        shardTimeNanos = Math.max(shardTimeNanos, entryShardTimeNanos);
    }

    /**
     * Takes the bounds of reference time from the current entry, and adds the gap before a leadership's first stamped
     * entry.
     */
    public void recordReferenceTime(long earliestNanos, long latestNanos, boolean newLeadership) {
        latestTimeNanos = latestNanos;
        if (upgradeTimestamp == 0) {
            upgradeTimestamp = Math.max(lastTimestamp + 1, wallNanos);
            upgradeShardNanos = shardTimeNanos;
        }
        long timestampBeforeStep = lastStampedTimestamp != 0 ? lastStampedTimestamp : lastTimestamp;
        if (wallNanos == HybridTimestamp.UNSTAMPED) {
            lastStampedTimestamp = timestampBeforeStep;
            return;
        }
        lastStampedTimestamp = 0;
        long setbackNanos = shardTimeNanos + referenceOffsetNanos - earliestNanos;
        if (referenceOffsetNanos != 0 && setbackNanos > MIN_SETBACK_NANOS) {
            // The time without a leader is unknown, and hides that much of the step.
            recordSetback(newLeadership ? 0 : timestampBeforeStep - setbackNanos - MIN_SETBACK_NANOS);
        }
        if (newLeadership && referenceOffsetNanos != 0) {
            long gapNanos = latestNanos - shardTimeNanos - referenceOffsetNanos;
            gapSumNanos += gapNanos >= 0 ? gapNanos : UNKNOWN_GAP_NANOS;
        }
        referenceOffsetNanos = earliestNanos - shardTimeNanos;
    }

    /** Like {@link #recordReferenceTime}, for {@link #getMinElapsedNanos}. */
    public void recordMinGap(long earliestNanos, long latestNanos, boolean newLeadership) {
        if (wallNanos == HybridTimestamp.UNSTAMPED) {
            return;
        }
        if (newLeadership && latestOffsetNanos != 0) {
            minGapSumNanos += Math.max(0, earliestNanos - shardTimeNanos - latestOffsetNanos);
        }
        latestOffsetNanos = latestNanos - shardTimeNanos;
    }

    /**
     * Returns shard time plus the time for which the shard certainly had no leader. It never runs ahead of real time.
     * Before {@link #MIN_GAP_RULES_VERSION} it is shard time.
     */
    public long getMinElapsedNanos() {
        return shardTimeNanos + minGapSumNanos;
    }

    /** Steps whose ranges overlap count as one. */
    private void recordSetback(long startNanos) {
        setbackStartNanos = startNanos <= setbackEndTimestamp ? Math.min(setbackStartNanos, startNanos) : startNanos;
        setbackEndTimestamp = lastTimestamp + MIN_SETBACK_NANOS;
    }

    /**
     * Returns the highest timestamp that this shard may have issued by {@code timeNanos}. It is higher if clocks were
     * set back across that time.
     */
    public long findMaxTimestampAt(long timeNanos) {
        return timeNanos >= setbackStartNanos ? Math.max(timeNanos, setbackEndTimestamp) : timeNanos;
    }

    /**
     * Returns an upper bound of the entry's time, even if it is unstamped, or {@code UNSTAMPED} if its leader had no
     * reference time.
     */
    public long getLatestTimeNanos() {
        return latestTimeNanos;
    }

    public long getUpgradeTimestamp() {
        return upgradeTimestamp;
    }

    public long getUpgradeShardNanos() {
        return upgradeShardNanos;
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
