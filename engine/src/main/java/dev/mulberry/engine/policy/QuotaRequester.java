package dev.mulberry.engine.policy;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.EventLog;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.Matcher;
import dev.mulberry.engine.matching.Order;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.SumTrees;
import java.util.Arrays;

/** The requesting side of gathering: whether an order is worth waiting for, and how much to ask of each site. */
final class QuotaRequester {
    private final ShardState state;
    private final Postings postings;
    private final SumTrees trees;
    private final Escrow escrow;
    private final EventLog log;
    private final Policies policies;
    private final QuotaMover mover;
    private final int localSite;

    /** The last plan, by site. This site's entry is to be released from its own reserve. */
    private final long[] plan = new long[MAX_SITE_COUNT];

    private final long[] supply = new long[MAX_SITE_COUNT];

    QuotaRequester(ShardState state, EventLog log, Policies policies, QuotaMover mover) {
        this.state = state;
        postings = state.postings();
        trees = postings.getTrees();
        escrow = state.escrow();
        this.log = log;
        this.policies = policies;
        this.mover = mover;
        localSite = state.getLocalSite();
    }

    /** Returns whether the order could trade if every site's quota were here. It discards the last plan. */
    boolean isFillableVenueWide(Order order) {
        if (state.books().hasMinimums(order.getBook())) {
            return planByPosting(order, Sites.ALL);
        }
        long total = 0;
        for (int site = 0; site < state.settings().siteCount(); site++) {
            total += trees.sumThrough(order.getBook(), site, order.getLimitRank());
        }
        return total >= order.getRequiredQuantity();
    }

    /**
     * Plans a request, and returns whether it should bring enough quota for the order to trade.
     *
     * @param quantityAhead what earlier orders at this site will take first
     * @param discounted whether to leave out what the peers are expected to sell meanwhile
     */
    boolean planRequest(Order order, long quantityAhead, boolean discounted) {
        if (state.settings().siteCount() == 1) {
            return false;
        }
        long tradable = trees.sumThrough(order.getBook(), Postings.WEIGHT_TRADABLE, order.getLimitRank());
        int sites = measureSupply(order, tradable, discounted);
        long obtainable = tradable + supply[0] + supply[1] + supply[2] - quantityAhead;
        if (sites == Sites.EMPTY_SET || obtainable < order.getRequiredQuantity()) {
            return false;
        }
        if (state.books().hasMinimums(order.getBook())) {
            return planByPosting(order, sites);
        }
        assignToSites(quantityAhead - tradable);
        Arrays.fill(plan, 0);
        assignToSites(order.getRemaining()
                + policies.getCurrent().computeRequestMargin(order.getBook())
                - Math.max(0, tradable - quantityAhead));
        return true;
    }

    /** Carries out the last plan. */
    void sendRequest(Order order, long priorityTimestamp) {
        int book = order.getBook();
        mover.moveBestQuota(book, order.getLimitRank(), order.getRemaining(), localSite, plan[localSite]);
        plan[localSite] = 0;
        if (plan[0] + plan[1] + plan[2] == 0) {
            return;
        }
        Event request = log.beginEvent(EventType.QUOTA_REQUESTED)
                .set(EventField.INSTRUMENT_ID, order.getInstrumentId())
                .set(EventField.SIDE, state.books().getPostingSide(book).value())
                .set(EventField.PRICE, order.getPrice())
                .set(EventField.QUANTITY, order.getRemaining())
                .set(EventField.MIN_QUANTITY, order.getRequiredQuantity())
                .set(EventField.PRIORITY_TIMESTAMP, priorityTimestamp);
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            request.set(EventField.getQuantityField(site), plan[site]);
        }
        log.append(request);
    }

    /** Sets {@link #supply} to what each site could add within the order's limit, and returns the sites with any. */
    private int measureSupply(Order order, long tradable, boolean discounted) {
        QuotaPolicy policy = policies.getCurrent();
        int availableSites = state.contacts().getAvailableSites();
        int supplyingSites = Sites.EMPTY_SET;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            long holding = Sites.contains(availableSites, site)
                    ? trees.sumThrough(order.getBook(), site, order.getLimitRank())
                    : 0;
            if (site == localSite) {
                supply[site] = holding > tradable && mover.isReserveUsable() ? holding - tradable : 0;
            } else {
                long sales = discounted && holding > 0 ? policy.estimateSales(order.getBook(), site) : 0;
                supply[site] = policy.allowsGathering() ? Math.clamp(holding - sales, 0, holding) : 0;
            }
            supplyingSites |= supply[site] > 0 ? Sites.toSet(site) : Sites.EMPTY_SET;
        }
        return supplyingSites;
    }

    /** Minimums make sums unreliable, so this repeats the matcher's walk as if the quota of {@code sites} were here. */
    private boolean planByPosting(Order order, int sites) {
        Arrays.fill(plan, 0);
        long remaining = order.getRemaining();
        int skippedCount = 0;
        int posting = trees.findFirstWeighted(order.getBook(), Postings.WEIGHT_OFFERED);
        while (posting != NO_ROW
                && remaining > 0
                && postings.getRank(posting) <= order.getLimitRank()
                && skippedCount < Matcher.MAX_SKIPPED_POSTINGS) {
            long spendable = escrow.getSpendableShare(posting);
            for (int site = 0; site < MAX_SITE_COUNT; site++) {
                supply[site] = Sites.contains(sites, site)
                        ? escrow.getHolding(posting, site) - (site == localSite ? spendable : 0)
                        : 0;
            }
            long quantity = Math.min(remaining, spendable + supply[0] + supply[1] + supply[2]);
            if (quantity > 0 && escrow.isValidFillSize(posting, quantity)) {
                remaining -= quantity;
                assignToSites(quantity - spendable);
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
