package dev.mulberry.engine.cancel;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.PendingRequests;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.Request;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Tombstones;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/**
 * Takes a cancel from its acceptance to its final answer.
 *
 * <p>A site neither fills nor moves a posting after it applies CANCEL_PENDING, so its next IMPORTED event proves that
 * it has stopped and follows all of its fills. The cancel is final once every site that holds quota, or could still
 * obtain some, has acknowledged it. No quota needs to travel back.
 *
 * <p>The cancel of a target that is not live here is a tombstone, which every site acknowledges. Only the site that ran
 * a request remembers it, and not for long, so the answer is "never ran" only if every site has said so.
 */
public final class Cancels {
    private static final int LOGGED_EARLY_CANCEL_RULES_VERSION = 4;

    private final ShardState state;
    private final Postings postings;
    private final Escrow escrow;
    private final PendingRequests pending;
    private final WaitingOrders orders;
    private final EventLog log;

    /** Logs the quota of a posting that is in doubt, if that is unreported. */
    private final IntConsumer inDoubtReporter;

    private final Predicate<Request> targetsRemoteOrder;
    private final Order order = new Order();

    public Cancels(
            ShardState state,
            EventLog log,
            WaitingOrders orders,
            IntConsumer inDoubtReporter,
            Predicate<Request> targetsRemoteOrder) {
        this.state = state;
        postings = state.postings();
        escrow = state.escrow();
        pending = state.pending();
        this.orders = orders;
        this.log = log;
        this.inDoubtReporter = inDoubtReporter;
        this.targetsRemoteOrder = targetsRemoteOrder;
    }

    /** Gives a client's cancel its first answer. */
    public void startCancel(Request cancel) {
        boolean found = cancelOrder(cancel);
        int posting = findFirstPosting(cancel);
        while (posting != NO_ROW) {
            int next = postings.findNext(posting);
            cancelPosting(cancel, posting);
            found = true;
            posting = next;
        }
        if (!found) {
            cancelAbsentTarget(cancel);
        }
    }

    /**
     * Cancels the target if it is an order that waits here. The answer precedes this site's acknowledgement of a remote
     * cancel, so the cancel's site cannot conclude that no site had the target.
     */
    public boolean cancelOrder(Request cancel) {
        int row = orders.findFirst(cancel.accountId, cancel.targetRequestId, cancel.instrumentId);
        if (row == NO_ROW) {
            return false;
        }
        orders.loadOrder(row, order);
        if (orders.hasTimer(row)) {
            state.books().markReplenished(order.getBook());
        }
        orders.removeOrder(row);
        log.appendBeforeAcknowledgement(order.beginEvent(log, EventType.ORDER_CANCELLED)
                .set(EventField.REQUEST_ID, cancel.requestId)
                .set(EventField.TARGET_REQUEST_ID, cancel.targetRequestId));
        return true;
    }

