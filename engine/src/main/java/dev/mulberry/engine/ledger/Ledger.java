package dev.mulberry.engine.ledger;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestIdOrder;

/**
 * Applies an event of any origin. It never appends one: whatever this site owes in response is queued for review.
 *
 * <p>An event that moves quota always finds its posting, because a posting closes only when no site can move any. Other
 * events may be concurrent with the close, and then change no posting.
 */
final class Ledger {
    private static final int REDUCTION_ID_RULES_VERSION = 5;
    private static final int REDUCTION_TIMESTAMP_RULES_VERSION = 7;

    private final ShardState state;
    private final Postings postings;
    private final Escrow escrow;
    private final Reserves reserves;
    private final PendingRequests pending;
    private final Tombstones tombstones;

    Ledger(ShardState state) {
        this.state = state;
        postings = state.postings();
        escrow = state.escrow();
        reserves = state.reserves();
        pending = state.pending();
        tombstones = new Tombstones(state);
    }

    void apply(int origin, long index, Event event) {
        switch (event.getType()) {
            case FILL -> applyFill(origin, event);
            case FILL_BUSTED -> state.busts().applyBust(origin, index, event);
            case IMPORTED -> {
                reserves.applyAcknowledgement(origin);
                pending.applyAcknowledgement(origin);
            }
            case POSTED -> applyPosted(origin, event);
            case PRIORITY_INHERITED -> {
                int posting = requirePosting(event, event.getAccountId(), event.getRequestId(), origin);
                postings.repositionPosting(
                        posting, postings.getPrice(posting), event.get(EventField.PRIORITY_TIMESTAMP));
            }
            case LOT_SIZE_SET ->
                escrow.getLots().setLoggedLotSize(origin, event.getInstrumentId(), event.getInt(EventField.QUANTITY));
            case MIN_FILL_SET ->
                escrow.getLots()
                        .setLoggedMinFillQuantity(origin, event.getInstrumentId(), event.getInt(EventField.QUANTITY));
            case REPRICED, AMENDED -> applyAmended(origin, event);
            case REJECTED -> pending.removeAnswered(PendingRequests.KIND_FORWARDED_AMEND, origin, event);
            case AMEND_REQUESTED -> applyAmendRequested(origin, index, event);
            case REDUCTION_STARTED -> applyReductionStarted(origin, index, event);
            case REDUCTION_REJECTED -> {
                pending.removeAnswered(PendingRequests.KIND_REDUCTION, origin, event);
                setFlag(event, Postings.FLAG_FROZEN, false);
            }
            case CANCEL_PENDING -> applyCancelPending(origin, index, event);
            case CANCELLED, TOMBSTONE_REMOVED -> applyCancelled(origin, event);
            case ORDER_CANCELLED -> pending.markAnswered(event);
            case TARGET_CHECKED -> pending.applyTargetCheck(origin, event);
            case POSTING_CLOSED -> closePostings(event);
            case SUSPENDED, RESUMED -> {
                if (origin == state.getLocalSite()) {
                    setFlag(event, Postings.FLAG_SUSPENDED, event.getType() == EventType.SUSPENDED);
                }
            }
            case IN_DOUBT -> setFlag(event, Postings.FLAG_IN_DOUBT_UNREPORTED, false);
            case INCREASE_IN_DOUBT ->
                escrow.moveShareIntoDoubt(
                        requirePosting(
                                event,
                                event.getAccountId(),
                                event.getRequestId(),
                                event.getInt(EventField.POSTING_SITE)),
                        origin,
                        event.get(EventField.QUANTITY));
            case ISSUED_IN_DOUBT -> {
                int posting = findPosting(event, event.getRequestId());
                if (posting != NO_ROW) {
                    escrow.issueIntoDoubt(posting, event.get(EventField.QUANTITY));
                }
            }
            case TRANSFER -> applyItems(origin, index, event);
            case PARK, RELEASE, ROLLOVER, FENCE_VOTE -> applyReserveEvent(origin, index, event);
            case SITE_RETIRED -> {
                if (state.membership().applyRetireVote(origin, event.getInt(EventField.SITE))) {
                    reserves.applyClosure(event.getInt(EventField.SITE));
                    state.allowances()
                            .getDays()
                            .recordClosure(
                                    event.getTimestamp(), state.controls().getRulesVersion());
                    pending.queueInheritedAmends();
                }
            }
            case SITE_JOINED ->
                state.membership().applyJoinVote(origin, event.getInt(EventField.SITE), event.getTimestamp());
            case PROXY_JOIN_VOTE -> applyProxyJoinVote(origin, event);
            case VENUE_RESTORED -> applyRestore(event);
            case ORDER_QUEUED,
                    ORDER_RESTING,
                    ORDER_EXPIRED,
                    MASS_CANCEL_ACCEPTED,
                    MASS_CANCELLED,
                    MASS_CANCEL_APPLIED,
                    ACCOUNT_WITHDRAWN,
                    VENUE_CLOSED,
                    POSTINGS_WITHDRAWN,
                    CUTOFFS_APPLIED,
                    QUOTA_REQUESTED,
                    FIRM_QUOTA_REQUESTED,
                    QUOTE_PROTECTION_TRIGGERED,
                    FILLS_CLAIMED,
                    EARLIER_FILLS_CLAIMED,
                    FRONTIER_MARKER,
                    OPERATOR_CANCEL,
                    PRE_OPEN_STARTED,
                    PRE_OPEN_ENDED,
                    TRADING_HALTED,
                    TRADING_RESUMED -> {}
        }
    }

