package dev.mulberry.engine.policy;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Books;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.site.Counterparties;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.SumTrees;
import dev.mulberry.engine.state.Table;
import java.util.Arrays;

/** The requesting side of gathering: whether an order is worth waiting for, and how much to ask of each site. */
public final class QuotaRequester {
    /** Allows for the commits and batching at both sites, and for three attempts within the default quota wait. */
    private static final long RETRY_MARGIN_NANOS = 12 * ShardClock.NANOS_PER_MILLI;

    /** After this many retries without a fill, each further one doubles the interval, up to about 5 s. */
    private static final int PROMPT_RETRY_COUNT = 4;

    private static final int MAX_RETRY_DOUBLINGS = 6;

    /** A round trip that was measured during a catch-up can be seconds, and must not be multiplied into minutes. */
    private static final long MAX_RETRY_NANOS = 5000 * ShardClock.NANOS_PER_MILLI;

    private static final int RETRY_CAP_RULES_VERSION = 4;

    /** With more postings within its limit, an order plans by posting, which visits only those that it needs. */
    private static final int MAX_SCREENED_POSTINGS = 16;

    private final ShardState state;
    private final Postings postings;
    private final SumTrees trees;
    private final Escrow escrow;
    private final EventLog log;
    private final Policies policies;
    private final QuotaMover mover;
    private final WaitingOrders orders;
    private final SearchLimit search;
    private final int localSite;

    /** Holds the shard time before which no refused order prefetches quota. */
    private final Table bookRecords;

    /** The last plan, by site. This site's entry is to be released from its own reserve. */
    private final long[] plan = new long[MAX_SITE_COUNT];

    private final long[] supply = new long[MAX_SITE_COUNT];

    public QuotaRequester(
            ShardState state,
            EventLog log,
            WaitingOrders orders,
            Policies policies,
            QuotaMover mover,
            SearchLimit search) {
        this.state = state;
        postings = state.postings();
        trees = postings.getTrees();
        escrow = state.escrow();
        this.log = log;
        this.policies = policies;
        this.mover = mover;
        this.orders = orders;
        this.search = search;
        localSite = state.getLocalSite();
        bookRecords = state.books().getRecords();
    }

    /** Returns whether the order could trade if every site's quota were here. It discards the last plan. */
    public boolean isFillableVenueWide(Order order) {
        return isFillableFrom(order, Sites.ALL);
    }

    /** Returns whether the order could trade if the quota of {@code sites} were here. It discards the last plan. */
    boolean isFillableFrom(Order order, int sites) {
        long total = 0;
        for (int site = 0; site < state.settings().siteCount(); site++) {
            total += Sites.contains(sites, site) ? trees.sumThrough(order.getBook(), site, order.getLimitRank()) : 0;
        }
        return total >= order.getRequiredQuantity() && (hasExactSums(order) || planByPosting(order, sites));
    }

    /**
     * Returns whether the book's sums tell exactly what the order can fill: no posting has a minimum, and none within
     * its limit is blocked.
     */
    boolean hasExactSums(Order order) {
        if (state.books().hasMinimums(order.getBook())) {
            return false;
        }
        if (!state.mayBlockFirm(order.getFirmId())) {
            return true;
        }
        long postingCount = trees.sumThrough(order.getBook(), Postings.WEIGHT_OFFERED, order.getLimitRank());
        if (postingCount > MAX_SCREENED_POSTINGS) {
            return false;
        }
        int posting = trees.findFirstWeighted(order.getBook(), Postings.WEIGHT_OFFERED);
        for (; postingCount > 0 && !state.isBlocked(order.getFirmId(), posting); postingCount--) {
            state.budget().spendRows(1);
            posting = trees.findNextWeighted(posting, Postings.WEIGHT_OFFERED);
        }
        return postingCount == 0;
    }

    /**
     * Plans a request, and returns whether it should bring enough quota for the order to trade.
     *
     * @param quantityAhead what earlier orders at this site will take first
     * @param awaitsBetterPrice whether the order passed over local quota, and so must ask for the better prices
     */
    public boolean planRequest(Order order, long quantityAhead, Discount discount, boolean awaitsBetterPrice) {
        if (state.settings().siteCount() == 1) {
            return false;
        }
        long tradable = trees.sumThrough(order.getBook(), Postings.WEIGHT_TRADABLE, order.getLimitRank());
        int sites = measureSupply(order, order.getLimitRank(), tradable, awaitsBetterPrice ? Discount.NONE : discount);
        long obtainable = tradable + sumSupply() - (awaitsBetterPrice ? 0 : quantityAhead);
        if (sites == Sites.EMPTY_SET || obtainable < order.getRequiredQuantity()) {
            return false;
        }
        if (!hasExactSums(order)) {
            return planByPosting(order, sites);
        }
        if (awaitsBetterPrice) {
            planByPrice(order);
            return true;
        }
        assignToSites(quantityAhead - tradable);
        Arrays.fill(plan, 0);
        assignToSites(order.getRemaining()
                + policies.getCurrent().computeRequestMargin(order.getBook())
                - Math.max(0, tradable - quantityAhead));
        return true;
    }

