package dev.mulberry.client.session;

import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameReader;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session connected to one site through an <em>active</em> link, which carries all traffic, and a
 * <em>spare</em> link to another node.
 *
 * <p>A failed node moves a thousand sessions at once. A spare that is already logged on makes that move one message
 * instead of a TLS handshake, and its replacement is opened seconds later at a random time.
 *
 * <p>Silence alone does not end the active link: the session moves only once the spare has answered during that
 * silence. A stall of the client itself, or of the whole site, therefore causes no reconnections.
 *
 * <p>A session returns to its first node, its <em>home</em>, once that is ready again. Otherwise every restart would
 * leave one gateway empty.
 */
final class SiteLinks implements GatewayLink.Owner {
    /** Receives the events of the active link. */
    interface Handler extends FrameReader.Handler {
        void onActivated(LogonDetails logon, GatewayLink link);

        void onDeactivated(MulberryException cause);

        /** Reports that reconnecting cannot help. */
        void onPermanentFailure(MulberryException cause);

        /** Returns false if no cancel is unanswered. */
        boolean mayAwaitCancel();
    }

    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int MAX_BACKOFF_DOUBLINGS = 5;
    private static final long MIN_SPARE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_SPARE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** If both links raced for the first logon, the node with the fastest handshakes would get most of the sessions. */
    private static final long FIRST_LOGON_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /**
     * A spare that is silent for this long, while the primary is too, gives way to another node. Shorter pauses cost no
     * handshake.
     */
    private static final long SILENT_SPARE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /**
     * Shortens that timeout while a cancel waits for a logon, which may already have taken
     * {@link #FIRST_LOGON_TIMEOUT_NANOS}.
     */
    private static final int CANCEL_LOGON_TIMEOUT_DIVISOR = 3;

    /** One node's refusal may come from its own stale data or bad certificate, so this many nodes must agree. */
    private static final int REFUSALS_UNTIL_FAILURE = 3;

    private static final int UNKNOWN_SITE = -1;

    private final Connector connector;
    private final SessionOptions options;
    private final SessionCodecs codecs;
    private final LongSupplier nanoClock;
    private final ReferenceClock referenceClock;
    private final RandomGenerator random;
    private final Handler handler;
    private final FailoverTimeout timeout;
    private final NodeRotation rotation;

    /** The active link, or until it has logged on, the first candidate for that role. */
    private @Nullable GatewayLink primary;

    private @Nullable GatewayLink spare;

    /** An attempt to reach the home node. It replaces the spare once it has logged on. */
    private @Nullable GatewayLink homeProbe;

    private @Nullable MulberryException lastFailure;
    private boolean active;
    private boolean closed;
    private int site = UNKNOWN_SITE;
    private int failureCount;
    private int refusalCount;
    private long primaryDueNanos;
    private long spareDueNanos;
    private long urgentSpareDueNanos;
    private long silentSpareTimeoutNanos = SILENT_SPARE_TIMEOUT_NANOS;
    private long returnDueNanos = Long.MAX_VALUE;

    /** Until then only the active link needs polling, as long as it answers. Any event of another link ends that. */
    private long maintenanceDueNanos = Long.MIN_VALUE;

    /** The silence after which the active link is probed, as of the last maintenance. */
    private long probeDelayNanos;

    SiteLinks(
            Connector connector,
            SessionOptions options,
            SessionCodecs codecs,
            LongSupplier nanoClock,
            ReferenceClock referenceClock,
            RandomGenerator random,
            Handler handler) {
        this.connector = connector;
        this.options = options;
        this.codecs = codecs;
        this.nanoClock = nanoClock;
        this.referenceClock = referenceClock;
        this.random = random;
        this.handler = handler;
        this.timeout = new FailoverTimeout(options.getFailoverTimeout(), nanoClock.getAsLong());
        LeaderRoute route = options.getLeaderRoute();
        int homeIndex =
                route == null ? connector.chooseHomeIndex(random) : route.addressIndex() % connector.getNodeCount();
        this.rotation = new NodeRotation(connector.getNodeCount(), homeIndex, random);
        this.primaryDueNanos = nanoClock.getAsLong();
        this.spareDueNanos = primaryDueNanos + FIRST_LOGON_TIMEOUT_NANOS;
        this.urgentSpareDueNanos = spareDueNanos;
    }

