package dev.mulberry.fix.recovery;

import java.time.Duration;

/**
 * Times cancel-on-disconnect across the connections of one session that never get a message through. The venue's own
 * timer restarts at each Logon, so it misses a client that keeps logging on and failing.
 */
public final class DisconnectTimer {
    /**
     * The venue's timer starts once the gateway has closed the venue session, which can follow the connection's end.
     */
    private static final Duration VENUE_TIMER_MARGIN = Duration.ofSeconds(2);

    private enum State {
        WORKING,
        /** A connection has ended or begun, and none has failed yet. */
        INTERRUPTED,
        /** A connection has ended without having worked. */
        FAILING,
        /** Cancel-on-disconnect has run for this interruption. */
        EXPIRED
    }

    private final long delayNanos;
    private State state = State.WORKING;
    private long interruptionNanos;
    private long logonNanos;
    private long disconnectNanos;

    /** {@code delay} is zero for never. */
    public DisconnectTimer(Duration delay) {
        delayNanos = delay.toNanos();
    }

    /**
     * Returns whether the caller must cancel all that the account has.
     *
     * @param venueLogonNanos when the connection began its logon at the venue, which stopped the venue's timer
     */
    public boolean recordLogon(long venueLogonNanos, long nowNanos) {
        logonNanos = nowNanos;
        recordVenueLogon(venueLogonNanos);
        if (state == State.WORKING) {
            beginInterruption(nowNanos);
        }
        return state == State.FAILING && tryExpire(nowNanos);
    }

    /** Records a connection that has restarted the venue's timer, but has ended without {@link #recordLogon}. */
    public void recordAbortedLogon(long venueLogonNanos, long nowNanos) {
        recordVenueLogon(venueLogonNanos);
        disconnectNanos = nowNanos;
    }

    /** Records that the connection has processed a message that follows its Logon. */
    public void recordProgress() {
        state = State.WORKING;
    }

    /**
     * Call regularly during a connection. Returns whether the caller must cancel all that the account has.
     *
     * @param gapOpen whether a sequence gap holds back the client's messages
     */
    public boolean pollExpiry(long nowNanos, boolean gapOpen) {
        if (!gapOpen && nowNanos - logonNanos >= delayNanos) {
            state = State.WORKING;
        }
        return gapOpen && (state == State.INTERRUPTED || state == State.FAILING) && tryExpire(nowNanos);
    }

    public void recordDisconnect(long nowNanos) {
        disconnectNanos = nowNanos;
        if (state == State.WORKING) {
            beginInterruption(nowNanos);
        } else if (state == State.INTERRUPTED) {
            state = State.FAILING;
        }
    }

    private void recordVenueLogon(long venueLogonNanos) {
        if (state != State.WORKING && venueLogonNanos - disconnectNanos > delayNanos + VENUE_TIMER_MARGIN.toNanos()) {
            state = State.EXPIRED;
        }
    }

    private void beginInterruption(long nowNanos) {
        state = State.INTERRUPTED;
        interruptionNanos = nowNanos;
    }

    private boolean tryExpire(long nowNanos) {
        if (delayNanos == 0 || nowNanos - interruptionNanos < delayNanos) {
            return false;
        }
        state = State.EXPIRED;
        return true;
    }
}
