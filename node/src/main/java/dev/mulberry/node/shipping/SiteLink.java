package dev.mulberry.node.shipping;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.runtime.NodeId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a leader has learnt from one other site's heartbeats: which node leads there, whether the two are in contact,
 * the round trip, and that leader's view of each site.
 *
 * <p>Contact requires an echo of a newer heartbeat of this leadership. A link that is cut in one direction therefore
 * times out at both ends, and a replayed message proves nothing.
 */
final class SiteLink {
    /** Longer than a failover at the other site. */
    static final long CONTACT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    static final long MAX_ROUND_TRIP_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A heartbeat with at most this round trip dates from its arrival. A slower one is older by the excess. */
    private static final long MAX_PROMPT_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final RelayPreference relayPreference = new RelayPreference();
    private final ContactTime contactTime;
    private final ContactTime thirdSiteContactTime;
    private final int thirdSite;
    private final int site;
    private final long sessionId;
    private @Nullable Heartbeat latest;
    private int leaderNodeId = NodeId.NONE;
    private long receivedNanos;
    private long sessionReceivedNanos;
    private long lastSentNanos;
    private long lastEchoedNanos;
    private long contactNanos;
    private long roundTripNanos;

    SiteLink(int site, int thirdSite, List<ContactTime> contactTimesBySite, long sessionId, long nowNanos) {
        contactTime = contactTimesBySite.get(site);
        thirdSiteContactTime = contactTimesBySite.get(thirdSite);
        this.thirdSite = thirdSite;
        this.site = site;
        this.sessionId = sessionId;
        this.contactNanos = nowNanos;
    }

    /**
     * Returns whether {@code heartbeat} supersedes the latest. A lower incarnation or term does once the latest sender
     * is no longer heard, so that a site that was restored from old disks gets an answer.
     */
    boolean isNewer(Heartbeat heartbeat, long nowNanos) {
        if (latest == null) {
            return true;
        }
        int incarnation = heartbeat.sites().get(site).incarnation();
        if (incarnation != getView(site).incarnation()) {
            return incarnation > getView(site).incarnation() || !hasRecentContact(nowNanos);
        }
        return isNewSession(heartbeat)
                ? heartbeat.term() >= latest.term() || !hasRecentContact(nowNanos)
                : heartbeat.sentNanos() > latest.sentNanos();
    }

    boolean isNewSession(Heartbeat heartbeat) {
        return latest == null || latest.sessionId() != heartbeat.sessionId();
    }

    void recordHeartbeat(int nodeId, Heartbeat heartbeat, long nowNanos) {
        if (isNewSession(heartbeat)) {
            sessionReceivedNanos = nowNanos;
        }
        latest = heartbeat;
        leaderNodeId = nodeId;
        receivedNanos = nowNanos;
        if (hasAnswered() && heartbeat.echoSentNanos() <= lastSentNanos) {
            addContactSamples(heartbeat, nowNanos);
        }
        if (hasAnswered()
                && heartbeat.echoSentNanos() > lastEchoedNanos
                && heartbeat.echoSentNanos() <= lastSentNanos) {
            lastEchoedNanos = heartbeat.echoSentNanos();
            contactNanos = nowNanos;
            recordRoundTrip(
                    Math.clamp(nowNanos - lastEchoedNanos - heartbeat.echoDelayNanos(), 1, MAX_ROUND_TRIP_NANOS));
        }
    }

    /**
     * The echo bounds, on this node's clock, when the heartbeat was sent. A site that cannot log events may hold
     * unlogged cancels, and a leader's successor may have logged some.
     */
    private void addContactSamples(Heartbeat heartbeat, long nowNanos) {
        long earliestSentNanos = Math.min(nowNanos, heartbeat.echoSentNanos() + heartbeat.echoDelayNanos());
        if (!getView(site).silent() && !getView(site).mayBeStale()) {
            contactTime.addSample(
                    getView(site).log().committedIndex(),
                    Math.min(nowNanos, earliestSentNanos + MAX_PROMPT_ROUND_TRIP_NANOS));
        }
        // Without a strict lower bound, two sites would advance each other's contact time of a silent third.
        thirdSiteContactTime.addSample(
                getView(thirdSite).log().committedIndex(), earliestSentNanos - heartbeat.thirdSiteSilenceNanos());
    }

    ContactTime getContactTime() {
        return contactTime;
    }

