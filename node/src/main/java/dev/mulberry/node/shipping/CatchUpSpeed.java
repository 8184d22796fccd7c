package dev.mulberry.node.shipping;

/**
 * Estimates how fast the background share lets a shard import a backlog, as a multiple of the speed at which it was
 * written. Two sites that import one backlog must stay in step, so each tells the other this speed, and both use the
 * lower.
 */
final class CatchUpSpeed {
    /** A backlog drains in a seventh of the time that it took to build up: 86 s for ten minutes. */
    static final float MAX_SPEED = 8;

    /** A backlog drains even at a site that is overloaded by its own orders. */
    static final float MIN_SPEED = 1.1f;

    private static final float SPEED_INCREMENT = 0.25f;
    private static final float SPEED_DECREASE_FACTOR = 0.85f;
    private static final long NOT_WAITING = Long.MAX_VALUE;

    private float speed = MAX_SPEED;
    private long intervalStartNanos;
    private long waitStartNanos = NOT_WAITING;
    private long waitedNanos;

    float getSpeed() {
        return speed;
    }

    /**
     * Records that an import waits for credit or for earlier imports, until {@link #endWait} or the end of the
     * interval.
     */
    void beginWait(long nowNanos) {
        waitStartNanos = Math.min(waitStartNanos, nowNanos);
    }

    void endWait(long nowNanos) {
        waitedNanos += nowNanos - Math.min(waitStartNanos, nowNanos);
        waitStartNanos = NOT_WAITING;
    }

    /** Lowers the speed if imports have waited for most of the time since the last call, and otherwise raises it. */
    void adjustSpeed(long nowNanos) {
        endWait(nowNanos);
        boolean isLimited = 2 * waitedNanos > nowNanos - intervalStartNanos;
        speed = Math.clamp(isLimited ? speed * SPEED_DECREASE_FACTOR : speed + SPEED_INCREMENT, MIN_SPEED, MAX_SPEED);
        intervalStartNanos = nowNanos;
        waitedNanos = 0;
    }
}
