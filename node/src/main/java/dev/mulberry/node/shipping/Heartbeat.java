package dev.mulberry.node.shipping;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that a shard's leader sends to its counterpart at another site.
 *
 * @param term the sender's Raft term
 * @param sessionId a random number that identifies one leadership of the sender
 * @param sentNanos the sender's monotonic time, strictly increasing within a session
 * @param echoSessionId the session of the newest heartbeat that the sender has from the receiver's site
 * @param echoSentNanos the {@code sentNanos} of that heartbeat
 * @param echoDelayNanos how long ago the sender received that heartbeat
 * @param sites the sender's view of each site, its own included
 * @param catchUpSpeed the speed of the sender's {@link CatchUpSpeed}
 * @param thirdSiteSilenceNanos the age of the sender's {@link ContactTime} of the site that is neither end of this link
 * @param relayedAnswer the third site's answer to the session {@code echoSessionId}, or null
 * @param thirdSiteRoundTripNanos the round trip of the sender's own link to the third site, or 0 if it is unknown
 * @param rulesVersion the rules version of the sender's last applied entry, or 0 from release 0.7.0 and earlier ones
 */
record Heartbeat(
        long term,
        long sessionId,
        long sentNanos,
        long echoSessionId,
        long echoSentNanos,
        long echoDelayNanos,
        List<SiteProgress> sites,
        float catchUpSpeed,
        long thirdSiteSilenceNanos,
        @Nullable RollbackAnswer relayedAnswer,
        long thirdSiteRoundTripNanos,
        int rulesVersion) {}
