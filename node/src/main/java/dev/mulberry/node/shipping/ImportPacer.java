package dev.mulberry.node.shipping;

import dev.mulberry.node.runtime.Loop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Limits the import of one origin log to a multiple of the speed at which it was written, as the events' own timestamps
 * show it. Every shard therefore gets a part of the node's capacity in proportion to its load, and all finish together.
 *
 * <p>Up to {@link CatchUpSpeed#MIN_SPEED}, a backlog is about the load that the site bears on any day, and is never
 * held back. Each event beyond that is background work.
 */
final class ImportPacer {
    /** Longer gaps between events count as this one, so that a sparse log is not imported needlessly slowly. */
    static final long MAX_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** The wait once the credit is spent, so that a command carries more than a few events. */
    private static final long PAUSE_NANOS = MAX_CREDIT_NANOS / 2;

    /**
     * Like {@link #MAX_GAP_NANOS} at the minimum speed. It exceeds the gaps between the large entries of a saturated
     * origin.
     */
    private static final long MAX_GUARANTEED_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final LongPredicate backgroundShare;
    private long guaranteeSpentUntilNanos;
    private long spentUntilNanos;
    private long resumeNanos;

    /** When an event that the background share has refused is tried again, unless a grant comes first. */
    private long retryNanos;

    private long lastTimestamp;
    private float speed = CatchUpSpeed.MAX_SPEED;
    private long limitIndex = Long.MAX_VALUE;
    private long limitTimestamp;

    /** @param backgroundShare takes the time, and returns whether it has paid for one event */
    ImportPacer(LongPredicate backgroundShare) {
        this.backgroundShare = backgroundShare;
    }

    /** Sets the speed for a site that need not wait for another. */
    void setSpeed(float newSpeed) {
        speed = newSpeed;
        limitIndex = Long.MAX_VALUE;
    }

    /**
     * Sets the speed, and a limit where a site that has {@code otherCopy} will be after {@code leadNanos} at that
     * speed.
     */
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
     * Drops the credit of a time with nothing to import. Credit since {@code dueNanos}, when this round should have
     * run, is kept: a saturated loop polls so rarely that the import would otherwise fall behind for good.
     */
    void limitCredit(long dueNanos) {
        spentUntilNanos = Math.max(spentUntilNanos, dueNanos - MAX_CREDIT_NANOS);
        guaranteeSpentUntilNanos = Math.max(guaranteeSpentUntilNanos, dueNanos - MAX_CREDIT_NANOS);
    }

    /**
     * Returns whether the next event, which has {@code timestamp}, may be imported now, and if so charges for it. A log
     * that is not catching up keeps the full speed, because confirmations wait for it.
     */
    boolean tryAcquire(long timestamp, boolean isCatchingUp, long nowNanos) {
        if (nowNanos < resumeNanos) {
            return false;
        }
        if (spentUntilNanos > nowNanos) {
            resumeNanos = nowNanos + PAUSE_NANOS;
            return false;
        }
        if (isCatchingUp && Float.isFinite(speed) && !tryAcquireBacklogEvent(timestamp, nowNanos)) {
            retryNanos = nowNanos + PAUSE_NANOS;
            return false;
        }
        float currentSpeed = isCatchingUp ? speed : Math.max(speed, CatchUpSpeed.MAX_SPEED);
        long costNanos = (long) ((double) Math.clamp(timestamp - lastTimestamp, 0, MAX_GAP_NANOS) / currentSpeed);
        spentUntilNanos += costNanos;
        lastTimestamp = timestamp;
        return true;
    }

    /** Returns when the pause after a refusal ends, if there is one. */
    long getDeadlineNanos(long nowNanos) {
        long deadlineNanos = Math.max(resumeNanos, retryNanos);
        return deadlineNanos > nowNanos ? deadlineNanos : Loop.NO_DEADLINE;
    }

    private boolean tryAcquireBacklogEvent(long timestamp, long nowNanos) {
        if (guaranteeSpentUntilNanos > nowNanos) {
            return backgroundShare.test(nowNanos);
        }
        long gapNanos = Math.clamp(timestamp - lastTimestamp, 0, MAX_GUARANTEED_GAP_NANOS);
        guaranteeSpentUntilNanos += (long) ((double) gapNanos / CatchUpSpeed.MIN_SPEED);
        return true;
    }
}
