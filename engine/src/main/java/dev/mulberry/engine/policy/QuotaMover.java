package dev.mulberry.engine.policy;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.state.SumTrees;

/**
 * Turns proposals into TRANSFER, PARK and RELEASE events. Each quantity is clamped to what this site holds and may
 * move, and a proposal with an invalid recipient moves nothing.
 *
 * <p>Proposals of one kind for one instrument and recipient share an event until {@link #flush}, which the caller must
 * invoke before anything else changes those postings.
 */
public final class QuotaMover {
    private final ShardState state;
    private final Postings postings;
    private final Escrow escrow;
    private final EventLog log;
    private final int localSite;

    /** Transfers and parks both spend the share, so they use one batch and cannot overdraw it together. */
    private final Batch shareBatch = new Batch();

    private final Batch reserveBatch = new Batch();

    /** Every match flushes, and few have moved quota. Valid during one step, so not part of the state. */
    private boolean mayHaveItems;

    public QuotaMover(ShardState state, EventLog log) {
        this.state = state;
        postings = state.postings();
        escrow = state.escrow();
        this.log = log;
        localSite = state.getLocalSite();
    }

    public boolean isReserveUsable() {
        return state.isReserveUsable();
    }

    /** Returns whether a release takes effect without a peer, as it does while a site is retired. */
    public boolean isReleaseImmediate() {
        return state.membership().hasClosedPeer(localSite);
    }

    /** Gives share to another site and returns the quantity given. */
    public long transferShare(int posting, int recipient, long quantity) {
        boolean allowed = recipient != localSite && isValidRecipient(recipient) && isMovable(posting, recipient);
        return allowed ? shareBatch.addItem(EventType.TRANSFER, posting, recipient, quantity) : 0;
    }

    /** Moves share to the reserve and returns the quantity parked. */
    public long parkShare(int posting, long quantity) {
        return isReserveUsable() && isMovable(posting, localSite)
                ? shareBatch.addItem(EventType.PARK, posting, localSite, quantity)
                : 0;
    }