    private void applyFill(int origin, Event fill) {
        int posting = requirePosting(
                fill,
                fill.getPostingAccountId(),
                fill.get(EventField.POSTING_REQUEST_ID),
                fill.getInt(EventField.POSTING_SITE));
        escrow.applyFill(posting, origin, fill.get(EventField.QUANTITY));
    }

    private void applyRestore(Event restored) {
        for (int site = 0; site < state.settings().siteCount(); site++) {
            state.membership()
                    .applyRestore(
                            site,
                            restored.get(EventField.getIndexField(site)),
                            restored.getInt(EventField.INCARNATION),
                            restored.getTimestamp());
        }
        reserves.applyRestore();
        pending.queueInheritedAmends();
    }

    private void applyProxyJoinVote(int origin, Event vote) {
        int joiningSite = vote.getInt(EventField.SITE);
        int lostSite = Sites.getThirdSite(origin, joiningSite);
        reserves.applyProxyJoinVote(lostSite);
        state.membership().applyJoinVote(lostSite, joiningSite, vote.getTimestamp());
    }

    private void applyPosted(int origin, Event posted) {
        state.withdrawals().recordPosting(escrow.openPosting(origin, posted), posted.getTimestamp());
        if (pending.hasTombstone(posted.getAccountId(), posted.getRequestId(), posted.getInstrumentId())) {
            setFlag(posted, posted.getRequestId(), origin, Postings.FLAG_CANCELLED, true);
        }
    }

    private void applyAmendRequested(int origin, long index, Event event) {
        int home = event.getInt(EventField.SITE);
        int owner = state.membership().isClosed(home) ? Sites.getFirstPeer(home) : home;
        int row = pending.add(PendingRequests.KIND_FORWARDED_AMEND, origin, index, owner, event);
        if (owner != home) {
            pending.markUnsettled(row);
        }
    }

    private void applyReductionStarted(int origin, long index, Event event) {
        int posting = requireTarget(event);
        recordAmendId(posting, event.getRequestId());
        escrow.setFlag(posting, Postings.FLAG_FROZEN, true);
        if (state.controls().getRulesVersion() >= REDUCTION_TIMESTAMP_RULES_VERSION) {
            postings.setReductionTimestamp(posting, event.getTimestamp());
        }
        pending.removeAnswered(PendingRequests.KIND_FORWARDED_AMEND, origin, event);
        pending.add(PendingRequests.KIND_REDUCTION, origin, index, origin, event);
    }

    private void applyAmended(int origin, Event event) {
        int posting = findPosting(event, event.getTargetRequestId());
        if (posting == NO_ROW && state.membership().countClosures() > 0) {
            // A survivor that was still under rules version 6 has ended the posting without awaiting this answer.
            pending.removeAnswered(PendingRequests.KIND_FORWARDED_AMEND, origin, event);
            pending.removeAnswered(PendingRequests.KIND_REDUCTION, origin, event);
            return;
        }
        requireLive(event, posting);
        boolean frozen = postings.hasAnyFlag(posting, Postings.FLAG_FROZEN);
        if (frozen && event.getType() == EventType.REPRICED) {
            pending.clearPrice(pending.findReduction(
                    event.getAccountId(),
                    event.getTargetRequestId(),
                    event.getInstrumentId(),
                    postings.getPostingSite(posting)));
        }
        boolean endsReduction = frozen && event.getType() == EventType.AMENDED;
        pending.removeAnswered(
                endsReduction ? PendingRequests.KIND_REDUCTION : PendingRequests.KIND_FORWARDED_AMEND, origin, event);
        // The start of a reduction has recorded its id, and a later change of the price may have replaced that.
        if (!endsReduction || state.controls().getRulesVersion() < REDUCTION_ID_RULES_VERSION) {
            recordAmendId(posting, event.getRequestId());
        }
        escrow.amendPosting(posting, origin, event);
    }