    @Nullable
    GatewayLink getActiveLink() {
        return active ? primary : null;
    }

    /** Returns the output of the active link, or null while there is none. */
    @Nullable
    FrameWriter getWriter() {
        return active && primary != null ? primary.getWriter() : null;
    }

    @Nullable
    MulberryException getLastFailure() {
        return lastFailure;
    }

    /** Opens, probes, switches and flushes the links, and returns the next deadline. */
    long poll(long nowNanos, boolean answerExpected) {
        GatewayLink link = primary;
        if (link == null || nowNanos >= maintenanceDueNanos || link.getSilenceNanos(nowNanos) >= probeDelayNanos) {
            return pollAllLinks(nowNanos, answerExpected);
        }
        // A session is polled after every message, and each further object that a poll reads is a cache miss.
        if (answerExpected) {
            link.expectAnswer(nowNanos, 0);
        }
        long deadlineNanos =
                Math.min(link.poll(nowNanos, /* standby= */ false), Math.max(nowNanos, maintenanceDueNanos));
        return link.isWaiting()
                ? Math.min(deadlineNanos, nowNanos - link.getSilenceNanos(nowNanos) + probeDelayNanos)
                : deadlineNanos;
    }

    private long pollAllLinks(long nowNanos, boolean answerExpected) {
        maintenanceDueNanos = Long.MIN_VALUE;
        if (closed) {
            return Long.MAX_VALUE;
        }
        if (primary == null) {
            if (nowNanos < primaryDueNanos) {
                return primaryDueNanos;
            }
            primary = openLink();
        }
        if (active && !answerExpected) {
            approachHome(primary, nowNanos);
        }
        GatewayLink polledPrimary = primary;
        if (answerExpected) {
            polledPrimary.expectAnswer(nowNanos, timeout.getIncreaseNanos(nowNanos));
        }
        long deadlineNanos = Math.min(
                maintainSpare(polledPrimary, nowNanos), active && !answerExpected ? returnDueNanos : Long.MAX_VALUE);
        if (spare != null) {
            deadlineNanos = Math.min(deadlineNanos, spare.poll(nowNanos, /* standby= */ true));
        }
        if (active && !polledPrimary.isWaiting() && timeout.getIncreaseNanos(nowNanos) == 0) {
            maintenanceDueNanos = deadlineNanos;
            probeDelayNanos = timeout.getNanos(nowNanos) / 2;
        }
        deadlineNanos = Math.min(deadlineNanos, polledPrimary.poll(nowNanos, /* standby= */ false));
        return Math.min(deadlineNanos, failOverIfSilent(polledPrimary, nowNanos));
    }

    /** Closes both links, and tells the node that the session ended on purpose. */
    void logOut(boolean hasUnansweredRequests) {
        if (primary != null) {
            primary.logOut(hasUnansweredRequests);
        }
        close();
    }

    void close() {
        closed = true;
        maintenanceDueNanos = Long.MIN_VALUE;
        active = false;
        if (primary != null) {
            primary.close();
        }
        closeSpare();
        closeHomeProbe();
    }

    @Override
    public void onLoggedOn(GatewayLink link, LogonDetails logon) {
        maintenanceDueNanos = Long.MIN_VALUE;
        if (site != UNKNOWN_SITE && site != logon.getSite()) {
            // Resending a request at another site could execute it twice.
            handler.onPermanentFailure(new MulberryException(
                    Reason.INVALID_ARGUMENT,
                    "the node addresses belong to sites " + Protocol.formatSite(site) + " and "
                            + Protocol.formatSite(logon.getSite()) + ", expected one site"));
            return;
        }
        if (site == UNKNOWN_SITE && lastFailure == null) {
            spareDueNanos = nanoClock.getAsLong();
            urgentSpareDueNanos = spareDueNanos;
        }
        site = logon.getSite();
        refusalCount = 0;
        silentSpareTimeoutNanos = SILENT_SPARE_TIMEOUT_NANOS;
        if (link.equals(homeProbe)) {
            closeSpare();
            spare = link;
            homeProbe = null;
        }
        if (!active) {
            if (link.equals(spare)) {
                spare = primary;
                primary = link;
            }
            activateLink(link, logon);
        }
    }