    /** Moves reserve to a site's share and returns the quantity. A frozen posting's reserve can only return here. */
    public long releaseReserve(int posting, int recipient, long quantity) {
        boolean movable = recipient == localSite
                ? !postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED)
                : isMovable(posting, recipient);
        boolean allowed =
                movable && escrow.getReleasableReserve(posting) > 0 && isReserveUsable() && isValidRecipient(recipient);
        return allowed ? reserveBatch.addItem(EventType.RELEASE, posting, recipient, quantity) : 0;
    }

    /** Moves quota to a site's share and returns the quantity. Reserve goes first, so that this site can still fill. */
    public long moveQuota(int posting, int recipient, long quantity) {
        long released = releaseReserve(posting, recipient, quantity);
        return released + transferShare(posting, recipient, quantity - released);
    }

    /**
     * Moves about {@code quantity} of the reserves up to {@code limitRank} that {@code order} can fill to this site's
     * share, and flushes.
     */
    public void releaseBestReserves(Order order, long limitRank, long quantity, SearchLimit search) {
        moveQuotaAfter(
                0, order.getBook(), limitRank, order.getRemaining(), order.getFirmId(), localSite, quantity, search);
    }

    /**
     * Moves about {@code quantity} of the postings that {@code clientFirmId} may trade to the share of
     * {@code recipient}, best price first, and flushes. It keeps {@code withheldQuantity} of the best prices here. A
     * posting with a dealer's minimum moves whole, and only if an order of {@code orderQuantity} can fill it.
     */
    void moveQuotaAfter(
            long withheldQuantity,
            int book,
            long limitRank,
            long orderQuantity,
            int clientFirmId,
            int recipient,
            long quantity,
            SearchLimit search) {
        SumTrees trees = postings.getTrees();
        // The postings whose quota an earlier step has moved are fills of the order, which the search limit bounds.
        boolean passesMovedPostings = state.controls().getRulesVersion() >= Policies.CONTENTION_RULES_VERSION;
        long missing = quantity;
        int skippedCount = 0;
        int visitedCount = 0;
        int posting = trees.findByPrefixSum(book, localSite, withheldQuantity);
        long firstRank = posting == NO_ROW ? 0 : postings.getRank(posting);
        long firstRankSurplus = withheldQuantity == 0
                ? Long.MAX_VALUE
                : trees.sumThrough(book, localSite, firstRank) - withheldQuantity;
        while (posting != NO_ROW
                && missing > 0
                && postings.getRank(posting) <= limitRank
                && skippedCount < Matcher.MAX_SKIPPED_POSTINGS
                && search.tryVisitRow(visitedCount++)) {
            long moved = 0;
            boolean isBlocked = state.isBlocked(clientFirmId, posting);
            boolean isFillable = !isBlocked
                    && escrow.isValidFillSize(posting, Math.min(orderQuantity, escrow.getRemaining(posting)));
            if (isFillable) {
                long proposed = postings.getMinQuantity(posting) > escrow.getMinFillQuantity(posting)
                        ? Long.MAX_VALUE
                        : state.controls().getInstruments().roundUpToLot(postings.getInstrumentId(posting), missing);
                moved = moveQuota(
                        posting,
                        recipient,
                        postings.getRank(posting) == firstRank
                                ? Math.min(proposed, firstRankSurplus - (quantity - missing))
                                : proposed);
            }
            missing -= moved;
            skippedCount += (moved == 0 && !isBlocked && !(isFillable && passesMovedPostings)) ? 1 : 0;
            posting = trees.findNextEligible(posting, localSite, orderQuantity);
        }
        flush();
    }

    /** Proposes to send a share that is below the posting's minimum to its home, where such fragments add up. */
    public void returnFragment(int posting) {
        long share = escrow.getSpendableShare(posting);
        if (!escrow.isValidFillSize(posting, share) && state.contacts().isReachable(postings.getHome(posting))) {
            transferShare(posting, postings.getHome(posting), share);
        }
    }

    public void flush() {
        if (mayHaveItems) {
            mayHaveItems = false;
            shareBatch.flush();
            reserveBatch.flush();
        }
    }

    /**
     * After acknowledging a cancel or a reduction, a site must leave its quota where the requester believes it is.
     * Under a minimum fill quantity, the home retires only its own share, and so collects the others.
     */
    private boolean isMovable(int posting, int recipient) {
        if (!postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED | Postings.FLAG_FROZEN)) {
            return true;
        }
        return !postings.hasAnyFlag(posting, Postings.FLAG_CANCELLED)
                && escrow.getMinFillQuantity(posting) > 0
                && recipient == postings.getHome(posting)
                && recipient != localSite;
    }

    /**
     * Makes a move and what it leaves each 0 or at least {@code minFillQuantity}. A park shrinks, and what an order
     * awaits grows.
     */
    private static long applyMinFillQuantity(EventType type, long minFillQuantity, long quantity, long available) {
        if (minFillQuantity == 0 || quantity == 0 || quantity == available) {
            return quantity;
        }
        if (type == EventType.PARK) {
            long parked = Math.min(quantity, available - minFillQuantity);
            return parked < minFillQuantity ? 0 : parked;
        }
        long moved = Math.max(quantity, minFillQuantity);
        return available - moved < minFillQuantity ? available : moved;
    }

    private boolean isValidRecipient(int site) {
        return site >= 0 && state.membership().isActive(site);
    }

    /** One event under construction. The ledger does not reflect it yet, so it names each posting at most once. */
    private final class Batch {
        private final Event event = new Event();
        private final int[] itemPostings = new int[Event.MAX_ITEM_COUNT];

        long addItem(EventType type, int posting, int recipient, long proposedQuantity) {
            // The home may already have closed the posting, which no move may follow.
            if (state.withdrawals().getCloseWatermarks().coversPosting(posting)) {
                return 0;
            }
            int instrumentId = postings.getInstrumentId(posting);
            int site = type == EventType.PARK ? 0 : recipient;
            if (event.getType() != type
                    || event.getInstrumentId() != instrumentId
                    || event.get(EventField.SITE) != site
                    || !canAddItem(posting)) {
                flush();
            }
            escrow.applyTransitions(posting);
            long available = type == EventType.RELEASE
                    ? escrow.getReleasableReserve(posting)
                    : escrow.getSpendableShare(posting);
            long quantity = proposedQuantity >= available
                    ? available
                    : state.controls().getInstruments().roundDownToLot(instrumentId, Math.max(0, proposedQuantity));
            quantity = applyMinFillQuantity(type, escrow.getMinFillQuantity(posting), quantity, available);
            if (quantity == 0) {
                return 0;
            }
            if (event.getItemCount() == 0) {
                long epoch = type == EventType.TRANSFER ? 0 : state.reserves().getEpoch(localSite);
                event.reset(type)
                        .set(EventField.INSTRUMENT_ID, instrumentId)
                        .set(EventField.SITE, site)
                        .set(EventField.EPOCH, epoch);
            }
            mayHaveItems = true;
            itemPostings[event.getItemCount()] = posting;
            event.addItem(
                    postings.getAccountId(posting),
                    postings.getRequestId(posting),
                    postings.getPostingSite(posting),
                    quantity);
            return quantity;
        }

        void flush() {
            if (event.getItemCount() > 0) {
                postings.setExpectedPosting(itemPostings[0]);
                log.append(event);
                event.reset(event.getType());
            }
        }

        private boolean canAddItem(int posting) {
            for (int item = 0; item < event.getItemCount(); item++) {
                if (itemPostings[item] == posting) {
                    return false;
                }
            }
            return event.getItemCount() < Event.MAX_ITEM_COUNT;
        }
    }
}