    /**
     * Carries out the last plan for the waiting order in {@code row}, and returns the shard time at which to ask again.
     */
    public long sendRequest(int row, Order order) {
        executePlan(order, order.getRequiredQuantity(), orders.getTimestamp(row));
        return computeRetryNanos(row, RETRY_MARGIN_NANOS);
    }

    /** Counts a request of the waiting order in {@code row}, and returns the shard time at which to ask again. */
    public long computeRetryNanos(int row, long marginNanos) {
        int doublingCount = Math.clamp(orders.countRequest(row) - (long) PROMPT_RETRY_COUNT, 0, MAX_RETRY_DOUBLINGS);
        long intervalNanos = (state.getMaxRoundTripNanos() + marginNanos) << doublingCount;
        boolean isCapped = state.controls().getRulesVersion() >= RETRY_CAP_RULES_VERSION;
        return state.clock().getShardTimeNanos()
                + (isCapped ? Math.min(intervalNanos, MAX_RETRY_NANOS) : intervalNanos);
    }

    /** Returns the shard time by which a request that is sent now should have been answered. */
    public long computePromptRetryNanos() {
        return state.clock().getShardTimeNanos() + state.getMaxRoundTripNanos() + RETRY_MARGIN_NANOS;
    }

    /** Fetches quota for the successors of an order that was refused, at most once per book and round trip. */
    public void prefetchQuota(Order order) {
        long nowNanos = state.clock().getShardTimeNanos();
        if (!policies.getCurrent().allowsPrefetch()
                || bookRecords.get(order.getBook(), Books.NEXT_QUOTA_PREFETCH_NANOS) > nowNanos) {
            return;
        }
        // A peer's fills say nothing about postings whose minimum its orders do not meet.
        Discount discount = state.books().hasMinimums(order.getBook()) ? Discount.NONE : Discount.DOUBLE_FILLS;
        if (planRequest(order, 0, discount, /* awaitsBetterPrice= */ false)) {
            bookRecords.set(
                    order.getBook(),
                    Books.NEXT_QUOTA_PREFETCH_NANOS,
                    nowNanos + state.getMaxRoundTripNanos() + RETRY_MARGIN_NANOS);
            enlargePlan();
            // No order waits for this quota, so it makes no claim and yields to every order that does.
            executePlan(order, 1, state.clock().getLastTimestamp());
        }
    }

    /** Returns the shard time by which the book's last prefetch should have arrived, or 0. */
    long getPrefetchEndNanos(int book) {
        return bookRecords.get(book, Books.NEXT_QUOTA_PREFETCH_NANOS);
    }

