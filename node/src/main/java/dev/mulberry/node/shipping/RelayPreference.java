package dev.mulberry.node.shipping;

import dev.mulberry.engine.ShardEngine;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a site's log is fetched through the third site, because that route is much faster than the direct
 * link. The third site's events depend on that log, so they would otherwise wait for the slow link too.
 */
final class RelayPreference {
    /** With a factor of 1.5, this exceeds what a commit at the third site adds. */
    private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Short, because the default quota wait has no room for a second request over the relay. */
    private static final long MIN_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /**
     * A congested link is fast again as soon as the log has left it, so the hold doubles if the link is slow within
     * this time of a return.
     */
    private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private long holdNanos = MIN_HOLD_NANOS;
    private long holdUntilNanos = Long.MIN_VALUE;
    private long backoffResetNanos = Long.MIN_VALUE;

    /** The direct round trip when the hold was last renewed. */
    private long slowRoundTripNanos;

    private boolean isRelayPreferred;
    private long routeRoundTripNanos;

    /** Called once per heartbeat interval. */
    void compareRoutes(SiteLink direct, SiteLink relay, ShardEngine engine, long nowNanos) {
        long relayRoundTripNanos = relay.getRelayRoundTripNanos(engine, nowNanos);
        SiteProgress relayView = relay.getView(direct.getSite());
        boolean isRelayWorse = relayRoundTripNanos > Math.max(slowRoundTripNanos, direct.getRoundTripNanos());
        // Two sites that requested the log from each other would both get nothing.
        if (relayRoundTripNanos == 0 || isRelayWorse || relayView.log().limitIndex() > 0 || !relayView.reachable()) {
            holdUntilNanos = Long.MIN_VALUE;
            backoffResetNanos = Long.MIN_VALUE;
        } else if (direct.getRoundTripNanos() > relayRoundTripNanos * 3 / 2 + MARGIN_NANOS) {
            if (!isRelayPreferred) {
                holdNanos = nowNanos < backoffResetNanos ? Math.min(2 * holdNanos, MAX_HOLD_NANOS) : MIN_HOLD_NANOS;
            }
            holdUntilNanos = nowNanos + holdNanos;
            backoffResetNanos = holdUntilNanos + MAX_HOLD_NANOS;
            slowRoundTripNanos = direct.getRoundTripNanos();
        }
        isRelayPreferred = nowNanos < holdUntilNanos;
        routeRoundTripNanos = isRelayPreferred ? relayRoundTripNanos : direct.getRoundTripNanos();
    }

    boolean isRelayPreferred() {
        return isRelayPreferred;
    }

    /** Returns the round trip of the preferred route. */
    long getRouteRoundTripNanos() {
        return routeRoundTripNanos;
    }
}
