package dev.mulberry.client.session;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * How long a node may be silent before the session leaves it. Half of that time starts the probes, which add packets, and a
 * failover costs the site a report replay and a handshake. On a slow network both would feed the slowness that causes them.
 *
 * <p>The timeout is therefore the largest of the configured value, a multiple of the recent heartbeat round trips, and a
 * back-off after failovers. One lost segment or one failover raises it only far enough to cover a TCP retransmission, so
 * that a session on a lossy network still leaves a hung node promptly. See journal/client-failover.md.
 */
final class FailoverTimeout {
    /** The least time after which Linux retransmits a segment whose loss no later segment reveals. */
    static final long RETRANSMISSION_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int ROUND_TRIP_FACTOR = 8;
    private static final int BACKOFF_FACTOR = 4;
    private static final int MAX_FACTOR = 25;
    private static final long MIN_HOLD_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long MAX_HOLD_NANOS = TimeUnit.MINUTES.toNanos(10);

    private final long configuredNanos;
    private long previousRoundTripNanos;
    private long peakTimeoutNanos;
    private long peakTimeNanos;
    private long backoffTimeoutNanos;
    private long backoffHoldNanos;
    private long lastFailoverNanos;

    FailoverTimeout(Duration configured, long nowNanos) {
        configuredNanos = configured.toNanos();
        peakTimeNanos = nowNanos;
        lastFailoverNanos = nowNanos;
    }

    long getNanos(long nowNanos) {
        long backoffNanos = nowNanos - lastFailoverNanos < backoffHoldNanos ? backoffTimeoutNanos : 0;
        long raisedNanos = Math.max(backoffNanos, getRoundTripTimeoutNanos(nowNanos));
        return Math.max(configuredNanos, Math.min(raisedNanos, MAX_FACTOR * configuredNanos));
    }

    void recordRoundTrip(long roundTripNanos, long nowNanos) {
        long lossTimeoutNanos = RETRANSMISSION_NANOS + configuredNanos * 3 / 2;
        long timeoutNanos = Math.min(ROUND_TRIP_FACTOR * roundTripNanos, MAX_FACTOR * configuredNanos);
        if (roundTripNanos < lossTimeoutNanos) {
            // A sample that may include a retransmission counts in full only if the previous one was as slow.
            timeoutNanos =
                    Math.min(timeoutNanos, Math.max(lossTimeoutNanos, ROUND_TRIP_FACTOR * previousRoundTripNanos));
        }
        previousRoundTripNanos = roundTripNanos;
        if (timeoutNanos >= getRoundTripTimeoutNanos(nowNanos)) {
            peakTimeoutNanos = timeoutNanos;
            peakTimeNanos = nowNanos;
        }
    }

    /** A failover that recurs soon after the previous back-off has ended makes the next back-off last longer. */
    void recordFailover(long nowNanos) {
        boolean recurring = nowNanos - lastFailoverNanos < BACKOFF_FACTOR * backoffHoldNanos;
        backoffTimeoutNanos = BACKOFF_FACTOR * getNanos(nowNanos);
        backoffHoldNanos = recurring ? Math.min(BACKOFF_FACTOR * backoffHoldNanos, MAX_HOLD_NANOS) : MIN_HOLD_NANOS;
        lastFailoverNanos = nowNanos;
    }

    /** The peak halves at the end of each hold period, so that the timeout never drops far below what the network needs. */
    private long getRoundTripTimeoutNanos(long nowNanos) {
        return peakTimeoutNanos >> Math.min((nowNanos - peakTimeNanos) / MIN_HOLD_NANOS, Long.SIZE - 1);
    }
}
