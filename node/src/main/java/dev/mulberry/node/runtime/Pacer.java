package dev.mulberry.node.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Spaces a loop's batches, each of which costs system calls, packets and wake-ups whatever its size. The first batch
 * after a pause is not delayed. The interval is a fraction of the time that a batch takes to be answered, so it adds
 * little to the latency, and batches grow by themselves on a slow host or network. See
 * journal/decisions/loop-scheduling.md.
 */
public final class Pacer {
    private static final long MIN_INTERVAL_NANOS = 50_000;
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long MAX_SCALED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** The network counts as congested from this round trip, and fully so from twice that. */
    private static final long SLOW_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final int SMOOTHING = 32;
    private static final int BASE_PEER_COUNT = 2;

    private final IntSupplier siteNodeCount;
    private final int batchesPerRoundTrip;
    private long roundTripNanos;
    private long intervalNanos;
    private long nextBatchNanos;
    private long minRoundTripNanos = Long.MAX_VALUE;

    public Pacer(int batchesPerRoundTrip, IntSupplier siteNodeCount) {
        this.batchesPerRoundTrip = batchesPerRoundTrip;
        this.siteNodeCount = siteNodeCount;
    }

    /** Returns the earliest time of the next batch. */
    public long getNextBatchNanos() {
        return nextBatchNanos;
    }

    /** A batch goes to every peer in the site, so on a congested network the interval also grows with their number. */
    public void recordBatch(long nowNanos) {
        if (minRoundTripNanos != Long.MAX_VALUE) {
            long sampleNanos = Math.min(minRoundTripNanos, MAX_INTERVAL_NANOS * batchesPerRoundTrip);
            roundTripNanos += (sampleNanos - roundTripNanos) / SMOOTHING;
            minRoundTripNanos = Long.MAX_VALUE;
        }
        int extraPeerCount = Math.max(0, siteNodeCount.getAsInt() - 1 - BASE_PEER_COUNT);
        double scale = 1 + getNetworkPressure() * extraPeerCount / BASE_PEER_COUNT;
        intervalNanos = Math.clamp(
                (long) (scale * (double) roundTripNanos) / batchesPerRoundTrip,
                MIN_INTERVAL_NANOS,
                MAX_SCALED_INTERVAL_NANOS);
        nextBatchNanos = nowNanos + intervalNanos;
    }

    /** Returns the interval for messages that are not delayed at all on a fast network. */
    public long getCongestionIntervalNanos() {
        return (long) (getNetworkPressure() * (double) intervalNanos);
    }

    /** Returns the network's counterpart of {@link LoopContext#getLoadPressure}, from 0 to 1. */
    public double getNetworkPressure() {
        return Math.clamp((double) roundTripNanos / SLOW_ROUND_TRIP_NANOS - 1, 0, 1);
    }

    /** Only the least round trip between two batches counts, so that one stalled shard does not slow the others. */
    public void recordRoundTrip(long durationNanos) {
        minRoundTripNanos = Math.min(minRoundTripNanos, durationNanos);
    }
}
