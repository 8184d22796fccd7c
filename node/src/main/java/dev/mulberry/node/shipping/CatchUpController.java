package dev.mulberry.node.shipping;

import java.util.concurrent.TimeUnit;

/**
 * Chooses how fast a shard imports a backlog, as a multiple of the speed at which it was written.
 *
 * <p>Local orders come first, so a backlog gets only the time that the node's busiest thread leaves. A saturated follower, disk
 * or network shows instead as a longer time from proposal to application. The speed falls multiplicatively while that thread is
 * too busy or that latency is well above its normal level, and otherwise rises in proportion to the idle time.
 */
final class CatchUpController {
    /** A backlog drains in a seventh of the time that it took to build up: 86 s for ten minutes. */
    static final float MAX_SPEED = 8;

    /** A backlog drains even at a site that is overloaded by its own orders. */
    static final float MIN_SPEED = 1.1f;

    private static final double MAX_BUSY_SHARE = 0.8;

    /** A catch-up starts at the speed that would reach this share if all of the thread's work grew with the speed. */
    private static final double INITIAL_BUSY_SHARE = 0.5;

    private static final float SPEED_INCREMENT = 0.25f;
    private static final float SPEED_DECREASE_FACTOR = 0.85f;
    private static final int LATENCY_LIMIT_FACTOR = 2;
    private static final long LATENCY_MARGIN_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final int BASELINE_SMOOTHING = 32;
    private static final long NO_PROBE = -1;

    private float speed = MAX_SPEED;
    private long baselineNanos;
    private long probeEndBytes = NO_PROBE;
    private long probeStartNanos;
    private long latencySumNanos;
    private int sampleCount;

    float getSpeed() {
        return speed;
    }

    /** Times one proposal after another, from the shard's byte counts. */
    void sampleLatency(long proposedBytes, long unappliedBytes, long nowNanos) {
        if (probeEndBytes != NO_PROBE && proposedBytes - unappliedBytes >= probeEndBytes) {
            latencySumNanos += nowNanos - probeStartNanos;
            sampleCount++;
            probeEndBytes = NO_PROBE;
        }
        if (probeEndBytes == NO_PROBE && unappliedBytes > 0) {
            probeEndBytes = proposedBytes;
            probeStartNanos = nowNanos;
        }
    }

    /** Adjusts the speed to the latency since the last call. Called once per heartbeat interval. */
    void adjustSpeed(boolean hasBacklog, boolean areAllSitesReachable, double busyShare, long nowNanos) {
        long pendingNanos = probeEndBytes == NO_PROBE ? 0 : nowNanos - probeStartNanos;
        long latencyNanos = sampleCount == 0 ? pendingNanos : latencySumNanos / sampleCount;
        if (sampleCount > 0 && baselineNanos == 0) {
            baselineNanos = latencyNanos;
        } else if (sampleCount > 0 && !hasBacklog && (areAllSitesReachable || latencyNanos > baselineNanos)) {
            // A cut-off site imports nothing, so its latency is lower than it can be after the heal.
            baselineNanos += (latencyNanos - baselineNanos) / BASELINE_SMOOTHING;
        }
        double newSpeed;
        if (!hasBacklog) {
            newSpeed = INITIAL_BUSY_SHARE / busyShare;
        } else if (busyShare > MAX_BUSY_SHARE
                || latencyNanos > LATENCY_LIMIT_FACTOR * baselineNanos + LATENCY_MARGIN_NANOS) {
            newSpeed = speed * SPEED_DECREASE_FACTOR;
        } else {
            newSpeed = speed + SPEED_INCREMENT * (1 - busyShare / MAX_BUSY_SHARE);
        }
        speed = (float) Math.clamp(newSpeed, MIN_SPEED, MAX_SPEED);
        latencySumNanos = 0;
        sampleCount = 0;
    }
}