    Heartbeat createHeartbeat(
            long term,
            int rulesVersion,
            List<SiteProgress> views,
            float catchUpSpeed,
            SiteLink thirdSiteLink,
            long nowNanos) {
        lastSentNanos = Math.max(nowNanos, lastSentNanos + 1);
        long thirdSiteSilenceNanos = thirdSiteContactTime.getSilenceNanos(nowNanos);
        return latest == null
                ? new Heartbeat(
                        term,
                        sessionId,
                        lastSentNanos,
                        0,
                        0,
                        0,
                        views,
                        catchUpSpeed,
                        thirdSiteSilenceNanos,
                        null,
                        0,
                        rulesVersion)
                : new Heartbeat(
                        term,
                        sessionId,
                        lastSentNanos,
                        latest.sessionId(),
                        latest.sentNanos(),
                        nowNanos - receivedNanos,
                        views,
                        catchUpSpeed,
                        thirdSiteSilenceNanos,
                        thirdSiteLink.findAnswerToRelay(sessionReceivedNanos),
                        thirdSiteLink.getRoundTripNanos(),
                        rulesVersion);
    }

    /**
     * Returns the other leader's view of the third site, if its echo proves that it was taken after {@code sinceNanos}.
     */
    private @Nullable RollbackAnswer findAnswerToRelay(long sinceNanos) {
        return latest != null && hasAnswered() && latest.echoSentNanos() > sinceNanos
                ? new RollbackAnswer(getView(site).incarnation(), getView(thirdSite))
                : null;
    }

    /**
     * Returns the other site's answer to this leadership or, if none has come directly, the one that the third site
     * relayed.
     */
    @Nullable
    RollbackAnswer findAnswer(int localSite, SiteLink thirdSiteLink) {
        if (hasAnswered()) {
            return new RollbackAnswer(getView(site).incarnation(), getView(localSite));
        }
        return thirdSiteLink.latest != null && thirdSiteLink.hasAnswered()
                ? thirdSiteLink.latest.relayedAnswer()
                : null;
    }

    int getSite() {
        return site;
    }

    float getCatchUpSpeed() {
        return latest != null && latest.catchUpSpeed() >= CatchUpSpeed.MIN_SPEED
                ? latest.catchUpSpeed()
                : CatchUpSpeed.MIN_SPEED;
    }

    /** Returns the {@link Heartbeat#rulesVersion} of the other site's shard. */
    int getRulesVersion() {
        return latest == null ? 0 : latest.rulesVersion();
    }

    int getLeaderNodeId() {
        return leaderNodeId;
    }

    /** Returns the other leader's latest view of {@code viewedSite}. */
    SiteProgress getView(int viewedSite) {
        return latest == null ? SiteProgress.UNKNOWN : latest.sites().get(viewedSite);
    }

    /** Returns whether the latest heartbeat was sent after this leadership began. */
    boolean hasAnswered() {
        return latest != null && latest.echoSessionId() == sessionId;
    }

    /** Returns whether the other leader belongs to a retired incarnation, which is neither served nor trusted. */
    boolean isRetired(ShardEngine engine) {
        int incarnation = latest == null
                ? SiteMembership.getAdmittedIncarnation(engine, site)
                : getView(site).incarnation();
        return engine.getShipping().isRetired(site, incarnation);
    }

    boolean isConnected(ShardEngine engine, long nowNanos) {
        return roundTripNanos > 0 && !isTimedOut(nowNanos) && !isRetired(engine);
    }

    /** Returns whether contact is lost. At the start of a leadership a link is neither connected nor timed out. */
    boolean isTimedOut(long nowNanos) {
        return getSilenceNanos(nowNanos) >= CONTACT_TIMEOUT_NANOS;
    }

    boolean hasRecentContact(long nowNanos) {
        return hasContactSince(nowNanos - CONTACT_TIMEOUT_NANOS);
    }

    boolean hasContactSince(long sinceNanos) {
        return latest != null && receivedNanos > sinceNanos;
    }

    /** Returns whether the other site's copy of the log of {@code origin} is a backlog behind this site's. */
    boolean isBehind(ShardEngine engine, int origin) {
        return LogProgress.isBacklog(getView(origin).log().committedTimestamp(), engine.getLastTimestamp(origin));
    }

    long getSilenceNanos(long nowNanos) {
        return nowNanos - contactNanos;
    }

    /** Returns the smoothed round trip, or 0 before the first contact. */
    long getRoundTripNanos() {
        return roundTripNanos;
    }

    /**
     * Returns the round trip to the third site through this link's site, or 0 if that route is unusable or its delay
     * unknown.
     */
    long getRelayRoundTripNanos(ShardEngine engine, long nowNanos) {
        return latest != null
                        && latest.thirdSiteRoundTripNanos() > 0
                        && isConnected(engine, nowNanos)
                        && getView(thirdSite).connected()
                ? roundTripNanos + latest.thirdSiteRoundTripNanos()
                : 0;
    }

    RelayPreference getRelayPreference() {
        return relayPreference;
    }

    /** Queueing only adds delay, so a lower sample is adopted at once and a higher one slowly. */
    private void recordRoundTrip(long sampleNanos) {
        if (roundTripNanos == 0 || sampleNanos < roundTripNanos) {
            roundTripNanos = sampleNanos;
        } else {
            roundTripNanos += (sampleNanos - roundTripNanos) / 8;
        }
    }
}
