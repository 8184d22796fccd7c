package dev.mulberry.engine.policy;

import static dev.mulberry.engine.state.Table.NO_ROW;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.RowLayout;
import dev.mulberry.engine.state.SumTrees;
import dev.mulberry.engine.state.Table;

/**
 * The granting side of gathering.
 *
 * <p>If sites that want the same block each kept their part, or each gave it away, nobody would fill. So a site
 * withholds only what its own <em>older</em> orders need. A part may first go to the second-oldest order, whose site
 * then forwards it to the oldest without another request; for that, each book remembers its oldest remote claim for a
 * short time.
 */
public final class QuotaGranter {
    /** Under earlier rules, a site withholds a quantity whatever its price, and sends its best prices nevertheless. */
    public static final int PRICED_WITHHOLDING_RULES_VERSION = 5;

    private static final int MAX_EXAMINED_ROWS = 32;

    private static final RowLayout CLAIM_LAYOUT = new RowLayout();
    private static final int CLAIM_EXPIRY_NANOS = CLAIM_LAYOUT.addLong();
    private static final int CLAIM_SITE = CLAIM_LAYOUT.addLong();
    private static final int CLAIM_TIMESTAMP = CLAIM_LAYOUT.addLong();
    private static final int CLAIM_LIMIT_RANK = CLAIM_LAYOUT.addLong();
    private static final int CLAIM_QUANTITY = CLAIM_LAYOUT.addLong();
    private static final int CLAIM_FIRM_ID = CLAIM_LAYOUT.addInt();

    private final ShardState state;
    private final SumTrees trees;
    private final WaitingOrders orders;
    private final QuotaRequester quotaRequester;
    private final QuotaMover mover;
    private final Policies policies;
    private final SearchLimit search;
    private final DeferredGrants deferredGrants;

    /** Requests that were due when they arrived, but found the work budget exhausted. */
    private final DeferredGrants overdueGrants;

    /** Derived from both queues, because it is read after every command. */
    private long nextGrantNanos = Long.MAX_VALUE;

    private final DeferredGrants.Grant grant = new DeferredGrants.Grant();
    private final Table claims;

    /** Saves reading a book's claim while the shard has none. */
    private long lastClaimExpiryNanos;

    private final int localSite;
    private final Order order = new Order();

    /** What the older orders need of this site's quota. Valid during one grant, so not part of the state. */
    private long olderQuantity;
    /** Likewise, this site's quota within the widest of their limits. */
    private long maxUsableQuantity;

    /** Likewise, whether one of them may not trade some posting within its limit. */
    private boolean hasBlockedOrder;

    public QuotaGranter(
            ShardState state,
            WaitingOrders orders,
            Policies policies,
            QuotaRequester quotaRequester,
            QuotaMover mover,
            SearchLimit search) {
        this.search = search;
        this.state = state;
        this.policies = policies;
        deferredGrants = new DeferredGrants(state.store(), "deferredGrants");
        overdueGrants = new DeferredGrants(state.store(), "overdueGrants");
        state.store().addRestoreListener(this::updateNextGrant);
        trees = state.postings().getTrees();
        this.orders = orders;
        this.quotaRequester = quotaRequester;
        this.mover = mover;
        claims = state.store().createTable("quotaGranter.claims", CLAIM_LAYOUT.getWidth());
        state.store()
                .addScalar(
                        "quotaGranter.lastClaimExpiryNanos",
                        () -> lastClaimExpiryNanos,
                        value -> lastClaimExpiryNanos = value);
        localSite = state.getLocalSite();
    }

