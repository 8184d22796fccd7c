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
        /** Likewise, but their sites lack some of it, so that they may yet fail. */
        YIELD_TO_UNSUPPLIED,
        /** The shares cover the next fill, but the claim of an older resting order may be on its way. */
        AWAIT_PEERS,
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
    private final ClaimCongestion congestion;
    private final PendingReductions reductions;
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
        congestion = new ClaimCongestion(state, policies);
        reductions = new PendingReductions(state);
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

    /** Returns whether the order may log a claim, whatever its book offers now. */
    public boolean allowsClaim(Order order, int row) {
        return policies.allowsClaims()
                && canClaim(order)
                && (row == NO_ROW || !isContended(order, row))
                && loadEarlierClaims(order, row);
    }

    /** Takes an order that has just begun to wait. Rules without claims must leave its row as their releases did. */
    public void recordArrival(int row) {
        if (policies.allowsClaims()) {
            orders.setArrivalNanos(row, state.clock().getShardTimeNanos());
        }
    }

    /**
     * Returns the best rank of the frozen postings that the order awaits, or {@link Postings#NO_RANK}. An order that
     * has nothing more to expect from the changes up to its {@code maxChangeTimestamp} awaits all changes again.
     */
    public long findAwaitedFrozenRank(Order order, int row, boolean mayWait) {
        long maxChangeTimestamp = orders.getMaxChangeTimestamp(row);
        if (maxChangeTimestamp != WaitingOrders.NEVER) {
            if (mayWait && allowsClaim(order, row)) {
                long frozenRank = reductions.findBestRank(order, maxChangeTimestamp);
                if (frozenRank != Postings.NO_RANK || hasFills(order, row)) {
                    return frozenRank;
                }
            }
            orders.resetClaimTimestamps(row);
        }
        return reductions.findBestRank(order, WaitingOrders.NEVER);
    }

    private boolean hasFills(Order order, int row) {
        matchAfterEarlierClaims(order, row);
        return match.getFillCount() > 0 && !match.isTruncated();
    }

    public Result matchOrder(Order order, int row) {
        if (!loadEarlierClaims(order, row)) {
            return Result.MATCH_SHARES;
        }
        congestion.recordClaims(order.getBook(), queue);
        int coveredCount = matchAfterEarlierClaims(order, row);
        if (coveredCount < match.getFillCount() && !match.isTruncated() && mover.isReleaseImmediate()) {
            claims.releaseReserves();
            coveredCount = matchAfterEarlierClaims(order, row);
        }
        if (match.isTruncated()) {
            return search.needsLongSearch() ? Result.SUSPENDED : Result.MATCH_SHARES;
        }

        long bestTakenRank = match.findBestTakenRank(order.getFirmId());
        if (coveredCount > 0 && row != NO_ROW && awaitsOlderClaims(row)) {
            return Result.AWAIT_PEERS;
        }
        boolean followsUnsuppliedClaims = policies.hasContentionRules() && !match.isSupplied();
        int fillCount = logFills(order, coveredCount);
        if (fillCount < match.getFillCount()) {
            return fillCount == 0 || fillCount == coveredCount ? Result.CLAIM : Result.SUSPENDED;
        }
        if (fillCount > 0 && claim.maxChangeTimestamp != WaitingOrders.NEVER) {
            // The next attempt finds what the later changes offer to the rest of the order.
            return Result.SUSPENDED;
        }
        if (bestTakenRank > order.getLimitRank()) {
            return Result.COMPLETE;
        }
        return followsUnsuppliedClaims ? Result.YIELD_TO_UNSUPPLIED : Result.YIELD;
    }

    /**
     * Returns the worst rank up to which the waiting order in {@code row} can match the shares without a claim, and
     * take nothing that earlier claims need.
     */
    public long findUnclaimedRank(Order order, int row) {
        long maxRank = order.getLimitRank();
        long bestRank = postings.findBestRank(order.getBook(), Postings.WEIGHT_TRADABLE);
        if (!policies.hasContentionRules()
                || !policies.allowsClaims()
                || (hasLaterOrder(order, row) && isHot(order))
                || !orders.reachesRank(row, bestRank)) {
            return maxRank;
        }
        loadEarlierClaims(order, row);
        match.takeClaims(order.getBook(), queue);
        if (match.awaitsReduction()) {
            return bestRank - 1;
        }
        ClaimedQuantities claimed = match.getClaimedQuantities();
        for (int index = 0; index < claimed.getPostingCount(); index++) {
            int posting = claimed.getPosting(index);
            long quantity = escrow.computeLocalFillQuantity(posting, order.getRemaining(), 1);
            if (quantity > Math.min(computeUnclaimedShare(posting), match.computeSurplus(index))
                    && !state.isBlocked(order.getFirmId(), posting)) {
                maxRank = Math.min(maxRank, postings.getRank(posting) - 1);
            }
        }
        return maxRank;
    }

    /**
     * Resting orders claim when their sites learn of a change, which one site does before the others. A peer logs its
     * claims together with its acknowledgement of this order's.
     */
    private boolean awaitsOlderClaims(int row) {
        long claimIndex = orders.getFirstClaimIndex(row);
        int peers = state.contacts().getAvailableSites() & Sites.getPeerSet(state.getLocalSite());
        return claimIndex != 0 && (peers & ~state.logs().getAcknowledgingSites(state.getLocalSite(), claimIndex)) != 0;
    }

    /** Returns the part of this site's share that its own earlier orders leave. */
    private long computeUnclaimedShare(int posting) {
        long claimedQuantity = policies.hasContentionRules()
                ? match.getClaimedQuantities().findQuantity(posting, state.getLocalSite())
                : 0;
        return Math.max(0, escrow.getSpendableShare(posting) - claimedQuantity);
    }

    /**
     * Returns whether the order gathers, and does not wait for whole fills, because claims have piled up in its book.
     */
    public boolean isCongested(Order order) {
        return congestion.checkOrder(order.getBook(), order.getFilled() + order.getRemaining());
    }

    private boolean isContended(Order order, int row) {
        return hasLaterOrder(order, row) && (isHot(order) || isCongested(order));
    }

    private boolean hasLaterOrder(Order order, int row) {
        return policies.getForecast().hasOrderAfter(order.getBook(), orders.getArrivalNanos(row));
    }

    private boolean isHot(Order order) {
        return policies.expectsContention(order.getBook(), order.getFilled() + order.getRemaining());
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
        if (!policies.hasContentionRules()) {
            return loadEarlierClaimsUnderRules6(order, row);
        }
        queue.loadClaims(order.getBook(), row);
        if (row != NO_ROW) {
            queue.truncateAtOrder(row);
        }
        return queue.countLocalClaims() < ClaimQueue.MAX_LOCAL_CLAIMS;
    }

    private boolean loadEarlierClaimsUnderRules6(Order order, int row) {
        int book = order.getBook();
        queue.loadRemoteClaims(book, row == NO_ROW ? Long.MAX_VALUE : orders.getTimestamp(row));
        if (!state.books().hasWaitingOrders(book)) {
            return true;
        }
        long bestRank = postings.findBestRank(book, Postings.WEIGHT_OFFERED);
        boolean precedes = true;
        int other = orders.findBest(book);
        for (int count = 0; orders.reachesRank(other, bestRank); count++, other = orders.findNextInBook(other)) {
            if (count == ClaimQueue.RULES_6_MAX_LOCAL_CLAIMS) {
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
    private int matchAfterEarlierClaims(Order order, int row) {
        match.takeClaims(order.getBook(), queue);
        claim.loadOrder(
                order, Long.MAX_VALUE, state.getLocalSite(), state.contacts().getAvailableSites());
        claim.maxChangeTimestamp = orders.getMaxChangeTimestamp(row);
        match.matchClaim(claim);
        if (claim.maxChangeTimestamp != WaitingOrders.NEVER) {
            long frozenRank = reductions.findBestRank(order, WaitingOrders.NEVER);
            long skippedRank =
                    Math.min(match.getBestSkippedRank(), frozenRank == Postings.NO_RANK ? Long.MAX_VALUE : frozenRank);
            match.removeFillsAbove(claim, order.computeProtectedRank(skippedRank));
        }
        return match.awaitsReduction() ? 0 : countCoveredFills(order);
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
            if (escrow.computeFillQuantity(posting, computeUnclaimedShare(posting), remaining, required) != quantity
                    || escrow.hasPredecessorBalances(posting)
                    || postings.getRank(posting) > maxRank
                    || (followsClaims && posting != skipBlockedPostings(order, nextLocal, remaining))) {
                return fill;
            }
            if (computeUnclaimedShare(posting) < escrow.getSpendableShare(posting) && quantity < remaining) {
                return fill + 1;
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
