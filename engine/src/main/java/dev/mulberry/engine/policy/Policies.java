package dev.mulberry.engine.policy;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.site.Sites;

/** Holds every policy, so that an operator can switch between them, and turns split weights into valid shares. */
public final class Policies {
    /** From this version, waiting orders keep their priority and their prices in a contended book. */
    public static final int CONTENTION_RULES_VERSION = 7;

    private static final int CLAIM_RULES_VERSION = 6;

    private final DemandForecast forecast;
    private final OrderSizes orderSizes;
    private final ForecastPolicy forecastPolicy;
    private final BlockDetector blockDetector;
    private final ShardState state;

    public Policies(ShardState state, WaitingOrders orders, QuotaMover mover) {
        this.state = state;
        forecast = new DemandForecast(state);
        orderSizes = new OrderSizes(state, forecast);
        blockDetector = new BlockDetector(state, forecast);
        forecastPolicy = new ForecastPolicy(state, orders, forecast, mover);
    }

    public QuotaPolicy getCurrent() {
        return switch (state.controls().getPolicyKind()) {
            case STATIC -> BaselinePolicy.STATIC;
            case NAIVE -> BaselinePolicy.NAIVE;
            case BATCHED -> BaselinePolicy.BATCHED;
            default -> forecastPolicy;
        };
    }

    public BlockDetector getBlockDetector() {
        return blockDetector;
    }

    public DemandForecast getForecast() {
        return forecast;
    }

    public OrderSizes getOrderSizes() {
        return orderSizes;
    }

    public boolean allowsClaims() {
        return ForecastFeature.WHOLE_FILLS.isEnabled(state.controls(), CLAIM_RULES_VERSION)
                && forecastPolicy.allowsGathering();
    }

    /**
     * Returns whether the book is hot, and the peers' orders are expected to ask for {@code quantity} before a claim
     * reaches them.
     */
    public boolean expectsContention(int book, long quantity) {
        return forecast.isHot(book) && estimatePeerDemand(book) >= quantity;
    }

    /** Likewise for any busy book. */
    public boolean expectsRivalOrders(int book, long quantity) {
        return estimatePeerDemand(book) >= quantity;
    }

    public boolean hasContentionRules() {
        return state.controls().getRulesVersion() >= CONTENTION_RULES_VERSION;
    }

    /** Returns 0 for a book that is not busy. */
    private long estimatePeerDemand(int book) {
        int localSite = state.getLocalSite();
        return forecastPolicy.estimateSales(book, Sites.getFirstPeer(localSite), Discount.DEMAND)
                + forecastPolicy.estimateSales(book, Sites.getSecondPeer(localSite), Discount.DEMAND);
    }

    /** Returns whether an order of {@code quantity} waits for whole fills even if several local ones would cover it. */
    public boolean isBlock(int book, long quantity) {
        return orderSizes.isBlock(book, quantity);
    }

    /**
     * Sets the shares of a POSTED event. Whatever the weights, they sum to its quantity, each is 0 or at least its
     * minimum, and an unavailable site gets none.
     */
    public void splitPosting(int book, Event posted) {
        QuotaPolicy policy = getCurrent();
        int home = state.getLocalSite();
        int sites = state.contacts().getAvailableSites();
        long minQuantity = posted.get(EventField.MIN_QUANTITY);
        // A share of 1.5 times this quantity could fill an order of that quantity only after a transfer.
        long minFillQuantity = state.escrow().getLots().getLoggedMinFillQuantity(home, posted.getInstrumentId());
        long unassigned = posted.get(EventField.QUANTITY);
        double unassignedWeight = 0;
        for (int site = 0; site < MAX_SITE_COUNT; site++) {
            unassignedWeight += Sites.contains(sites, site) ? policy.getSplitWeight(book, site) : 0;
        }
        if (blockDetector.expectsBlocks(book, unassigned)) {
            posted.set(EventField.getQuantityField(findLeastSuppliedSite(book, sites, unassigned)), unassigned);
            return;
        }
        for (int distance = 1; distance < MAX_SITE_COUNT; distance++) {
            int site = (home + distance) % MAX_SITE_COUNT;
            if (Sites.contains(sites, site)) {
                double weight = policy.getSplitWeight(book, site);
                long share = Math.clamp((long) (unassigned * weight / unassignedWeight), 0, unassigned);
                share = state.controls().getInstruments().roundDownToLot(posted.getInstrumentId(), share);
                share -= minFillQuantity == 0 ? 0 : share % minFillQuantity;
                unassignedWeight -= weight;
                if (share >= minQuantity) {
                    share = unassigned - share < minQuantity ? unassigned : share;
                    posted.set(EventField.getQuantityField(site), share);
                    unassigned -= share;
                }
            }
        }
        posted.set(EventField.getQuantityField(home), unassigned);
    }

    /**
     * Returns the site whose holding would be lowest for its demand if it got {@code quantity}, and the home among
     * equals.
     */
    private int findLeastSuppliedSite(int book, int sites, long quantity) {
        int bestSite = state.getLocalSite();
        double bestSupply = Double.MAX_VALUE;
        for (int distance = 0; distance < MAX_SITE_COUNT; distance++) {
            int site = (state.getLocalSite() + distance) % MAX_SITE_COUNT;
            double supply = (state.postings().getTrees().getTotal(book, site) + quantity)
                    / forecastPolicy.getSplitWeight(book, site);
            if (Sites.contains(sites, site) && supply < bestSupply) {
                bestSite = site;
                bestSupply = supply;
            }
        }
        return bestSite;
    }
}