    /** Takes an equal part of what each asked site would have left, so that the next orders need no request. */
    private void enlargePlan() {
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            plan[site] += plan[site] > 0 ? supply[site] / MAX_SITE_COUNT : 0;
        }
    }

    /**
     * Plans what the order would take from one central book, less what its bound lets it replace with local quota. It
     * finds the worst price at which the order needs anything, and asks for all that is better and for what is then
     * missing at that price.
     */
    private void planByPrice(Order order) {
        int book = order.getBook();
        long low = 0;
        long high = trees.sumThrough(book, Postings.WEIGHT_OFFERED, order.getLimitRank()) - 1;
        while (low < high) {
            long middle = (low + high) / 2;
            if (measureShortfall(order, getOfferedRank(book, middle)) <= sumSupply()) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        long lastRank = getOfferedRank(book, low);
        measureShortfall(order, lastRank - 1);
        System.arraycopy(supply, 0, plan, 0, MAX_SITE_COUNT);
        long missing = measureShortfall(order, lastRank);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            supply[site] -= plan[site];
            missing -= plan[site];
        }
        assignToSites(missing);
        enlargePlan();
    }

    /**
     * Measures the supply up to {@code rank}, and returns what the order lacks after the local quota within its bound
     * of that rank.
     */
    private long measureShortfall(Order order, long rank) {
        int book = order.getBook();
        measureSupply(order, rank, trees.sumThrough(book, Postings.WEIGHT_TRADABLE, rank), Discount.FILLS);
        return order.getRemaining()
                - trees.sumThrough(book, Postings.WEIGHT_TRADABLE, order.computeProtectedRank(rank));
    }

    private long getOfferedRank(int book, long index) {
        return postings.getRank(trees.findByPrefixSum(book, Postings.WEIGHT_OFFERED, index));
    }

    private long sumSupply() {
        return supply[0] + supply[1] + supply[2];
    }

    private void executePlan(Order order, long required, long priorityTimestamp) {
        int book = order.getBook();
        mover.releaseBestReserves(order, order.getLimitRank(), plan[localSite], search);
        plan[localSite] = 0;
        if (plan[0] + plan[1] + plan[2] == 0) {
            return;
        }
        boolean hasFirm = order.getFirmId() != Counterparties.NO_FIRM;
        Event request = log.beginEvent(hasFirm ? EventType.FIRM_QUOTA_REQUESTED : EventType.QUOTA_REQUESTED)
                .set(EventField.FIRM_ID, order.getFirmId())
                .set(EventField.INSTRUMENT_ID, order.getInstrumentId())
                .set(EventField.SIDE, state.books().getPostingSide(book).value())
                .set(EventField.PRICE, order.getPrice())
                .set(EventField.QUANTITY, order.getRemaining())
                .set(EventField.MIN_QUANTITY, required)
                .set(EventField.PRIORITY_TIMESTAMP, priorityTimestamp);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            request.set(EventField.getQuantityField(site), plan[site]);
        }
        log.append(request);
    }

    /** Sets {@link #supply} to what each site could add up to {@code maxRank}, and returns the sites with any. */
    private int measureSupply(Order order, long maxRank, long tradable, Discount discount) {
        QuotaPolicy policy = policies.getCurrent();
        int availableSites = state.contacts().getAvailableSites();
        int supplyingSites = Sites.EMPTY_SET;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            long holding = Sites.contains(availableSites, site) ? trees.sumThrough(order.getBook(), site, maxRank) : 0;
            if (site == localSite) {
                supply[site] = holding > tradable && mover.isReserveUsable() ? holding - tradable : 0;
            } else {
                long sales = holding > 0 ? policy.estimateSales(order.getBook(), site, discount) : 0;
                supply[site] = policy.allowsGathering() ? Math.clamp(holding - sales, 0, holding) : 0;
            }
            supplyingSites |= supply[site] > 0 ? Sites.toSet(site) : Sites.EMPTY_SET;
        }
        return supplyingSites;
    }

    /**
     * Minimums and blocks make sums unreliable, so this repeats the matcher's walk as if the quota of {@code sites}
     * were here.
     */
    private boolean planByPosting(Order order, int sites) {
        Arrays.fill(plan, 0);
        long remaining = order.getRemaining();
        int skippedCount = 0;
        int visitedCount = 0;
        int posting = trees.findFirstWeighted(order.getBook(), Postings.WEIGHT_OFFERED);
        while (posting != NO_ROW
                && remaining > 0
                && postings.getRank(posting) <= order.getLimitRank()
                && skippedCount < Matcher.MAX_SKIPPED_POSTINGS
                && search.tryVisitRow(visitedCount++)) {
            if (state.isBlocked(order.getFirmId(), posting)) {
                posting = trees.findNextEligible(posting, Postings.WEIGHT_OFFERED, remaining);
                continue;
            }
            long spendable = escrow.getSpendableShare(posting);
            for (int site = 0; site < MAX_SITE_COUNT; site++) {
                supply[site] = Sites.contains(sites, site)
                        ? escrow.getHolding(posting, site) - (site == localSite ? spendable : 0)
                        : 0;
            }
            long required = order.getRequiredQuantity() - (order.getRemaining() - remaining);
            long quantity = escrow.computeFillQuantity(posting, spendable + sumSupply(), remaining, required);
            if (quantity > 0) {
                remaining -= quantity;
                assignToSites(quantity == spendable ? 0 : quantity + escrow.getMinFillQuantity(posting) - spendable);
            } else {
                skippedCount++;
            }
            posting = trees.findNextEligible(posting, Postings.WEIGHT_OFFERED, remaining);
        }
        return order.getRemaining() - remaining >= order.getRequiredQuantity();
    }

    /** Moves up to {@code quantity} from the supply to the plan: the local reserve first, then the peer with more. */
    private void assignToSites(long quantity) {
        int firstPeer = Sites.getFirstPeer(localSite);
        int secondPeer = Sites.getSecondPeer(localSite);
        int largerSupplyPeer = supply[firstPeer] >= supply[secondPeer] ? firstPeer : secondPeer;
        long missing = quantity - assignToSite(localSite, quantity);
        missing -= assignToSite(largerSupplyPeer, missing);
        assignToSite(Sites.getThirdSite(localSite, largerSupplyPeer), missing);
    }

    private long assignToSite(int site, long quantity) {
        long assigned = Math.clamp(quantity, 0, supply[site]);
        supply[site] -= assigned;
        plan[site] += assigned;
        return assigned;
    }
}