    @Override
    public void onFrame(GatewayLink link, Frame frame) {
        if (active && link.equals(primary)) {
            failureCount = 0;
            handler.onFrame(frame);
        }
    }

    @Override
    public void onHeartbeatAnswered(long roundTripNanos) {
        maintenanceDueNanos = Long.MIN_VALUE;
        timeout.recordRoundTrip(roundTripNanos, nanoClock.getAsLong());
    }

    @Override
    public void onFailed(GatewayLink link, MulberryException cause) {
        maintenanceDueNanos = Long.MIN_VALUE;
        boolean wasHomeProbe = link.equals(homeProbe);
        closeHomeProbe();
        if (wasHomeProbe) {
            return;
        }
        long nowNanos = nanoClock.getAsLong();
        // A rotation ends the connections of the old secret, and the next logon may have the new one.
        boolean rotated = cause.getReason() == Reason.AUTHENTICATION_FAILED && link.getLogon() != null;
        boolean refused = !Protocol.isTransient(cause.getReason()) && !rotated;
        boolean wasActive = active && link.equals(primary);
        if (refused || refusalCount == 0) {
            lastFailure = cause;
        }
        if (link.equals(primary)) {
            active = false;
            primary = spare;
        }
        spare = null;
        // A resent message can cause the same protocol error after each logon, whose frames reset failureCount.
        primaryDueNanos =
                nowNanos + (refused && wasActive ? drawDelayNanos(MAX_BACKOFF_DOUBLINGS) : drawBackoffNanos());
        // After every node has failed, all sessions of the site are reconnecting, and a second handshake would delay
        // another's first.
        boolean isSiteDown = failureCount >= connector.getNodeCount() && !handler.mayAwaitCancel();
        urgentSpareDueNanos = primaryDueNanos + (isSiteDown ? FIRST_LOGON_TIMEOUT_NANOS : 0);
        spareDueNanos = drawSpreadTime(nowNanos);

        if (wasActive) {
            handler.onDeactivated(cause);
        }
        if (refused
                && !active
                && (isSessionFault(cause)
                        || ++refusalCount >= Math.min(REFUSALS_UNTIL_FAILURE, connector.getNodeCount()))) {
            handler.onPermanentFailure(cause);
        } else if (wasActive && !closed && primary != null && primary.getLogon() != null) {
            activateLink(primary, primary.getLogon());
        }
    }

    /** Returns whether the session's own subscription was refused, which a successful logon elsewhere does not cure. */
    private static boolean isSessionFault(MulberryException cause) {
        return cause.getReason() == Reason.NOT_PERMITTED || cause.getReason() == Reason.HISTORY_EXPIRED;
    }

    private void activateLink(GatewayLink link, LogonDetails logon) {
        active = true;
        handler.onActivated(logon, link);
    }

    /** Takes the next step back to the home node, if one is due. No answer may be outstanding. */
    private void approachHome(GatewayLink current, long nowNanos) {
        // A move leaves the account without a session for a moment, which must not trigger a cancel-on-disconnect.
        if (current.getNodeIndex() == rotation.getHomeIndex()
                || !options.hasStandbyConnection()
                || !options.getCancelOnDisconnect().isZero()) {
            returnDueNanos = Long.MAX_VALUE;
        } else if (returnDueNanos == Long.MAX_VALUE) {
            returnDueNanos = drawSpreadTime(nowNanos);
        } else if (nowNanos >= returnDueNanos) {
            returnDueNanos = drawSpreadTime(nowNanos);
            closeHomeProbe();
            if (spare == null || spare.getNodeIndex() != rotation.getHomeIndex()) {
                homeProbe = openLink(rotation.getHomeIndex());
            } else if (spare.isNodeReady()) {
                current.close();
                primary = spare;
                spare = null;
                spareDueNanos = drawSpreadTime(nowNanos);
                activateLink(primary, Objects.requireNonNull(primary.getLogon()));
            }
        }
    }

    /** Returns a random time for a step that all sessions of a node would otherwise take together. */
    private long drawSpreadTime(long nowNanos) {
        return nowNanos + random.nextLong(MIN_SPARE_DELAY_NANOS, MAX_SPARE_DELAY_NANOS);
    }