    private void recordAmendId(int posting, long requestId) {
        boolean keepsHighest = state.controls().getRulesVersion() < Withdrawals.FIRST_RULES_VERSION;
        long lastAmendId = postings.getLastAmendId(posting);
        // A reduction can become final after a later change of the price.
        if (keepsHighest ? requestId > lastAmendId : !RequestIdOrder.isEarlier(requestId, lastAmendId)) {
            postings.setLastAmendId(posting, requestId);
        }
    }

    private void applyCancelPending(int origin, long index, Event event) {
        int row = pending.add(PendingRequests.KIND_CANCEL, origin, index, origin, event);
        setFlag(event, Postings.FLAG_CANCELLED, true);
        if (event.get(EventField.POSTING_SITE) == Event.UNKNOWN_SITE) {
            tombstones.applyTombstone(row, event);
        }
    }

    /** With a reason, the origin saw no live target, and a posting with an equal id from another site stays. */
    private void applyCancelled(int origin, Event event) {
        pending.removeAnswered(PendingRequests.KIND_CANCEL, origin, event);
        if (event.getReason() == Reason.NONE) {
            closePostings(event);
        }
    }

    /** An event of an epoch that has ended was concurrent with its end, and is void. */
    private void applyReserveEvent(int origin, long index, Event event) {
        int custodian = event.getType() == EventType.FENCE_VOTE ? event.getInt(EventField.SITE) : origin;
        if (event.get(EventField.EPOCH) != reserves.getEpoch(custodian)) {
            return;
        }
        switch (event.getType()) {
            case FENCE_VOTE -> reserves.applyVote(origin, index, custodian);
            case ROLLOVER -> reserves.applyRollover(origin, index);
            default -> applyItems(origin, index, event);
        }
    }

    private void applyItems(int origin, long index, Event event) {
        int recipient = event.getInt(EventField.SITE);
        if (recipient < 0 || recipient >= state.settings().siteCount()) {
            throw new IllegalStateException("event names unknown site " + recipient + ": " + event);
        }
        for (int item = 0; item < event.getItemCount(); item++) {
            int posting = requirePosting(
                    event, event.getItemAccountId(item), event.getItemRequestId(item), event.getItemPostingSite(item));
            long quantity = event.getItemQuantity(item);
            if (event.getType() == EventType.TRANSFER) {
                escrow.applyTransfer(posting, origin, recipient, quantity);
                state.recentTransfers().add(posting, origin, index, recipient, quantity);
            } else {
                reserves.applyMove(
                        origin,
                        index,
                        posting,
                        event.getType() == EventType.PARK ? Reserves.TO_RESERVE : recipient,
                        quantity);
            }
        }
    }

    private void setFlag(Event event, int flag, boolean value) {
        setFlag(event, getPostingRequestId(event), event.getInt(EventField.POSTING_SITE), flag, value);
    }

    private void setFlag(Event event, long postingRequestId, int postingSite, int flag, boolean value) {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            int posting = findIfNamed(event, postingRequestId, postingSite, site);
            if (posting != NO_ROW) {
                escrow.setFlag(posting, flag, value);
            }
        }
    }

    private void closePostings(Event event) {
        pending.queueReviewsOfTarget(event.getAccountId(), getPostingRequestId(event), event.getInstrumentId());
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            int posting = findIfNamed(event, getPostingRequestId(event), event.getInt(EventField.POSTING_SITE), site);
            if (posting != NO_ROW) {
                escrow.closePosting(posting);
            }
        }
    }

    /** An unknown posting site names the postings of all sites. */
    private int findIfNamed(Event event, long postingRequestId, int namedSite, int site) {
        if (namedSite != site && namedSite != Event.UNKNOWN_SITE) {
            return NO_ROW;
        }
        return escrow.findPosting(event.getAccountId(), postingRequestId, event.getInstrumentId(), site);
    }

    private int findPosting(Event event, long postingRequestId) {
        return escrow.findPosting(
                event.getAccountId(), postingRequestId, event.getInstrumentId(), event.getInt(EventField.POSTING_SITE));
    }

    private int requireTarget(Event event) {
        return requirePosting(
                event, event.getAccountId(), event.getTargetRequestId(), event.getInt(EventField.POSTING_SITE));
    }

    private int requirePosting(Event event, int accountId, long requestId, int postingSite) {
        int posting = escrow.findPosting(accountId, requestId, event.getInstrumentId(), postingSite);
        requireLive(event, posting);
        return posting;
    }

    private void requireLive(Event event, int posting) {
        if (posting == NO_ROW) {
            throw new IllegalStateException(
                    "event names a posting that is not live at site " + state.getLocalSite() + ": " + event);
        }
    }

    private static long getPostingRequestId(Event event) {
        return event.getType().hasField(EventField.TARGET_REQUEST_ID)
                ? event.getTargetRequestId()
                : event.getRequestId();
    }
}