    /** Answers an imported QUOTA_REQUESTED or FIRM_QUOTA_REQUESTED event. */
    public void serveRequest(int requester, Event request) {
        grant.book = state.books().findBook(request.getInstrumentId(), request.getSide());
        if (grant.book == NO_ROW) {
            return;
        }
        grant.requester = requester;
        grant.firmId = request.getInt(EventField.FIRM_ID);
        grant.limitRank = Books.computeRank(request.getSide(), request.get(EventField.PRICE));
        grant.timestamp = request.get(EventField.PRIORITY_TIMESTAMP);
        grant.orderQuantity = request.get(EventField.QUANTITY);
        grant.quantity = request.get(EventField.getQuantityField(localSite));
        long required = request.get(EventField.MIN_QUANTITY);
        if (required > 1) {
            grant.quantity = Math.max(grant.quantity, computeShortfall(grant.book, grant.limitRank, required));
            recordClaim(grant.book, requester, grant.timestamp, grant.limitRank, required);
        }
        long dueNanos = computeGrantNanos();
        boolean isDue = dueNanos <= state.clock().getShardTimeNanos();
        if (isDue && !(state.hasRowBudget() && state.budget().isExhausted())) {
            executeGrant();
        } else if (grant.quantity > 0) {
            (isDue ? overdueGrants : deferredGrants).add(grant, dueNanos);
            updateNextGrant();
        }
    }

    public long getNextGrantNanos() {
        return nextGrantNanos;
    }

    public void executeNextGrant() {
        (overdueGrants.getNextDueNanos() < deferredGrants.getNextDueNanos() ? overdueGrants : deferredGrants)
                .removeNext(grant);
        updateNextGrant();
        executeGrant();
    }

    /** Passes quota that has just arrived to the book's claim, if the claim cannot be met without it. */
    public void forwardToClaim(int book) {
        if (lastClaimExpiryNanos <= state.clock().getShardTimeNanos() || !hasClaim(book)) {
            return;
        }
        grant.book = book;
        grant.requester = (int) claims.get(book, CLAIM_SITE);
        grant.firmId = claims.getInt(book, CLAIM_FIRM_ID);
        grant.limitRank = claims.get(book, CLAIM_LIMIT_RANK);
        grant.timestamp = claims.get(book, CLAIM_TIMESTAMP);
        grant.orderQuantity = claims.get(book, CLAIM_QUANTITY);
        grant.quantity = computeShortfall(book, grant.limitRank, grant.orderQuantity);
        if (computeGrantNanos() <= state.clock().getShardTimeNanos()) {
            executeGrant();
        }
    }

    private void recordClaim(int book, int requester, long timestamp, long limitRank, long required) {
        if (!hasClaim(book) || timestamp <= claims.get(book, CLAIM_TIMESTAMP)) {
            claims.set(book, CLAIM_EXPIRY_NANOS, state.clock().getShardTimeNanos() + state.getMaxRoundTripNanos());
            lastClaimExpiryNanos = claims.get(book, CLAIM_EXPIRY_NANOS);
            claims.set(book, CLAIM_SITE, requester);
            claims.set(book, CLAIM_TIMESTAMP, timestamp);
            claims.set(book, CLAIM_LIMIT_RANK, limitRank);
            claims.set(book, CLAIM_QUANTITY, required);
            claims.setInt(book, CLAIM_FIRM_ID, grant.firmId);
        }
    }

    private boolean hasClaim(int book) {
        return claims.get(book, CLAIM_EXPIRY_NANOS) > state.clock().getShardTimeNanos();
    }

    /** Returns the part of {@code required} that only this site can supply, or 0 if it cannot. */
    private long computeShortfall(int book, long limitRank, long required) {
        long shortfall = required
                - trees.sumThrough(book, Sites.getFirstPeer(localSite), limitRank)
                - trees.sumThrough(book, Sites.getSecondPeer(localSite), limitRank);
        if (shortfall <= 0 || shortfall > trees.sumThrough(book, localSite, limitRank)) {
            return 0;
        }
        // Reserve that was released to the claim counts as this site's until the release is acknowledged.
        int posting = trees.findFirstWeighted(book, localSite);
        for (int count = 0; posting != NO_ROW && count < MAX_EXAMINED_ROWS; count++) {
            state.budget().spendRows(1);
            shortfall -= state.escrow().getReserve(posting, localSite)
                    - state.escrow().getReleasableReserve(posting);
            posting = trees.findNextWeighted(posting, localSite);
        }
        return Math.max(0, shortfall);
    }