    /**
     * Logs another site's cancel as this site's own, so that it holds even if that site is lost before its event
     * arrives.
     */
    public void runRemoteCancel(Request cancel) {
        cancelOrder(cancel);
        int posting = logsEarlyCancels() ? findFirstPosting(cancel) : NO_ROW;
        while (posting != NO_ROW) {
            int next = postings.findNext(posting);
            if (!postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED)) {
                cancelPosting(cancel, posting);
            }
            posting = next;
        }
    }

    public boolean logsEarlyCancels() {
        return state.controls().getRulesVersion() >= LOGGED_EARLY_CANCEL_RULES_VERSION;
    }

    /** Logs this site's check of the target of another site's {@code tombstone}, before it acknowledges that. */
    public void reportTargetCheck(Event tombstone) {
        Reason check = pending.getLocalTargetCheck(tombstone);
        if (check != Reason.OUTCOME_UNKNOWN && log.canAppend() && !isFirstEventOfReplacement()) {
            log.appendBeforeAcknowledgement(log.beginAnswer(
                            EventType.TARGET_CHECKED,
                            tombstone.getAccountId(),
                            tombstone.getRequestId(),
                            tombstone.getInstrumentId())
                    .set(EventField.TARGET_REQUEST_ID, tombstone.getTargetRequestId())
                    .set(EventField.REASON, check.value()));
        }
    }

    public void cancelPosting(Request cancel, int posting) {
        cancelPosting(cancel, posting, Sites.EMPTY_SET);
    }

    /**
     * @param stoppedSites the set of other sites whose logs already show that they neither fill nor move the posting
     */
    void cancelPosting(Request cancel, int posting, int stoppedSites) {
        escrow.applyTransitions(posting);
        int postingSite = postings.getPostingSite(posting);
        if (findAwaitedSites(posting, stoppedSites | Sites.toSet(state.getLocalSite())) == Sites.EMPTY_SET
                && !isUndecided(posting)) {
            inDoubtReporter.accept(posting);
            logCancelled(cancel, postingSite, escrow.getFilled(posting), Reason.NONE);
        } else {
            log.append(cancel.beginAnswer(log, EventType.CANCEL_PENDING, postingSite));
        }
    }

    /** Stops local fills of the target without an event. */
    public void stopPostings(Request cancel) {
        for (int posting = findFirstPosting(cancel); posting != NO_ROW; posting = postings.findNext(posting)) {
            escrow.stopFilling(posting);
        }
    }

    /** Gives a pending cancel its final answer if that is safe, and otherwise waits for the sites in the way. */
    public void reviewCancel(int row, Request cancel) {
        int postingSite = pending.getPostingSite(row);
        int acknowledgingSites = pending.getAcknowledgingSites(row);
        int awaitedSites =
                pending.isTombstone(row) ? state.membership().getLoggingSites() & ~acknowledgingSites : Sites.EMPTY_SET;
        boolean undecided = false;
        long filled = Protocol.UNKNOWN_QUANTITY;
        for (int posting = findFirstPosting(cancel); posting != NO_ROW; posting = postings.findNext(posting)) {
            if (pending.isTombstone(row) || postings.getPostingSite(posting) == postingSite) {
                escrow.applyTransitions(posting);
                if (!awaitsSettlement()
                        || (findAwaitedSites(posting, acknowledgingSites) == Sites.EMPTY_SET
                                && !isUndecided(posting))) {
                    // An earlier report could be concurrent with a higher one of the home.
                    inDoubtReporter.accept(posting);
                }
                awaitedSites |= findAwaitedSites(posting, acknowledgingSites);
                undecided |= isUndecided(posting);
                filled = Math.max(0, filled) + escrow.getFilled(posting);
            }
        }
        if (awaitedSites != Sites.EMPTY_SET || undecided) {
            pending.awaitAcknowledgements(row, awaitedSites);
        } else if (filled != Protocol.UNKNOWN_QUANTITY) {
            logCancelled(cancel, postingSite, filled, Reason.NONE);
        } else if (pending.isTombstone(row) && pending.isAnswered(row)) {
            log.append(cancel.beginAnswer(log, EventType.TOMBSTONE_REMOVED, postingSite));
        } else {
            long total = findClosedTotal(cancel, postingSite);
            if (pending.isTombstone(row) && total == Protocol.UNKNOWN_QUANTITY) {
                answerFromTargetChecks(row, cancel);
            } else {
                logCancelled(cancel, postingSite, total, Reason.TARGET_CLOSED);
            }
        }
    }

    /** Returns whether the posting's balances can change although every site has stopped it. */
    private boolean isUndecided(int posting) {
        // The closure of a retired home's log shows which amends are unsettled, and starts a review.
        return escrow.hasUndecidedMove(posting)
                || pending.hasUnsettledAmends(postings, posting)
                || (awaitsSettlement() && !state.membership().isActive(postings.getHome(posting)));
    }

    private boolean awaitsSettlement() {
        return state.controls().getRulesVersion() >= PendingRequests.SETTLEMENT_RULES_VERSION;
    }

    /** A retired site counts too: it may have run the target, and checks nothing. */
    private void answerFromTargetChecks(int row, Request cancel) {
        if (!hasTargetChecks()) {
            logCancelled(cancel, Event.UNKNOWN_SITE, Protocol.UNKNOWN_QUANTITY, Reason.UNKNOWN_TARGET);
            return;
        }
        int allSites = Sites.toSet(state.settings().siteCount()) - 1;
        Reason reason = pending.combineTargetChecks(row, allSites);
        logCancelled(
                cancel, Event.UNKNOWN_SITE, reason == Reason.UNKNOWN_TARGET ? 0 : Protocol.UNKNOWN_QUANTITY, reason);
    }

    private void cancelAbsentTarget(Request cancel) {
        long total = findClosedTotal(cancel, Event.UNKNOWN_SITE);
        boolean ranHere = cancel.targetRequestId != cancel.requestId
                && state.requests().findFirstEventIndex(cancel.accountId, cancel.targetRequestId, cancel.instrumentId)
                        > 0;
        // A client may have sent an order to another site after this one rejected it.
        boolean waitsElsewhere = hasTargetChecks() && targetsRemoteOrder.test(cancel);
        if ((total != Protocol.UNKNOWN_QUANTITY || ranHere) && !waitsElsewhere) {
            logCancelled(cancel, Event.UNKNOWN_SITE, total, Reason.TARGET_CLOSED);
        } else if (cancel.targetRequestId <= 0 || cancel.targetRequestId == cancel.requestId) {
            cancel.reject(log, hasTargetChecks() ? Reason.INVALID_ARGUMENT : Reason.UNKNOWN_TARGET);
        } else if (cancel.targetRequestId > cancel.requestId && !hasTargetChecks()) {
            cancel.reject(log, Reason.UNKNOWN_TARGET);
        } else {
            log.append(cancel.beginAnswer(log, EventType.CANCEL_PENDING, Event.UNKNOWN_SITE));
        }
    }

    /**
     * That event must be IMPORTED. Any other could be imported before the predecessor's log is closed, and count as
     * part of it.
     */
    private boolean isFirstEventOfReplacement() {
        int site = state.getLocalSite();
        return state.membership().getIncarnationAt(site, state.logs().getLastIndex(site))
                < state.membership().getIncarnation(site);
    }

    private boolean hasTargetChecks() {
        return state.controls().getRulesVersion() >= Tombstones.TARGET_CHECK_RULES_VERSION;
    }

    /** Returns the sites outside {@code stoppedSites} that may yet fill the posting. The home may, by an amend. */
    private int findAwaitedSites(int posting, int stoppedSites) {
        int awaitedSites = Sites.EMPTY_SET;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            if (site == postings.getHome(posting)
                    || escrow.getHolding(posting, site) > 0
                    || mayReclaim(posting, site, Sites.getFirstPeer(site), stoppedSites)
                    || mayReclaim(posting, site, Sites.getSecondPeer(site), stoppedSites)) {
                awaitedSites |= Sites.toSet(site);
            }
        }
        return awaitedSites & state.membership().getLoggingSites() & ~stoppedSites;
    }

    /** A fence needs the third site's vote too. If that vote follows the cancel, it carries the cancel with it. */
    private boolean mayReclaim(int posting, int site, int custodian, int stoppedSites) {
        int otherVoter = Sites.getThirdSite(site, custodian);
        return escrow.getReserve(posting, custodian) > 0
                && (!Sites.contains(stoppedSites, otherVoter)
                        || state.reserves().hasVoted(otherVoter, custodian));
    }

    private int findFirstPosting(Request cancel) {
        return postings.findFirst(cancel.accountId, cancel.targetRequestId, cancel.instrumentId);
    }

    private long findClosedTotal(Request cancel, int postingSite) {
        return postings.findClosedTotal(cancel.accountId, cancel.targetRequestId, cancel.instrumentId, postingSite);
    }

    private void logCancelled(Request cancel, int postingSite, long filled, Reason reason) {
        log.append(cancel.beginAnswer(log, EventType.CANCELLED, postingSite)
                .set(EventField.FILLED_QUANTITY, filled)
                .set(EventField.REASON, reason.value()));
    }
}
