package dev.mulberry.engine.block;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.policy.Policies;
import dev.mulberry.engine.policy.QuotaMover;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.WorkBudget;

/** Makes those fills of one central book that this site's shares already cover, in order, and no other. */
public final class BlockMatcher {
    /** What a match leaves to do. */
    public enum Result {
        /**
         * The match is too long, or too many orders compete. The order matches the local shares under price protection.
         */
        MATCH_SHARES,
        /** The order has made all of its fills. */
        COMPLETE,
        /** The next fill needs quota that a claim can bring. */
        CLAIM,
        /** Earlier orders need all that is left. */
        YIELD,
        SUSPENDED
    }

    private final ShardState state;
    private final Postings postings;
    private final Escrow escrow;
    private final WaitingOrders orders;
    private final Policies policies;
    private final Matcher matcher;
    private final QuotaMover mover;
    private final SearchLimit search;
    private final BlockClaims claims;
    private final ClaimQueue queue;
    private final CentralMatch match;
    private final Claim claim = new Claim();

    public BlockMatcher(
            ShardState state,
            WaitingOrders orders,
            Policies policies,
            Matcher matcher,
            QuotaMover mover,
            SearchLimit search,
            BlockClaims claims) {
        this.state = state;
        postings = state.postings();
        escrow = state.escrow();
        this.orders = orders;
        this.policies = policies;
        this.matcher = matcher;
        this.mover = mover;
        this.search = search;
        this.claims = claims;
        queue = claims.getQueue();
        match = claims.getMatch();
    }

    /**
     * Returns whether {@link #matchOrder} applies to an order whose quota wait has not ended. {@code row} is
     * {@code NO_ROW} for a new one. A forecast cannot tell the end of a burst from its middle, so an order gives up its
     * claim only after a competing order has arrived.
     */
    public boolean appliesTo(Order order, int row) {
        return policies.allowsClaims()
                && (row == NO_ROW ? !isCoveredByBestPosting(order) : !isContended(order, row))
                && canClaim(order);
    }

    /** Takes an order that has just begun to wait. Rules without claims must leave its row as their releases did. */
    public void recordArrival(int row) {
        if (policies.allowsClaims()) {
            orders.setArrivalNanos(row, state.clock().getShardTimeNanos());
        }
    }

    public Result matchOrder(Order order, int row) {
        if (!loadEarlierClaims(order, row)) {
            return Result.MATCH_SHARES;
        }
        int coveredCount = matchAfterEarlierClaims(order);
        if (coveredCount < match.getFillCount() && !match.isTruncated() && mover.isReleaseImmediate()) {
            claims.releaseReserves();
            coveredCount = matchAfterEarlierClaims(order);
        }
        if (match.isTruncated()) {
            return search.needsLongSearch() ? Result.SUSPENDED : Result.MATCH_SHARES;
        }

        long bestTakenRank = match.findBestTakenRank(order.getFirmId());
        int fillCount = logFills(order, coveredCount);
        if (fillCount < match.getFillCount()) {
            return fillCount == 0 || fillCount == coveredCount ? Result.CLAIM : Result.SUSPENDED;
        }
        return bestTakenRank <= order.getLimitRank() ? Result.YIELD : Result.COMPLETE;
    }

    private boolean isContended(Order order, int row) {
        return policies.getForecast().hasOrderAfter(order.getBook(), orders.getArrivalNanos(row))
                && policies.expectsContention(order.getBook(), order.getFilled() + order.getRemaining());
    }

    private boolean isCoveredByBestPosting(Order order) {
        int best = postings.getTrees().findFirstWeighted(order.getBook(), Postings.WEIGHT_OFFERED);
        long remaining = order.getRemaining();
        return best == NO_ROW
                || (escrow.computeLocalFillQuantity(best, remaining, remaining) == remaining
                        && !state.withdrawals().coversPosting(best)
                        && !state.isBlocked(order.getFirmId(), best));
    }

    private boolean canClaim(Order order) {
        return order.hasPriceProtection()
                && order.getQuotaWaitNanos() >= state.getMaxRoundTripNanos()
                && (state.contacts().getAvailableSites() & Sites.getPeerSet(state.getLocalSite())) != Sites.EMPTY_SET;
    }

