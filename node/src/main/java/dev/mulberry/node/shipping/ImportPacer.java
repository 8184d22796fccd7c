package dev.mulberry.node.shipping;

import dev.mulberry.node.runtime.Loop;
import java.util.concurrent.TimeUnit;

/**
 * Limits the import of one origin log to a multiple of the speed at which it was written, so that a backlog leaves room
 * for local orders. The events' own timestamps set the pace. Every shard therefore gets a part of the node's capacity in
 * proportion to its load, and all finish together, without any coordination between shards, loops or nodes.
 */
final class ImportPacer {
    /** Longer gaps between events count as this one, so that a sparse log is not imported needlessly slowly. */
    static final long MAX_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** The wait once the credit is spent, so that a command carries more than a few events. */
    private static final long PAUSE_NANOS = MAX_CREDIT_NANOS / 2;

    private long spentUntilNanos;
    private long resumeNanos;
    private long lastTimestamp;
    private float speed = CatchUpController.MAX_SPEED;
    private long limitIndex = Long.MAX_VALUE;
    private long limitTimestamp;

    /** Sets the speed for a site that need not wait for another. */
    void setSpeed(float newSpeed) {
        speed = newSpeed;
        limitIndex = Long.MAX_VALUE;
    }

    /** Sets the speed, and a limit where a site that has {@code otherCopy} will be after {@code leadNanos} at that speed. */
    void followSite(float newSpeed, LogProgress otherCopy, long leadNanos) {
        speed = newSpeed;
        long logNanos = (long) ((double) leadNanos * speed);
        limitIndex = otherCopy.committedIndex() + logNanos / MAX_GAP_NANOS;
        limitTimestamp = otherCopy.committedTimestamp() + logNanos;
    }

    boolean isBeyondLimit(long index, long timestamp) {
        return index > limitIndex && timestamp > limitTimestamp;
    }

    /**
     * Drops the credit of a time with nothing to import. Credit since {@code dueNanos}, when this round should have run, is
     * kept: a saturated loop polls so rarely that the import would otherwise fall behind for good.
     */
    void limitCredit(long dueNanos) {
        spentUntilNanos = Math.max(spentUntilNanos, dueNanos - MAX_CREDIT_NANOS);
    }

    /** Returns whether the next event, which has {@code timestamp}, may be imported now, and if so charges for it. A log that is not catching up keeps the full speed, because confirmations wait for it. */
    boolean tryAcquire(long timestamp, boolean isCatchingUp, long nowNanos) {
        if (nowNanos < resumeNanos) {
            return false;
        }
        if (spentUntilNanos > nowNanos) {
            resumeNanos = nowNanos + PAUSE_NANOS;
            return false;
        }
        float currentSpeed = isCatchingUp ? speed : Math.max(speed, CatchUpController.MAX_SPEED);
        long costNanos = (long) ((double) Math.clamp(timestamp - lastTimestamp, 0, MAX_GAP_NANOS) / currentSpeed);
        spentUntilNanos += costNanos;
        lastTimestamp = timestamp;
        return true;
    }

    /** Returns when the pause after a refusal ends, if there is one. */
    long getDeadlineNanos(long nowNanos) {
        return resumeNanos > nowNanos ? resumeNanos : Loop.NO_DEADLINE;
    }
}