    /** Keeps a spare while one is configured or the primary is suspect, and probes both links of a suspect primary. */
    private long maintainSpare(GatewayLink current, long nowNanos) {
        long silenceNanos = current.getSilenceNanos(nowNanos);
        boolean suspect = silenceNanos >= timeout.getNanos(nowNanos) / 2;
        if (suspect) {
            current.sendHeartbeat(nowNanos);
        }
        if (connector.getNodeCount() == 1 || (!suspect && !options.hasStandbyConnection())) {
            closeSpare();
        } else if (spare == null) {
            // Without a standby, a slow shard must not cost a handshake: wait until the probe has gone unanswered too.
            boolean urgent = silenceNanos >= timeout.getNanos(nowNanos);
            long dueNanos =
                    urgent ? urgentSpareDueNanos : options.hasStandbyConnection() ? spareDueNanos : Long.MAX_VALUE;
            if (nowNanos < dueNanos) {
                return dueNanos;
            }
            spare = openLink();
        } else if (suspect && spare.getSilenceNanos(nowNanos) > getSpareTimeoutNanos()) {
            // The spare owes its logon or a heartbeat. If handshakes are merely slow, replacing it must not keep them
            // slow.
            silentSpareTimeoutNanos *= 2;
            closeSpare();
            spare = openLink();
        } else if (suspect && !spare.hasRespondedSince(getSuspectSinceNanos(current, nowNanos))) {
            spare.sendHeartbeat(nowNanos);
        }
        return Long.MAX_VALUE;
    }

    /** Thousands of sessions can await their logons together, so only those with a cancel start further handshakes. */
    private long getSpareTimeoutNanos() {
        if (active) {
            return silentSpareTimeoutNanos;
        }
        return handler.mayAwaitCancel() ? silentSpareTimeoutNanos / CANCEL_LOGON_TIMEOUT_DIVISOR : Long.MAX_VALUE;
    }

    private long failOverIfSilent(GatewayLink current, long nowNanos) {
        if (!current.isWaiting()) {
            return Long.MAX_VALUE;
        }
        boolean probeExpired = current.getHeartbeatAgeNanos(nowNanos) >= timeout.getNanos(nowNanos) / 2
                && current.getSilenceNanos(nowNanos) >= timeout.getNanos(nowNanos);
        if (probeExpired && spare != null && spare.hasRespondedSince(getSuspectSinceNanos(current, nowNanos))) {
            timeout.recordFailover(nowNanos);
            current.onClosed(new MulberryException(
                    Reason.HEARTBEAT_TIMEOUT,
                    "no answer for " + TimeUnit.NANOSECONDS.toMillis(current.getSilenceNanos(nowNanos))
                            + " ms while another node answers"));
            return nowNanos;
        }
        long untilSuspectNanos = getSuspectSinceNanos(current, nowNanos) - nowNanos;
        return nowNanos + (untilSuspectNanos > 0 ? untilSuspectNanos : timeout.getNanos(nowNanos) / 4);
    }

    private long getSuspectSinceNanos(GatewayLink current, long nowNanos) {
        return nowNanos - current.getSilenceNanos(nowNanos) + timeout.getNanos(nowNanos) / 2;
    }

    /** Tries every node once without delay, and then backs off exponentially with jitter. */
    private long drawBackoffNanos() {
        int completedRounds = ++failureCount / connector.getNodeCount();
        if (completedRounds == 0) {
            return 0;
        }
        return drawDelayNanos(Math.min(completedRounds - 1, MAX_BACKOFF_DOUBLINGS));
    }

    private long drawDelayNanos(int doublingCount) {
        long backoffNanos = MIN_BACKOFF_NANOS << doublingCount;
        return random.nextLong(backoffNanos / 2, backoffNanos);
    }

    private GatewayLink openLink() {
        int nodeIndex = rotation.takeNextIndex();
        return openLink(primary != null && primary.getNodeIndex() == nodeIndex ? rotation.takeNextIndex() : nodeIndex);
    }

    private GatewayLink openLink(int nodeIndex) {
        return new GatewayLink(connector, nodeIndex, options, codecs, nanoClock, referenceClock, this);
    }

    private void closeHomeProbe() {
        if (homeProbe != null) {
            homeProbe.close();
            homeProbe = null;
        }
    }

    private void closeSpare() {
        if (spare != null) {
            spare.close();
            spare = null;
        }
    }
}
