package dev.mulberry.node.shipping;

import java.util.concurrent.TimeUnit;

/**
 * Limits the import of one origin log to a multiple of the speed at which it was written, so that a backlog leaves room
 * for local orders. The events' own timestamps set the pace. Every shard therefore gets a part of the node's capacity in
 * proportion to its load, and all finish together, without any coordination between shards, loops or nodes.
 */
final class ImportPacer {
    /** A backlog drains in a seventh of the time that it took to build up: 86 s for ten minutes. */
    private static final int SPEED_FACTOR = 8;

    /** A sparse log is imported at 4,000 events a second or more. */
    private static final long MAX_EVENT_COST_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** The wait once the credit is spent, so that a command carries more than a few events. */
    private static final long PAUSE_NANOS = MAX_CREDIT_NANOS / 2;

    private long spentUntilNanos;
    private long resumeNanos;
    private long lastTimestamp;

    /** Returns whether the next event, which has {@code timestamp}, may be imported now, and if so charges for it. */
    boolean tryAcquire(long timestamp, long nowNanos) {
        if (nowNanos < resumeNanos) {
            return false;
        }
        if (spentUntilNanos > nowNanos) {
            resumeNanos = nowNanos + PAUSE_NANOS;
            return false;
        }
        long costNanos = Math.clamp((timestamp - lastTimestamp) / SPEED_FACTOR, 0, MAX_EVENT_COST_NANOS);
        spentUntilNanos = Math.max(spentUntilNanos, nowNanos - MAX_CREDIT_NANOS) + costNanos;
        lastTimestamp = timestamp;
        return true;
    }

    /** Returns when to try again after a refusal. */
    long getResumeNanos() {
        return resumeNanos;
    }
}
