package dev.mulberry.node.replica;

import java.util.concurrent.TimeUnit;

/**
 * The retransmission timeout of one download. Each repeated request adds a page to the link's queue, so a fixed timeout below a page's
 * transmission time would grow that queue without bound. This one doubles while nothing arrives, and is at least twice the last page's delay.
 */
final class TransferTimeout {
    private static final int MAX_BACKOFF_FACTOR = 4;

    /** A page of 128 KiB takes this long at 260 kbit/s. */
    private static final long MAX_ADAPTIVE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

    private boolean isWaiting;
    private long waitStartNanos;
    private long lastPageDelayNanos;

    /** Starts or continues a wait, and returns the time at which the request may be repeated. */
    long startTimer(long minTimeoutNanos, long nowNanos) {
        if (!isWaiting) {
            isWaiting = true;
            waitStartNanos = nowNanos;
        }
        long backoffNanos =
                Math.clamp(nowNanos - waitStartNanos, minTimeoutNanos, MAX_BACKOFF_FACTOR * minTimeoutNanos);
        return nowNanos + Math.max(backoffNanos, Math.min(2 * lastPageDelayNanos, MAX_ADAPTIVE_TIMEOUT_NANOS));
    }

    /** Ends the wait with a page, which may be a duplicate. */
    void recordPage(long nowNanos) {
        if (isWaiting) {
            lastPageDelayNanos = nowNanos - waitStartNanos;
        }
        isWaiting = false;
    }

    /** Ends the wait without a page, which measures nothing. */
    void stopTimer() {
        isWaiting = false;
    }
}
