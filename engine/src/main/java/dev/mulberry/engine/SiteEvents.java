package dev.mulberry.engine;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.Sites;

/** Logs the events that this site owes its peers: acknowledgements, rollovers, and its votes to retire and admit. */
final class SiteEvents {
    private final ShardState state;
    private final Membership membership;
    private final EventLog log;
    private final int localSite;

    SiteEvents(ShardState state, EventLog log) {
        this.state = state;
        membership = state.membership();
        this.log = log;
        localSite = state.getLocalSite();
    }

    boolean hasDueEvent() {
        return state.settings().siteCount() > 1
                && (log.isAcknowledgementDue()
                        || state.reserves().isRolloverDue()
                        || isVoteDue(Sites.getFirstPeer(localSite))
                        || isVoteDue(Sites.getSecondPeer(localSite)));
    }

    void logDueEvents() {
        log.acknowledgeImports();
        if (state.reserves().isRolloverDue()) {
            log.append(log.beginEvent(EventType.ROLLOVER)
                    .set(EventField.EPOCH, state.reserves().getEpoch(localSite)));
        }
        logDueVotes(Sites.getFirstPeer(localSite));
        logDueVotes(Sites.getSecondPeer(localSite));
    }

    private boolean isVoteDue(int peer) {
        return membership.isRetireVoteDue(peer) || membership.isJoinVoteDue(peer);
    }

    private void logDueVotes(int peer) {
        if (membership.isRetireVoteDue(peer)) {
            logVote(EventType.SITE_RETIRED, peer, membership.getIncarnation(peer));
        }
        if (membership.isJoinVoteDue(peer)) {
            logVote(EventType.SITE_JOINED, peer, membership.getIncarnation(peer) + 1);
        }
    }

    private void logVote(EventType type, int peer, int incarnation) {
        log.append(log.beginEvent(type).set(EventField.SITE, peer).set(EventField.INCARNATION, incarnation));
    }
}
