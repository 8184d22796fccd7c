package dev.mulberry.engine.matching;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.PassOverCause;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.ledger.Suspensions;

/**
 * Adds to an order's events the best price that the order could have had at any site, as far as this site knows. It
 * changes no state and spends no budget, so it cannot change a match. See journal/decisions/order-record.md.
 */
public final class PriceEvidence {
    private static final int MAX_SKIPPED_POSTINGS = 64;

    /** The result of a search that reached {@link #MAX_SKIPPED_POSTINGS}. */
    private static final int UNKNOWN_POSTING = -1;

    private final ShardState state;
    private final Postings postings;
    private final Escrow escrow;
    private final Suspensions suspensions;
    private final EventLog log;

    public PriceEvidence(ShardState state, EventLog log) {
        this.state = state;
        postings = state.postings();
        escrow = state.escrow();
        suspensions = new Suspensions(state, log);
        this.log = log;
    }

    /** Adds the best price of its book to {@code event}, with which {@code order} queues, rests or expires. */
    public Event addBestPrice(Event event, Order order) {
        int best = log.hasTrailers() ? findBestPosting(order, Long.MAX_VALUE) : NO_ROW;
        if (best != NO_ROW && best != UNKNOWN_POSTING) {
            log.getTrailerWriter().addBestPrice(event, postings.getPrice(best));
        }
        return event;
    }

    /** Adds to {@code fill} the best price that is better than that of {@code posting}, if there is one. */
    Event addPassedPrice(Event fill, Order order, int posting) {
        long fillRank = postings.getRank(posting);
        int best = log.hasTrailers() ? findBestPosting(order, fillRank - 1) : NO_ROW;
        if (best == UNKNOWN_POSTING) {
            log.getTrailerWriter().addPassedPrice(fill, 0, PassOverCause.SEARCH_LIMIT);
        } else if (best != NO_ROW) {
            log.getTrailerWriter()
                    .addPassedPrice(fill, postings.getPrice(best), findCause(fill, order, best, fillRank));
        }
        return fill;
    }

    private int findBestPosting(Order order, long maxRank) {
        int posting = postings.getTrees().findFirstWeighted(order.getBook(), Postings.WEIGHT_OFFERED);
        for (int skippedCount = 0; posting != NO_ROW && postings.getRank(posting) <= maxRank; skippedCount++) {
            if (isTradable(order, posting)) {
                return posting;
            }
            if (skippedCount == MAX_SKIPPED_POSTINGS) {
                return UNKNOWN_POSTING;
            }
            posting = postings.getTrees().findNextWeighted(posting, Postings.WEIGHT_OFFERED);
        }
        return NO_ROW;
    }

    /** The trader reads the record, so it must not reveal a price that the trader's book hides. */
    private boolean isTradable(Order order, int posting) {
        return !state.isBlocked(order.getFirmId(), posting)
                && !state.withdrawals().coversPosting(posting)
                && !suspensions.isOverdue(posting);
    }

    private PassOverCause findCause(Event fill, Order order, int better, long fillRank) {
        long orderQuantity = order.getRemaining() + fill.get(EventField.QUANTITY);
        if (escrow.computeFillQuantity(better, escrow.getRemaining(better), orderQuantity, 1) == 0) {
            return PassOverCause.MINIMUM_QUANTITY;
        }
        if (!order.hasPriceProtection()) {
            return PassOverCause.PROTECTION_OFF;
        }
        if (fillRank <= order.computeProtectedRank(postings.getRank(better))) {
            return PassOverCause.WITHIN_BOUND;
        }
        if (!isHeldByAvailableSite(better)) {
            return PassOverCause.SITE_UNREACHABLE;
        }
        if (order.getQuotaWaitNanos() < state.getMaxRoundTripNanos()) {
            return PassOverCause.WAIT_TOO_SHORT;
        }
        return fill.hasFlag(Event.FLAG_QUEUED) ? PassOverCause.QUOTA_NOT_RECEIVED : PassOverCause.QUOTA_UNOBTAINABLE;
    }

    /** This site's reserve is out of reach while no peer can choose its release. */
    private boolean isHeldByAvailableSite(int posting) {
        for (int site = 0; site < state.settings().siteCount(); site++) {
            boolean isAvailable = site == state.getLocalSite()
                    ? state.isReserveUsable()
                    : state.contacts().isAvailable(site);
            if (isAvailable && escrow.getHolding(posting, site) > 0) {
                return true;
            }
        }
        return false;
    }
}
