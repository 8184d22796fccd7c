package dev.mulberry.node.runtime;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits a rate, such as that of one account's requests on one node, by the generic cell rate algorithm. Thread-safe.
 */
public final class RateLimiter {
    /** When the requests admitted so far would have ended, had they been sent at exactly the limit. */
    private final AtomicLong scheduledNanos = new AtomicLong(Long.MIN_VALUE);

    private final long burstNanos;

    public RateLimiter() {
        this(Duration.ofSeconds(1));
    }

    /** After an idle period, {@code burst} of the rate is admitted at once. */
    public RateLimiter(Duration burst) {
        burstNanos = burst.toNanos();
    }

    public boolean tryAcquirePermit(int maxRequestsPerSecond, long nowNanos) {
        while (true) {
            long previousNanos = scheduledNanos.get();
            long endNanos = Math.max(previousNanos, nowNanos) + TimeUnit.SECONDS.toNanos(1) / maxRequestsPerSecond;
            if (endNanos > nowNanos + burstNanos) {
                return false;
            }
            if (scheduledNanos.compareAndSet(previousNanos, endNanos)) {
                return true;
            }
        }
    }
}
