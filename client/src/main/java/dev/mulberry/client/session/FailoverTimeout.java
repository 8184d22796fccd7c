package dev.mulberry.client.session;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * How long a node may be silent before the session leaves it. Half of that time starts the probes, which add packets,
 * and a failover costs the site a report replay and a handshake. On a slow network both would feed the slowness that
 * causes them.
 *
 * <p>The timeout is therefore the largest of the configured value, a multiple of the recent heartbeat round trips, and
 * a back-off after repeated failovers. The default outlasts one TCP retransmission, which takes 200 ms. One
 * retransmitted heartbeat or one failover does not raise it, so that a session on a lossy network still leaves a hung
 * node promptly. See journal/decisions/client-failover.md.
 */
final class FailoverTimeout {
    private static final int ROUND_TRIP_FACTOR = 8;
    private static final int HOLD_FACTOR = 4;
    private static final long MAX_RAISED_NANOS = TimeUnit.SECONDS.toNanos(2);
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
        long raisedNanos = Math.max(getBackoffTimeoutNanos(nowNanos), getRoundTripTimeoutNanos(nowNanos));
        return Math.max(configuredNanos, Math.min(raisedNanos, MAX_RAISED_NANOS));
    }

    /** Returns by how much the timeout exceeds its configured value. */
    long getIncreaseNanos(long nowNanos) {
        return getNanos(nowNanos) - configuredNanos;
    }

    void recordRoundTrip(long roundTripNanos, long nowNanos) {
        // A sample within the configured timeout may include a retransmission, and needs a second one to confirm it.
        long confirmedNanos =
                roundTripNanos > configuredNanos ? roundTripNanos : Math.min(roundTripNanos, previousRoundTripNanos);
        long timeoutNanos = Math.min(ROUND_TRIP_FACTOR * confirmedNanos, MAX_RAISED_NANOS);
        previousRoundTripNanos = roundTripNanos;
        if (timeoutNanos >= getRoundTripTimeoutNanos(nowNanos)) {
            peakTimeoutNanos = timeoutNanos;
            peakTimeNanos = nowNanos;
        }
    }

    /** A failover that recurs raises the timeout: first by a third, then by doubling, each time for a longer period. */
    void recordFailover(long nowNanos) {
        boolean recurring = nowNanos - lastFailoverNanos < HOLD_FACTOR * backoffHoldNanos;
        backoffTimeoutNanos = recurring ? Math.max(configuredNanos * 4 / 3, 2 * getBackoffTimeoutNanos(nowNanos)) : 0;
        backoffHoldNanos = recurring ? Math.min(HOLD_FACTOR * backoffHoldNanos, MAX_HOLD_NANOS) : MIN_HOLD_NANOS;
        lastFailoverNanos = nowNanos;
    }

    private long getBackoffTimeoutNanos(long nowNanos) {
        return nowNanos - lastFailoverNanos < backoffHoldNanos ? backoffTimeoutNanos : 0;
    }

    /**
     * The peak halves at the end of each hold period, so that the timeout never drops far below what the network needs.
     */
    private long getRoundTripTimeoutNanos(long nowNanos) {
        return peakTimeoutNanos >> Math.min((nowNanos - peakTimeNanos) / MIN_HOLD_NANOS, Long.SIZE - 1);
    }
}