    /**
     * Loads the older claims of the peers and the preceding orders of this site. Returns false if too many orders
     * compete here.
     */
    private boolean loadEarlierClaims(Order order, int row) {
        int book = order.getBook();
        queue.loadRemoteClaims(book, row == NO_ROW ? Long.MAX_VALUE : orders.getTimestamp(row));
        if (!state.books().hasWaitingOrders(book)) {
            return true;
        }
        long bestRank = postings.findBestRank(book, Postings.WEIGHT_OFFERED);
        boolean precedes = true;
        int other = orders.findBest(book);
        for (int count = 0; orders.reachesRank(other, bestRank); count++, other = orders.findNextInBook(other)) {
            if (count == ClaimQueue.MAX_LOCAL_CLAIMS) {
                return false;
            }
            precedes &= other != row && orders.getLimitRank(other) >= order.getLimitRank();
            if (precedes && orders.isGathering(other) && !orders.isWithdrawn(other, state.withdrawals())) {
                queue.addWaitingOrder(other);
            }
        }
        return true;
    }

    /** Returns how many of the order's first fills it can make now. */
    private int matchAfterEarlierClaims(Order order) {
        match.beginBook(order.getBook());
        for (int index = 0; index < queue.getCount(); index++) {
            match.matchClaim(queue.getClaim(index));
            match.takeFills(queue.getClaim(index));
        }
        claim.loadOrder(
                order, Long.MAX_VALUE, state.getLocalSite(), state.contacts().getAvailableSites());
        match.matchClaim(claim);
        return countCoveredFills(order);
    }

    /**
     * An earlier order may yet fail, so a fill passes over what that would take only within the bound, and never over a
     * local share.
     */
    private int countCoveredFills(Order order) {
        long bestTakenRank = match.findBestTakenRank(order.getFirmId());
        boolean followsClaims = bestTakenRank != Long.MAX_VALUE;
        long maxRank = order.computeProtectedRank(bestTakenRank);
        long remaining = order.getRemaining();
        int nextLocal = followsClaims
                ? postings.getTrees().findFirstWeighted(order.getBook(), Postings.WEIGHT_TRADABLE)
                : NO_ROW;
        for (int fill = 0; fill < match.getFillCount(); fill++) {
            int posting = match.getPosting(fill);
            long quantity = match.getQuantity(fill);
            long required = order.getRequiredQuantity() - (order.getRemaining() - remaining);
            if (escrow.computeLocalFillQuantity(posting, remaining, required) != quantity
                    || escrow.hasPredecessorBalances(posting)
                    || postings.getRank(posting) > maxRank
                    || (followsClaims && posting != skipBlockedPostings(order, nextLocal, remaining))) {
                return fill;
            }
            remaining -= quantity;
            if (followsClaims) {
                nextLocal = postings.getTrees().findNextEligible(posting, Postings.WEIGHT_TRADABLE, remaining);
            }
        }
        return match.getFillCount();
    }

    /**
     * Returns the first posting with a local share, from {@code first}, that the order may trade. The match has visited
     * those that it skips.
     */
    private int skipBlockedPostings(Order order, int first, long remaining) {
        int posting = first;
        while (posting != NO_ROW && state.isBlocked(order.getFirmId(), posting)) {
            posting = postings.getTrees().findNextEligible(posting, Postings.WEIGHT_TRADABLE, remaining);
        }
        return posting;
    }

    /**
     * Logs as many of the first {@code coveredCount} fills as one step may, or none if they are below the order's
     * minimum.
     */
    private int logFills(Order order, int coveredCount) {
        long coveredQuantity = 0;
        for (int fill = 0; fill < coveredCount; fill++) {
            coveredQuantity += match.getQuantity(fill);
        }
        if (coveredQuantity < order.getRequiredQuantity()) {
            return 0;
        }
        int fill = 0;
        for (;
                fill < coveredCount
                        && (fill < WorkBudget.MAX_ROWS_PER_LOOP || order.getFilled() < order.getMinQuantity());
                fill++) {
            matcher.logFill(order, match.getPosting(fill), match.getQuantity(fill));
        }
        mover.flush();
        return fill;
    }
}
