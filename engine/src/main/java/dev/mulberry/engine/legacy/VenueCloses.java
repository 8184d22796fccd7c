package dev.mulberry.engine.legacy;

import static dev.mulberry.protocol.Protocol.ALL_INSTRUMENTS;

import dev.mulberry.engine.cancel.WithdrawalSweep;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.CancelScopes;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.site.Controls;

/**
 * Logs the closes from before rules version 6, once at each site. A close expires the site's waiting orders. One that
 * cancels postings also acts as a mass cancel of all accounts. Closes are numbered, so a replacement site repeats none
 * of its predecessor's.
 */
public final class VenueCloses {
    private final ShardState state;
    private final Controls controls;
    private final CancelScopes scopes;
    private final EventLog log;
    private final WithdrawalSweep sweep;

    /** The last numbers in this site's log. */
    private long loggedCloseCount;

    private long loggedPostingCloseCount;

    /** The highest number in any log. */
    private long knownPostingCloseCount;

    public VenueCloses(ShardState state, EventLog log, WithdrawalSweep sweep) {
        this.state = state;
        controls = state.controls();
        scopes = state.withdrawals().getScopes();
        this.log = log;
        this.sweep = sweep;
        state.store()
                .addScalar("venueCloses.loggedCloseCount", () -> loggedCloseCount, value -> loggedCloseCount = value);
        state.store()
                .addScalar(
                        "venueCloses.loggedPostingCloseCount",
                        () -> loggedPostingCloseCount,
                        value -> loggedPostingCloseCount = value);
        state.store()
                .addScalar(
                        "venueCloses.knownPostingCloseCount",
                        () -> knownPostingCloseCount,
                        value -> knownPostingCloseCount = value);
    }

    public boolean hasDueEvent() {
        return controls.getCloseCount() > loggedCloseCount || controls.getPostingCloseCount() > loggedPostingCloseCount;
    }

    /** Must precede any fill once the shard can append events. */
    public void logDueEvents() {
        if (controls.getCloseCount() > loggedCloseCount) {
            loggedCloseCount = controls.getCloseCount();
            log.append(log.beginEvent(EventType.VENUE_CLOSED).set(EventField.EPOCH, controls.getCloseCount()));
            state.withdrawals().expireOrdersBefore(state.clock().getLastTimestamp());
            sweep.startSweep(Withdrawals.ALL_ACCOUNTS);
        }
        long closeNumber = controls.getPostingCloseCount();
        if (closeNumber > loggedPostingCloseCount) {
            log.append(log.beginEvent(EventType.POSTINGS_WITHDRAWN).set(EventField.EPOCH, closeNumber));
            withdrawPostings(state.getLocalSite(), closeNumber);
        }
    }

    public void onImportedEvent(int origin, Event event) {
        if (event.getType() == EventType.POSTED) {
            if (scopes.getRules5Scopes().mayCoverTimestamp(event.getTimestamp())
                    && scopes.getRules5Scopes()
                            .coverLastEvent(scopes.findScope(Withdrawals.ALL_ACCOUNTS, ALL_INSTRUMENTS), origin)) {
                sweep.startSweep(event.getAccountId());
            }
        } else if (event.getType() == EventType.POSTINGS_WITHDRAWN) {
            withdrawPostings(origin, event.get(EventField.EPOCH));
        } else if (event.getType() == EventType.VENUE_CLOSED
                && origin == state.getLocalSite()
                && event.get(EventField.EPOCH) > 0) {
            loggedCloseCount = event.get(EventField.EPOCH);
        }
    }

    private void withdrawPostings(int origin, long closeNumber) {
        int scope = state.withdrawals().findOrCreateScope(Withdrawals.ALL_ACCOUNTS, ALL_INSTRUMENTS);
        if (closeNumber > knownPostingCloseCount) {
            knownPostingCloseCount = closeNumber;
            scopes.getRules5Scopes().addMassCancel(scope, origin, closeNumber, /* ageMillis= */ 0);
        } else {
            scopes.getRules5Scopes().addCopy(scope, origin, closeNumber, /* ageMillis= */ 0);
        }
        if (origin == state.getLocalSite()) {
            loggedPostingCloseCount = closeNumber;
        }
        sweep.startSweep(Withdrawals.ALL_ACCOUNTS);
    }
}
