package dev.mulberry.engine.request;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.cancel.WithdrawnRows;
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
import dev.mulberry.engine.ledger.Withdrawals;
import dev.mulberry.engine.site.InstrumentControls;
import dev.mulberry.engine.site.Membership;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestIdOrder;

/**
 * Takes an amend from its acceptance to its final answer. Only the home executes amends, which puts them in one order.
 *
 * <p>A reduction that the home's share does not cover freezes the posting. A site that has acknowledged the freeze
 * leaves its share alone and releases its reserve into it, so the home can then retire from that share directly.
 *
 * <p>Under a minimum fill quantity, retiring from several shares could leave each too small, and issuing their sum to
 * the home would oversell if the home were then lost. So the sites transfer their frozen quota to the home, which
 * retires only from its own share.
 *
 * <p>A lost home may have executed the amends that its successor inherits, and sold what they issued. The successor
 * puts such an increase in doubt, whatever would now reject it. No site closes the posting before that.
 */
final class Amends {
    private static final int SOLD_OUT_RULES_VERSION = 4;
    private static final int WITHDRAWAL_REVIEW_RULES_VERSION = 5;

    /** Far above the time that a forward takes between connected sites, whatever their clocks. */
    private static final long MAX_PROMPT_FORWARD_NANOS = 2000 * ShardClock.NANOS_PER_MILLI;

    private final ShardState state;
    private final Postings postings;
    private final Membership membership;
    private final Escrow escrow;
    private final PendingRequests pending;
    private final EventLog log;
    private final PostingMaintenance maintenance;
    private final WithdrawnRows withdrawnRows;
    private final RequestRules rules;
    private final int localSite;
    private final Request supersededAmend = new Request();

    Amends(ShardState state, EventLog log, PostingMaintenance maintenance, WithdrawnRows withdrawnRows) {
        this.state = state;
        postings = state.postings();
        membership = state.membership();
        escrow = state.escrow();
        pending = state.pending();
        this.log = log;
        this.maintenance = maintenance;
        this.withdrawnRows = withdrawnRows;
        rules = new RequestRules(state);
        localSite = state.getLocalSite();
    }

    /** Gives a client's amend its first answer. */
    void startAmend(Request amend) {
        Reason reason = rules.checkAmend(amend);
        int posting = postings.findFirst(amend.accountId, amend.targetRequestId, amend.instrumentId);
        if (reason == Reason.NONE && posting == NO_ROW) {
            boolean closed = postings.findClosedTotal(
                            amend.accountId, amend.targetRequestId, amend.instrumentId, Event.UNKNOWN_SITE)
                    != Protocol.UNKNOWN_QUANTITY;
            reason = closed || hasLoggedTarget(amend) ? Reason.TARGET_CLOSED : Reason.UNKNOWN_TARGET;
        }
        if (reason != Reason.NONE) {
            amend.reject(log, reason);
            return;
        }
        escrow.applyTransitions(posting);
        postings.setExpectedPosting(posting);
        executeOrForward(amend, posting, /* isInherited= */ false);
    }

    /** Executes an amend that another site forwarded. */
    void reviewForwarded(int row, Request amend) {
        int posting = findTarget(row, amend);
        if (posting == NO_ROW
                || postings.getHome(posting) != localSite
                || !pending.hasUnsettledAmends(postings, posting)) {
            executeOrForward(amend, posting, pending.isInherited(row));
            return;
        }
        if (exceedsPendingReduction(amend, posting)) {
            pending.awaitReduction(findReduction(amend, posting));
            return;
        }
        // That review closes the posting if nothing is left after the last unsettled amend.
        postings.queueReview(posting);
        if (pending.isUnsettled(row)
                && amend.quantity > escrow.getPostedQuantity(posting)
                && rules.canAmendTotal(posting, amend.quantity)) {
            settleIncrease(amend, posting);
        } else {
            executeOrForward(amend, posting, pending.isInherited(row));
        }
    }

