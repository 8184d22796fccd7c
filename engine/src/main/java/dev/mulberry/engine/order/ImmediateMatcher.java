package dev.mulberry.engine.order;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.block.BlockMatcher;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.matching.MatchResult;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.policy.Discount;
import dev.mulberry.engine.policy.Policies;
import dev.mulberry.engine.policy.QuotaMover;
import dev.mulberry.engine.policy.QuotaRequester;
import org.jspecify.annotations.Nullable;

/**
 * Matches a new order against the local shares only if it then ends without waiting. Any other order is left unfilled,
 * so that it can claim whole fills. See journal/decisions/whole-fills.md.
 */
final class ImmediateMatcher {
    private final Postings postings;
    private final WaitingOrders orders;
    private final Policies policies;
    private final Matcher matcher;
    private final QuotaRequester requester;
    private final QuotaMover mover;
    private final SearchLimit search;
    private final PriceProtection protection;
    private final BlockMatcher blockMatcher;

    ImmediateMatcher(
            Postings postings,
            WaitingOrders orders,
            Policies policies,
            Matcher matcher,
            QuotaRequester requester,
            QuotaMover mover,
            SearchLimit search,
            PriceProtection protection,
            BlockMatcher blockMatcher) {
        this.postings = postings;
        this.orders = orders;
        this.policies = policies;
        this.matcher = matcher;
        this.requester = requester;
        this.mover = mover;
        this.search = search;
        this.protection = protection;
        this.blockMatcher = blockMatcher;
    }

    /** Returns the result of the order's only match, or null if the order should claim what it has left. */
    @Nullable
    MatchResult tryMatchOrder(Order order) {
        if (!prefersLocalFills(order)) {
            return null;
        }
        int reference = protection.findReferencePosting(order);
        long maxRank =
                reference == NO_ROW ? order.getLimitRank() : order.computeProtectedRank(postings.getRank(reference));
        boolean isCovered = matcher.isFillableInFull(order, maxRank);
        boolean takesShares = isCovered || (reference == NO_ROW && isQuotaUnlikelyToArrive(order));
        if (search.needsLongSearch()) {
            return MatchResult.SUSPENDED;
        }
        if (!takesShares) {
            return null;
        }
        MatchResult result = matcher.matchOrder(order, maxRank, order.getRequiredQuantity());
        mover.flush();
        // The sums that made isCovered true can include a posting that the match then found untradable.
        return isCovered && order.getRemaining() > 0 && result == MatchResult.COMPLETE ? null : result;
    }

    /** Returns whether a new order would take the local shares up to {@code maxRank}, and they cover it. */
    boolean fillsAtOnce(Order order, long maxRank) {
        return prefersLocalFills(order) && matcher.isFillableInFull(order, maxRank);
    }

    /** Returns whether the order prefers several local fills within its bound to a round trip. */
    private boolean prefersLocalFills(Order order) {
        return order.hasWideProtectionBound()
                || !policies.isBlock(order.getBook(), order.getRemaining())
                || policies.expectsContention(order.getBook(), order.getRemaining())
                || blockMatcher.isCongested(order);
    }

    private boolean isQuotaUnlikelyToArrive(Order order) {
        return !order.isDay()
                && policies.expectsContention(order.getBook(), order.getRemaining())
                && !requester.planRequest(
                        order, orders.sumQueuedQuantityAhead(order), Discount.DEMAND, /* awaitsBetterPrice= */ false);
    }
}
