package dev.mulberry.client.session;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * How long a node may be silent before the session leaves it. A failover costs the site a report replay and later a
 * handshake, so under overload failovers would feed the slowness that causes them. The timeout therefore grows with every
 * slow heartbeat and every failover, and returns to the configured value after a period without either.
 */
final class FailoverTimeout {
    private static final int ROUND_TRIP_FACTOR = 8;
    private static final int FAILOVER_FACTOR = 4;
    private static final int MAX_FACTOR = 25;
    private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final long configuredNanos;
    private long raisedNanos;
    private long raisedUntilNanos = Long.MIN_VALUE;

    FailoverTimeout(Duration configured) {
        this.configuredNanos = configured.toNanos();
    }

    long getNanos(long nowNanos) {
        return nowNanos < raisedUntilNanos ? raisedNanos : configuredNanos;
    }

    void recordRoundTrip(long roundTripNanos, long nowNanos) {
        raiseTimeout(ROUND_TRIP_FACTOR * roundTripNanos, nowNanos);
    }

    void recordFailover(long nowNanos) {
        raiseTimeout(FAILOVER_FACTOR * getNanos(nowNanos), nowNanos);
    }

    private void raiseTimeout(long timeoutNanos, long nowNanos) {
        if (timeoutNanos > getNanos(nowNanos)) {
            raisedNanos = Math.min(timeoutNanos, MAX_FACTOR * configuredNanos);
            raisedUntilNanos = nowNanos + HOLD_NANOS;
        }
    }
}
