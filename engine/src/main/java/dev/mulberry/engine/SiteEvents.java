package dev.mulberry.engine;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.PreOpen;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.site.UnloggedHalts;

/**
 * Logs the events that this site owes its peers: acknowledgements, rollovers, its votes to retire and admit, and
 * delayed halts.
 */
final class SiteEvents {
    private final ShardState state;
    private final Membership membership;
    private final UnloggedHalts unloggedHalts;
    private final PreOpen preOpen;
    private final EventLog log;
    private final int localSite;

    SiteEvents(ShardState state, EventLog log) {
        this.state = state;
        membership = state.membership();
        unloggedHalts = state.controls().getUnloggedHalts();
        preOpen = state.controls().getPreOpen();
        this.log = log;
        localSite = state.getLocalSite();
    }

    static void logHalt(EventLog log, int instrumentId, boolean halted) {
        log.append(log.beginEvent(halted ? EventType.TRADING_HALTED : EventType.TRADING_RESUMED)
                .set(EventField.INSTRUMENT_ID, instrumentId));
    }

    static void logPreOpen(EventLog log, PreOpen preOpen) {
        if (preOpen.isEventDue()) {
            preOpen.markLogged();
            log.append(log.beginEvent(preOpen.isActive() ? EventType.PRE_OPEN_STARTED : EventType.PRE_OPEN_ENDED));
        }
    }

    boolean hasDueEvent() {
        return hasDuePeerEvent() || !unloggedHalts.isEmpty() || preOpen.isEventDue();
    }

    void logDueEvents() {
        if (hasDuePeerEvent()) {
            logDuePeerEvents();
        }
        if (!unloggedHalts.isEmpty()) {
            logDelayedHalts();
        }
        logPreOpen(log, preOpen);
    }

    /** Halts and resumes alternate, and the last one gave the current state. */
    private void logDelayedHalts() {
        for (int instrumentId : unloggedHalts.getInstrumentIds()) {
            boolean halted = state.controls().hasOwnHalt(instrumentId);
            for (int remainingCount = unloggedHalts.removeChanges(instrumentId); remainingCount > 0; remainingCount--) {
                logHalt(log, instrumentId, halted == (remainingCount % 2 == 1));
            }
        }
    }

    private boolean hasDuePeerEvent() {
        return state.settings().siteCount() > 1
                && (log.isAcknowledgementDue()
                        || state.reserves().isRolloverDue()
                        || isVoteDue(Sites.getFirstPeer(localSite))
                        || isVoteDue(Sites.getSecondPeer(localSite)));
    }

    private void logDuePeerEvents() {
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
