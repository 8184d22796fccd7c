package dev.mulberry.engine.policy;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.site.Sites;

/** Holds every policy, so that an operator can switch between them, and turns split weights into valid shares. */
public final class Policies {
    private final DemandForecast forecast;
    private final ForecastPolicy forecastPolicy;
    private final BlockDetector blockDetector;
    private final ShardState state;

    public Policies(ShardState state, WaitingOrders orders, QuotaMover mover) {
        this.state = state;
        forecast = new DemandForecast(state);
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

    /**
     * Sets the shares of a POSTED event. Whatever the weights, they sum to its quantity, each is 0 or at least its
     * minimum, and an unavailable site gets none.
     */
    public void splitPosting(int book, Event posted) {
        QuotaPolicy policy = getCurrent();
        int home = state.getLocalSite();
        int sites = state.contacts().getAvailableSites();
        long minQuantity = posted.get(EventField.MIN_QUANTITY);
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

    /** Returns the site whose holding would be lowest for its demand if it got {@code quantity}, and the home among equals. */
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
