package dev.mulberry.engine.block;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.FrozenPostings;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.policy.Policies;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.protocol.Protocol;

/** Finds the best price that an order could have once the pending reductions of its book have ended. */
public final class PendingReductions {
    private final ShardState state;
    private final Postings postings;
    private final Escrow escrow;
    private final Claim orderClaim = new Claim();

    /** The results of the last search. Valid during one step, so not part of the state. */
    private long bestRank;

    private long latestTimestamp;

    public PendingReductions(ShardState state) {
        this.state = state;
        postings = state.postings();
        escrow = state.escrow();
    }

    /**
     * Returns the best rank that a posting which was frozen by {@code maxTimestamp} will offer to {@code order}, or
     * {@link Postings#NO_RANK}.
     */
    public long findBestRank(Order order, long maxTimestamp) {
        return postings.getFrozenPostings().containsBook(order.getBook())
                        && state.controls().getRulesVersion() >= Policies.CONTENTION_RULES_VERSION
                ? searchFrozenPostings(order, maxTimestamp)
                : Postings.NO_RANK;
    }

    /** Returns the timestamp of the latest reduction that {@code claim} can use, or 0. */
    long findLatestTimestamp(int book, Claim claim) {
        sumFrozenQuantity(book, claim, Long.MAX_VALUE);
        return latestTimestamp;
    }

    /** Returns what the postings that were frozen by {@code maxTimestamp} will offer to {@code claim}. */
    long sumFrozenQuantity(int book, Claim claim, long maxTimestamp) {
        bestRank = claim.limitRank;
        latestTimestamp = 0;
        // An iterator would be the only allocation of a claim.
        if (!postings.getFrozenPostings().containsBook(book)) {
            return 0;
        }
        long frozenQuantity = 0;
        int visitedCount = 0;
        for (FrozenPostings.Entry entry : postings.getFrozenPostings().listEntries(book)) {
            if (visitedCount++ == SearchLimit.SHORT_WALK_ROWS) {
                break;
            }
            state.budget().spendRows(1);
            int posting = entry.posting();
            int reduction = findReachableReduction(claim, posting);
            if (reduction == NO_ROW || state.pending().getTimestamp(reduction) > maxTimestamp) {
                continue;
            }
            long price = state.pending().getPrice(reduction);
            long rank =
                    price == Protocol.UNCHANGED ? entry.rank() : Books.computeRank(postings.getSide(posting), price);
            long quantity = computeReachableQuantity(posting, state.pending().getQuantity(reduction));
            if (rank <= claim.limitRank && quantity > 0 && canFill(claim, posting, quantity)) {
                bestRank = Math.min(bestRank, rank);
                latestTimestamp = Math.max(latestTimestamp, state.pending().getTimestamp(reduction));
                frozenQuantity += quantity;
            }
        }
        return frozenQuantity;
    }

    private long searchFrozenPostings(Order order, long maxTimestamp) {
        orderClaim.loadOrder(
                order, Long.MAX_VALUE, state.getLocalSite(), state.contacts().getAvailableSites());
        long frozenQuantity = sumFrozenQuantity(order.getBook(), orderClaim, maxTimestamp);
        if (frozenQuantity == 0) {
            return Postings.NO_RANK;
        }
        // The sums include postings that are hidden from a blocked firm, so its answer must not depend on them.
        boolean mayFill = state.mayBlockFirm(order.getFirmId())
                || frozenQuantity + sumOfferedQuantity(order) >= order.getRequiredQuantity();
        return mayFill ? bestRank : Postings.NO_RANK;
    }

    /** Returns the posting's reduction if nothing else keeps the order from it, and otherwise {@code NO_ROW}. */
    private int findReachableReduction(Claim claim, int posting) {
        if (postings.hasAnyFlag(posting, Postings.FLAGS_NOT_TRADABLE & ~Postings.FLAG_FROZEN)
                || state.withdrawals().coversPosting(posting)
                || state.isBlocked(claim.firmId, posting)
                || !Sites.contains(state.contacts().getAvailableSites(), postings.getHome(posting))) {
            return NO_ROW;
        }
        return state.pending()
                .findReduction(
                        postings.getAccountId(posting),
                        postings.getRequestId(posting),
                        postings.getInstrumentId(posting),
                        postings.getPostingSite(posting));
    }

    /** A reduction to {@code total} retires nothing of an unavailable site, and stays pending if it would have to. */
    private long computeReachableQuantity(int posting, long total) {
        long quantity = total - escrow.getFilled(posting) - escrow.getInDoubt(posting);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            quantity -=
                    Sites.contains(state.contacts().getAvailableSites(), site) ? 0 : escrow.getHolding(posting, site);
        }
        return quantity;
    }

    private boolean canFill(Claim claim, int posting, long quantity) {
        return claim.quantity >= Math.min(quantity, postings.getMinQuantity(posting));
    }

    private long sumOfferedQuantity(Order order) {
        long quantity = 0;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            quantity += postings.getTrees().sumThrough(order.getBook(), site, order.getLimitRank());
        }
        return quantity;
    }
}