    /** The increase adds nothing that can trade. Only its price depends on the checks. */
    private void settleIncrease(Request amend, int posting) {
        if (checkTarget(amend, posting) != Reason.NONE) {
            amend.price = Protocol.UNCHANGED;
        }
        maintenance.issueIntoDoubt(posting, amend.quantity - escrow.getPostedQuantity(posting));
        log.append(beginFinal(amend, EventType.AMENDED, posting).set(EventField.QUANTITY, amend.quantity));
        maintenance.reportInDoubtQuota(posting);
    }

    /** Makes a pending reduction final once the frozen shares cover it. */
    void reviewReduction(int row, Request amend) {
        int posting = findTarget(row, amend);
        boolean isCancelled = posting != NO_ROW && postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED);
        // Before the cancel, a lost home may have completed the reduction, and issued the frozen shares again.
        if (posting == NO_ROW || (isCancelled && !pending.hasUnsettledAmends(postings, posting))) {
            rejectReduction(row, amend, Reason.TARGET_CLOSED);
            return;
        }
        if (violatesMinFill(amend, posting)) {
            rejectReduction(row, amend, Reason.INVALID_QUANTITY);
            return;
        }
        // The other survivor may already have put a retired site's share in doubt.
        int frozenSites = pending.getAcknowledgingSites(row) & membership.getActiveSites();
        boolean isUndecided = escrow.hasUndecidedMove(posting);
        if (!isUndecided && tryAmendTotal(amend, posting, frozenSites)) {
            return;
        }
        if (isCancelled && !isUndecided) {
            rejectReduction(row, amend, Reason.TARGET_CLOSED);
        } else {
            pending.awaitAcknowledgements(row, findHoldingSites(posting) & ~pending.getAcknowledgingSites(row));
        }
    }

    private boolean hasLoggedTarget(Request amend) {
        return state.controls().getRulesVersion() >= Tombstones.TARGET_CHECK_RULES_VERSION
                && amend.targetRequestId != amend.requestId
                && state.requests().findFirstEventIndex(amend.accountId, amend.targetRequestId, amend.instrumentId) > 0;
    }

    /** Does the work of a sweep that has yet to reach {@code posting}, and returns whether that has cancelled it. */
    private boolean closeIfWithdrawn(int posting) {
        if (posting == NO_ROW
                || state.controls().getRulesVersion() < WITHDRAWAL_REVIEW_RULES_VERSION
                || !state.withdrawals().coversPosting(posting)) {
            return false;
        }
        withdrawnRows.reviewPosting(posting);
        return !postings.isLive(posting) || postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED);
    }

    /**
     * The review that closes a sold-out posting can be behind other work, and an increase must not revive it meanwhile.
     */
    private boolean closeIfSoldOut(Request amend, int posting) {
        if (posting == NO_ROW
                || postings.getHome(posting) != localSite
                || escrow.getRemaining(posting) > 0
                || state.controls().getRulesVersion() < SOLD_OUT_RULES_VERSION) {
            return false;
        }
        if (postings.hasAnyFlag(posting, Postings.FLAG_FROZEN)) {
            int row = findReduction(amend, posting);
            reviewReduction(row, supersededAmend.loadPending(pending, row));
        }
        maintenance.reviewPosting(posting);
        return !postings.isLive(posting);
    }

    private int findReduction(Request amend, int posting) {
        return pending.findReduction(
                amend.accountId, amend.targetRequestId, amend.instrumentId, postings.getPostingSite(posting));
    }

    private void executeOrForward(Request amend, int posting, boolean isInherited) {
        Reason reason = closeIfWithdrawn(posting) || closeIfSoldOut(amend, posting)
                ? Reason.TARGET_CLOSED
                : checkTarget(amend, posting);
        if (reason != Reason.NONE) {
            amend.reject(log, reason);
        } else if (postings.getHome(posting) != localSite
                || (amend.pendingTimestamp == Request.NOT_PENDING
                        && (pending.hasInheritedBacklog() || pending.hasUnsettledAmends(postings, posting)))) {
            log.append(beginPending(amend, EventType.AMEND_REQUESTED, posting)
                    .set(EventField.SITE, postings.getHome(posting)));
        } else if (amend.quantity == Protocol.UNCHANGED) {
            log.append(beginFinal(amend, EventType.REPRICED, posting)
                    .set(EventField.QUANTITY, escrow.getPostedQuantity(posting)));
        } else if (isInherited && exceedsPendingReduction(amend, posting)) {
            amend.reject(log, Reason.SITE_RETIRED);
        } else if (violatesMinFill(amend, posting)) {
            amend.reject(log, Reason.INVALID_QUANTITY);
        } else {
            long increase = amend.quantity - escrow.getPostedQuantity(posting);
            supersedeReduction(amend, posting);
            if (!tryAmendTotal(amend, posting, Sites.toSet(localSite))) {
                log.append(beginPending(amend, EventType.REDUCTION_STARTED, posting));
            } else if (isInherited && increase > 0) {
                maintenance.putIncreaseInDoubt(posting, increase);
            }
        }
    }

    /**
     * The lost home may have completed the reduction, and then issued the survivors' frozen shares to itself for
     * {@code amend}.
     */
    private boolean exceedsPendingReduction(Request amend, int posting) {
        return postings.hasAnyFlag(posting, Postings.FLAG_FROZEN)
                && amend.quantity > pending.getQuantity(findReduction(amend, posting));
    }

    private Reason checkTarget(Request amend, int posting) {
        if (posting == NO_ROW || postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED)) {
            return Reason.TARGET_CLOSED;
        }
        if (isStale(amend, postings.getLastAmendId(posting))) {
            return Reason.STALE_AMEND;
        }
        if (increasesOutsideBand(amend, posting)) {
            return Reason.PRICE_OUT_OF_BAND;
        }
        if (exceedsMaxValue(amend, posting)) {
            return Reason.ORDER_VALUE_LIMIT;
        }
        return rules.canAmendTotal(posting, amend.quantity) ? Reason.NONE : Reason.QUANTITY_LIMIT;
    }

    /** A gateway cannot check an amend that keeps the price. A reduction is always allowed. */
    private boolean increasesOutsideBand(Request amend, int posting) {
        return amend.price == Protocol.UNCHANGED
                && amend.quantity > escrow.getPostedQuantity(posting)
                && postings.getHome(posting) == localSite
                && state.controls()
                        .getInstruments()
                        .getPriceBand(amend.instrumentId)
                        .excludesPrice(findNewPrice(amend, posting));
    }

    /** Returns the price that {@code amend} would leave, which may be that of the reduction that it supersedes. */
    private long findNewPrice(Request amend, int posting) {
        long price = amend.price;
        if (price == Protocol.UNCHANGED && postings.hasAnyFlag(posting, Postings.FLAG_FROZEN)) {
            price = pending.getPrice(findReduction(amend, posting));
        }
        return price == Protocol.UNCHANGED ? postings.getPrice(posting) : price;
    }

    /**
     * A gateway cannot check an amend that keeps the price or the quantity. One that lowers the value is always
     * allowed.
     */
    private boolean exceedsMaxValue(Request amend, int posting) {
        InstrumentControls instruments = state.controls().getInstruments();
        if (postings.getHome(posting) != localSite || !instruments.hasMaxOrderValues()) {
            return false;
        }
        long postedQuantity = escrow.getPostedQuantity(posting);
        long price = findNewPrice(amend, posting);
        long quantity = amend.quantity == Protocol.UNCHANGED ? postedQuantity : amend.quantity;
        long value = instruments.computeValue(amend.instrumentId, price, quantity);
        if (value <= instruments.computeValue(amend.instrumentId, postings.getPrice(posting), postedQuantity)) {
            return false;
        }
        long maxValue = instruments.getMaxOrderValue(amend.instrumentId);
        return maxValue != 0 && value > maxValue;
    }

    /**
     * Ids order only the amends of one sender, so another process's larger id supersedes nothing. An amend that a
     * partition held up can be any distance behind its sender's later ones.
     */
    private boolean isStale(Request amend, long lastAmendId) {
        boolean wasDelayed = amend.pendingTimestamp != Request.NOT_PENDING
                && state.clock().getLastTimestamp() - amend.pendingTimestamp > MAX_PROMPT_FORWARD_NANOS;
        if (wasDelayed || state.controls().getRulesVersion() < Withdrawals.FIRST_RULES_VERSION) {
            return amend.requestId <= lastAmendId;
        }
        return amend.requestId == lastAmendId || RequestIdOrder.isEarlier(amend.requestId, lastAmendId);
    }

    /** Ends any pending reduction. If {@code amend} names no price, it takes over the reduction's. */
    private void supersedeReduction(Request amend, int posting) {
        if (postings.hasAnyFlag(posting, Postings.FLAG_FROZEN)) {
            int row = findReduction(amend, posting);
            if (amend.price == Protocol.UNCHANGED) {
                amend.price = pending.getPrice(row);
            }
            rejectReduction(row, supersededAmend.loadPending(pending, row), Reason.STALE_AMEND);
        }
    }

    /** Logs the final answer and returns true, unless more must be retired than the shares of {@code sites} hold. */
    private boolean tryAmendTotal(Request amend, int posting, int sites) {
        if (state.controls().getRulesVersion() >= PendingRequests.INHERITANCE_RULES_VERSION) {
            maintenance.reportInDoubtQuota(posting);
        }
        long total = Math.max(amend.quantity, escrow.getFilled(posting) + escrow.getInDoubt(posting));
        if (isBelowMinFill(posting, total)) {
            return false;
        }
        int retiringSites = escrow.getMinFillQuantity(posting) > 0 ? Sites.toSet(localSite) : sites;
        long excess = Math.max(0, escrow.getPostedQuantity(posting) - total);
        Event amended = beginFinal(amend, EventType.AMENDED, posting).set(EventField.QUANTITY, total);
        for (int distance = 0; distance < MAX_SITE_COUNT; distance++) {
            int site = (localSite + distance) % MAX_SITE_COUNT;
            if (Sites.contains(retiringSites, site)) {
                long retired = Math.min(
                        excess, site == localSite ? escrow.getSpendableShare(posting) : escrow.getShare(posting, site));
                amended.set(EventField.getQuantityField(site), retired);
                excess -= retired;
            }
        }
        if (excess == 0) {
            log.append(amended);
        }
        return excess == 0;
    }

    /**
     * Returns whether the amend would leave the home too little, and no transfer from another site would change that.
     */
    private boolean violatesMinFill(Request amend, int posting) {
        return isBelowMinFill(posting, amend.quantity)
                && (amend.quantity > escrow.getPostedQuantity(posting)
                        || escrow.getSpendableShare(posting) == escrow.getRemaining(posting));
    }

    /**
     * Returns whether a change of the home's share alone to {@code total} would leave it below the minimum fill
     * quantity.
     */
    private boolean isBelowMinFill(int posting, long total) {
        long share = escrow.getSpendableShare(posting) + total - escrow.getPostedQuantity(posting);
        return share > 0 && share < escrow.getMinFillQuantity(posting);
    }

    private int findHoldingSites(int posting) {
        int sites = Sites.EMPTY_SET;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            sites |= escrow.getHolding(posting, site) > 0 ? Sites.toSet(site) : Sites.EMPTY_SET;
        }
        return sites;
    }

    private int findTarget(int row, Request amend) {
        return escrow.findPosting(
                amend.accountId, amend.targetRequestId, amend.instrumentId, pending.getPostingSite(row));
    }

    private void rejectReduction(int row, Request amend, Reason reason) {
        log.append(amend.beginAnswer(log, EventType.REDUCTION_REJECTED, pending.getPostingSite(row))
                .set(EventField.REASON, reason.value()));
    }

    private Event beginPending(Request amend, EventType type, int posting) {
        return amend.beginAnswer(log, type, postings.getPostingSite(posting))
                .set(EventField.PRICE, amend.price)
                .set(EventField.QUANTITY, amend.quantity);
    }

    private Event beginFinal(Request amend, EventType type, int posting) {
        return amend.beginAnswer(log, type, postings.getPostingSite(posting))
                .set(EventField.SIDE, postings.getSide(posting).value())
                .set(EventField.PRICE, amend.price == Protocol.UNCHANGED ? postings.getPrice(posting) : amend.price);
    }
}