    private long computeGrantNanos() {
        return policies.getCurrent()
                .computeGrantNanos(grant.book, grant.requester, state.clock().getShardTimeNanos());
    }

    private void executeGrant() {
        if (grant.quantity == 0) {
            return;
        }
        long surplus = trees.sumThrough(grant.book, localSite, grant.limitRank);
        long withheld = surplus == 0 ? 0 : computeWithheldQuantity();
        if (withheld < surplus) {
            search.beginSearch(/* isLong= */ true);
            mover.moveQuotaAfter(
                    withholdsByPrice() ? withheld : 0,
                    grant.book,
                    grant.limitRank,
                    grant.orderQuantity,
                    grant.firmId,
                    grant.requester,
                    Math.min(grant.quantity, surplus - withheld),
                    search);
            policies.getCurrent().onGrant(grant.book, grant.requester);
        }
    }

    /**
     * Returns how much of this site's quota, from the best price on, is for fillable orders that are older than the
     * requester's.
     */
    private long computeWithheldQuantity() {
        olderQuantity = 0;
        maxUsableQuantity = 0;
        hasBlockedOrder = false;
        int row = orders.findBest(grant.book);
        for (int count = 0; row != NO_ROW && count < MAX_EXAMINED_ROWS; count++) {
            state.budget().spendRows(1);
            if (!orders.isGathering(row) && !orders.lacksAllowance(row) && isOlderThanRequest(row)) {
                addIfFillable(row);
            }
            row = orders.findNextInBook(row);
        }
        row = orders.findOldestGathering(grant.book);
        for (int count = 0; row != NO_ROW && count < MAX_EXAMINED_ROWS && isOlderThanRequest(row); count++) {
            state.budget().spendRows(1);
            addIfFillable(row);
            row = orders.findNextGathering(row);
        }
        // With minimums or blocks, the older order needs particular postings, and giving any away could undo its
        // gathering.
        return (hasBlockedOrder || state.books().hasMinimums(grant.book))
                ? maxUsableQuantity
                : Math.min(olderQuantity, maxUsableQuantity);
    }

    private boolean isOlderThanRequest(int row) {
        long timestamp = orders.getTimestamp(row);
        return timestamp < grant.timestamp || (timestamp == grant.timestamp && localSite < grant.requester);
    }

    private void addIfFillable(int row) {
        if (isFillable(row)) {
            long usable =
                    withholdsByPrice() ? trees.sumThrough(grant.book, localSite, order.getLimitRank()) : Long.MAX_VALUE;
            olderQuantity += Math.min(order.getRemaining(), usable);
            maxUsableQuantity = Math.max(maxUsableQuantity, usable);
            hasBlockedOrder |= !quotaRequester.hasExactSums(order);
        }
    }

    private boolean withholdsByPrice() {
        return state.controls().getRulesVersion() >= PRICED_WITHHOLDING_RULES_VERSION;
    }

    /** If a short search cannot tell, the order's own long search has: it is gathering only if it is fillable. */
    private boolean isFillable(int row) {
        search.beginSearch(/* isLong= */ false);
        int sites =
                withholdsByPrice() ? state.contacts().getAvailableSites() | Sites.toSet(grant.requester) : Sites.ALL;
        return quotaRequester.isFillableFrom(orders.loadOrder(row, order), sites)
                || (search.isReached() && orders.hasTimer(row) && !orders.isSuspended(row));
    }

    private void updateNextGrant() {
        nextGrantNanos = Math.min(deferredGrants.getNextDueNanos(), overdueGrants.getNextDueNanos());
    }
}
