package dev.mulberry.node.placement;

import dev.mulberry.node.runtime.NodeId;
import java.util.concurrent.TimeUnit;

/** Estimates one group's load from the rate at which its leader applies entries. */
final class LoadEstimator {
    /** Added to every group, so that a quiet site is balanced by count and its noise moves nothing. */
    static final double IDLE_BYTES_PER_SECOND = 100_000;

    /** Long enough to ignore the noise of a steady load. */
    private static final double SMOOTHING_SECONDS = 5;

    /**
     * A sample above this many times the estimate is no noise. It counts at once, so a hot shard gets room early in an
     * open.
     */
    private static final double SURGE_FACTOR = 4;

    private static final double SURGE_SMOOTHING_SECONDS = 0.5;

    /**
     * A shard whose demand moves between the sites every few seconds keeps its room, instead of causing transfers each
     * time.
     */
    private static final double DECAY_SECONDS = 60;

    /** Moving a replica copies its history. An open must not start that at once, nor a pause in trading reverse it. */
    private static final double LONG_TERM_SMOOTHING_SECONDS = 1800;

    /** About the most by which a backlog multiplies the entries that a saturated node applies. */
    private static final double SATURATED_BACKLOG_FACTOR = 2;

    /** The conditions under which a sample was taken. */
    enum Interval {
        NORMAL,
        /** A backlog says nothing about later load, and moving leaders would take the time that it needs. */
        BACKLOG,
        /**
         * A backlog on a saturated leader. It counts once it shows that the estimate is far too low, as after a
         * restart, because a hot shard may never catch up on a shared loop.
         */
        SATURATED_BACKLOG
    }

    /** Whether the current backlog has shown that the estimate before it was far too low. */
    private boolean countsBacklog;

    private int previousLeaderId = NodeId.NONE;
    private long previousAppliedBytes;
    private long previousNanos;
    private double bytesPerSecond;
    private double longTermBytesPerSecond;

    /** Adds a sample and returns the load. Byte counts are comparable only between samples from one node. */
    double estimateLoad(int leaderId, long appliedBytes, long nowNanos, Interval interval) {
        boolean isComparable = leaderId == previousLeaderId && appliedBytes >= previousAppliedBytes;
        double seconds = (double) (nowNanos - previousNanos) / TimeUnit.SECONDS.toNanos(1);
        double sampleBytes = isComparable ? (double) (appliedBytes - previousAppliedBytes) : 0;
        double expectedBytes = (IDLE_BYTES_PER_SECOND + bytesPerSecond) * seconds;
        countsBacklog = switch (interval) {
            case NORMAL -> false;
            case BACKLOG -> countsBacklog;
            case SATURATED_BACKLOG -> countsBacklog || sampleBytes > SATURATED_BACKLOG_FACTOR * expectedBytes;
        };
        if (isComparable && (interval == Interval.NORMAL || countsBacklog)) {
            boolean isSurge = sampleBytes > SURGE_FACTOR * expectedBytes;
            double smoothingSeconds = isSurge
                    ? SURGE_SMOOTHING_SECONDS
                    : sampleBytes > bytesPerSecond * seconds ? SMOOTHING_SECONDS : DECAY_SECONDS;
            bytesPerSecond = (bytesPerSecond * smoothingSeconds + sampleBytes) / (smoothingSeconds + seconds);
            longTermBytesPerSecond +=
                    (bytesPerSecond - longTermBytesPerSecond) * seconds / (LONG_TERM_SMOOTHING_SECONDS + seconds);
        }
        previousLeaderId = leaderId;
        previousAppliedBytes = appliedBytes;
        previousNanos = nowNanos;
        return IDLE_BYTES_PER_SECOND + bytesPerSecond;
    }

    void raiseLongTermLoadToCurrent() {
        longTermBytesPerSecond = Math.max(longTermBytesPerSecond, bytesPerSecond);
    }

    double getLongTermLoad() {
        return IDLE_BYTES_PER_SECOND + longTermBytesPerSecond;
    }
}
