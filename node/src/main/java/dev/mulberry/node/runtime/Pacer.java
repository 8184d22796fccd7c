package dev.mulberry.node.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Spaces a loop's batches. A batch costs system calls, packets and wake-ups whatever its size, so unpaced loops fill every core
 * at any load. The first batch after a pause is not delayed. The interval follows the time that a batch takes to be answered,
 * so that a slow or congested network gets fewer packets. See journal/decisions/pacing.md.
 */
public final class Pacer {
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long MAX_SCALED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
    private static final int SMOOTHING = 32;
    private static final int BASE_PEER_COUNT = 2;

    private final IntSupplier siteNodeCount;
    private final long baseIntervalNanos;
    private final int batchesPerRoundTrip;
    private long intervalNanos;
    private long extraIntervalNanos;
    private long nextBatchNanos;
    private long minRoundTripNanos = Long.MAX_VALUE;

    /** A batch goes to every peer in the site, so with over two peers the interval grows in proportion. */
    public Pacer(long baseIntervalNanos, int batchesPerRoundTrip, IntSupplier siteNodeCount) {
        this.baseIntervalNanos = baseIntervalNanos;
        this.batchesPerRoundTrip = batchesPerRoundTrip;
        this.siteNodeCount = siteNodeCount;
    }

    /** Returns the earliest time of the next batch. */
    public long getNextBatchNanos() {
        return nextBatchNanos;
    }

    public void recordBatch(long nowNanos) {
        if (minRoundTripNanos != Long.MAX_VALUE) {
            long targetNanos = Math.min(minRoundTripNanos / batchesPerRoundTrip, MAX_INTERVAL_NANOS);
            intervalNanos += (targetNanos - intervalNanos) / SMOOTHING;
            minRoundTripNanos = Long.MAX_VALUE;
        }
        int peerCount = Math.max(BASE_PEER_COUNT, siteNodeCount.getAsInt() - 1);
        long scaledNanos = Math.max(baseIntervalNanos, intervalNanos) * peerCount / BASE_PEER_COUNT;
        extraIntervalNanos = Math.min(scaledNanos, MAX_SCALED_INTERVAL_NANOS) - baseIntervalNanos;
        nextBatchNanos = nowNanos + baseIntervalNanos + extraIntervalNanos;
    }

    /** Returns the excess of the current interval over {@code baseIntervalNanos}: 0 for three nodes on a fast network. */
    public long getExtraIntervalNanos() {
        return extraIntervalNanos;
    }

    /**
     * Returns the network's counterpart of {@link LoopContext#getLoadPressure}. It rises from 0 to 1 as the round trip takes the
     * interval from two to four times {@code baseIntervalNanos}.
     */
    public double getNetworkPressure() {
        return Math.clamp(((double) intervalNanos / (double) baseIntervalNanos - 2) / 2, 0, 1);
    }

    /** Only the least round trip between two batches counts, so that one stalled shard does not slow the others. */
    public void recordRoundTrip(long durationNanos) {
        minRoundTripNanos = Math.min(minRoundTripNanos, durationNanos);
    }
}
