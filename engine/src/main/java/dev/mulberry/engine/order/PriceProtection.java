package dev.mulberry.engine.order;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.policy.Discount;
import dev.mulberry.engine.policy.Policies;
import dev.mulberry.engine.policy.QuotaMover;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.SumTrees;

/**
 * Finds an order's reference posting: the best one of which it could get more from this site's reserve or from a peer.
 * The order fills only within its bound of that price until its quota wait ends. See
 * journal/decisions/price-protection.md.
 */
final class PriceProtection {
    private final ShardState state;
    private final Postings postings;
    private final SumTrees trees;
    private final Escrow escrow;
    private final Policies policies;
    private final QuotaMover mover;
    private final SearchLimit search;
    private final Matcher matcher;
    private final int localSite;

    PriceProtection(ShardState state, Policies policies, QuotaMover mover, SearchLimit search, Matcher matcher) {
        this.matcher = matcher;
        this.state = state;
        postings = state.postings();
        trees = postings.getTrees();
        escrow = state.escrow();
        this.policies = policies;
        this.mover = mover;
        this.search = search;
        localSite = state.getLocalSite();
    }

    /** Returns the reference posting, or {@code NO_ROW} if none could restrict the order. */
    int findReferencePosting(Order order) {
        if (state.settings().siteCount() == 1) {
            return NO_ROW;
        }
        long remaining = order.getRemaining();
        int posting = trees.findFirstWeighted(order.getBook(), Postings.WEIGHT_OFFERED);
        for (int visitedCount = 0; posting != NO_ROW && search.tryVisitRow(visitedCount); visitedCount++) {
            if (state.isBlocked(order.getFirmId(), posting) || matcher.stopIfUntradable(posting)) {
                posting = trees.findNextWeighted(posting, Postings.WEIGHT_OFFERED);
                continue;
            }
            matcher.creditReclaimedReserve(posting);
            long share = escrow.hasPredecessorBalances(posting) ? 0 : escrow.getSpendableShare(posting);
            long spendable = escrow.getMinFillQuantity(posting) == 0
                    ? Math.min(remaining, share)
                    : escrow.computeFillQuantity(posting, share, remaining, 1);
            if (spendable < remaining) {
                if (order.computeProtectedRank(postings.getRank(posting)) == order.getLimitRank()) {
                    return NO_ROW;
                }
                if (escrow.computeFillQuantity(posting, share + sumObtainableQuota(order, posting), remaining, 1)
                        > spendable) {
                    return posting;
                }
            }
            remaining -= escrow.isValidFillSize(posting, spendable) ? spendable : 0;
            posting = remaining > 0 ? findNextCandidate(order, posting, remaining) : NO_ROW;
        }
        return NO_ROW;
    }

    /**
     * Without minimums and blocks, the peers' quota is summed by price, so the rest of a price level matters only where
     * this site holds some.
     */
    private int findNextCandidate(Order order, int posting, long remaining) {
        int book = order.getBook();
        if (examinesEachPosting(order)) {
            return trees.findNextEligible(posting, Postings.WEIGHT_OFFERED, remaining);
        }
        long rank = postings.getRank(posting);
        int nextLocal = trees.findNextWeighted(posting, localSite);
        return nextLocal != NO_ROW && postings.getRank(nextLocal) == rank
                ? nextLocal
                : trees.findByPrefixSum(
                        book, Postings.WEIGHT_OFFERED, trees.sumThrough(book, Postings.WEIGHT_OFFERED, rank));
    }

    /** Returns how much could be added to this site's share at the posting's price within the order's quota wait. */
    private long sumObtainableQuota(Order order, int posting) {
        boolean waitsForRoundTrip = order.getQuotaWaitNanos() >= state.getMaxRoundTripNanos();
        long quantity = mover.isReserveUsable() && (waitsForRoundTrip || mover.isReleaseImmediate())
                ? escrow.getHolding(posting, localSite) - escrow.getSpendableShare(posting)
                : 0;
        if (waitsForRoundTrip && policies.getCurrent().allowsGathering()) {
            quantity += getUnsoldHolding(order, posting, Sites.getFirstPeer(localSite))
                    + getUnsoldHolding(order, posting, Sites.getSecondPeer(localSite));
        }
        return quantity;
    }

    /**
     * Returns what {@code peer} holds at the posting's price, or 0 if it is unavailable or will have sold that before a
     * request arrives.
     */
    private long getUnsoldHolding(Order order, int posting, int peer) {
        int book = order.getBook();
        if (!state.contacts().isAvailable(peer)) {
            return 0;
        }
        long holding = trees.sumThrough(book, peer, postings.getRank(posting));
        if (postings.getMinQuantity(posting) <= policies.getForecast().getMeanOrderQuantity(book)
                && holding <= policies.getCurrent().estimateSales(book, peer, Discount.FILLS)) {
            return 0;
        }
        return examinesEachPosting(order) ? escrow.getHolding(posting, peer) : holding;
    }

    private boolean examinesEachPosting(Order order) {
        return state.books().hasMinimums(order.getBook()) || state.mayBlockFirm(order.getFirmId());
    }
}
