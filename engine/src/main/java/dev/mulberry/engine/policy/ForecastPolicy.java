package dev.mulberry.engine.policy;

import static dev.mulberry.engine.state.Table.NO_ROW;
import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.ledger.Escrow;
import dev.mulberry.engine.ledger.Postings;
import dev.mulberry.engine.ledger.ShardState;
import dev.mulberry.engine.matching.WaitingOrders;
import dev.mulberry.engine.site.Sites;
import dev.mulberry.engine.state.SumTrees;
import dev.mulberry.engine.state.Table;

/**
 * Keeps each site's part of a book in proportion to its demand, so that all sites run out together and almost no order
 * has to wait. Thresholds are multiples of the measured order size and round trip. journal/decisions/rebalancing.md has
 * the gain of each {@link ForecastFeature} and the search for the constants.
 */
final class ForecastPolicy implements QuotaPolicy {
    /** Added to each site's order count, so that a book with few orders is split almost equally. */
    private static final double PRIOR_ORDER_COUNT = 20;

    /**
     * The constants of one rules version.
     *
     * @param discountRoundTrips a peer's holding is one delay old, and a request takes another; the rest allows for
     *     bursts
     * @param shortageFraction a site is short when it holds less than this fraction of its part
     * @param minPushOrderCount the smallest push, in mean orders
     */
    private record Tuning(double discountRoundTrips, double shortageFraction, double minPushOrderCount) {}

    private static final int MOVABLE_PUSH_RULES_VERSION = 4;
    private static final Tuning VERSION_1_TUNING = new Tuning(2, 0.7, 4);
    private static final Tuning CURRENT_TUNING = new Tuning(2.5, 0.6, 2);

    private final ShardState state;
    private final Postings postings;
    private final SumTrees trees;
    private final Escrow escrow;
    private final WaitingOrders orders;
    private final DemandForecast forecast;
    private final QuotaMover mover;
    private final int localSite;

    /** By book and recipient: the shard time before which no transfer may follow the last one. */
    private final Table nextTransferNanos;

    ForecastPolicy(ShardState state, WaitingOrders orders, DemandForecast forecast, QuotaMover mover) {
        this.state = state;
        postings = state.postings();
        trees = postings.getTrees();
        escrow = state.escrow();
        this.orders = orders;
        this.forecast = forecast;
        this.mover = mover;
        localSite = state.getLocalSite();
        nextTransferNanos = state.store().createTable("forecastPolicy.nextTransferNanos", MAX_SITE_COUNT);
    }

    @Override
    public double getSplitWeight(int book, int site) {
        return isEnabled(ForecastFeature.SPLIT) ? getDemandWeight(book, site) : 1;
    }

    @Override
    public boolean allowsGathering() {
        return isEnabled(ForecastFeature.GATHERING);
    }

    @Override
    public boolean allowsPrefetch() {
        return isEnabled(ForecastFeature.PREFETCH);
    }

    @Override
    public long estimateSales(int book, int site, Discount discount) {
        if (discount == Discount.NONE || !isEnabled(ForecastFeature.DISCOUNT) || !forecast.isBusy(book)) {
            return 0;
        }
        long horizonNanos =
                (long) (getTuning().discountRoundTrips * state.contacts().getRoundTripNanos(site));
        return discount == Discount.DEMAND
                ? forecast.forecastQuantity(book, site, horizonNanos)
                : forecast.forecastFills(
                        book, site, discount == Discount.DOUBLE_FILLS ? 2 * horizonNanos : horizonNanos);
    }

    @Override
    public long computeRequestMargin(int book) {
        long roundTripNanos = state.getMaxRoundTripNanos();
        return isEnabled(ForecastFeature.MARGIN) && forecast.isBusy(book)
                ? forecast.forecastQuantity(book, localSite, roundTripNanos)
                : 0;
    }

    @Override
    public long computeGrantNanos(int book, int recipient, long nowNanos) {
        return Math.max(nowNanos, nextTransferNanos.get(book, recipient));
    }

    /** The limit is per slot of a grid, so that deferred grants fall due in the order of their deferral. */
    @Override
    public void onGrant(int book, int recipient) {
        if (isEnabled(ForecastFeature.RATE_LIMIT)) {
            long slotNanos = Math.ceilDiv(state.getMaxRoundTripNanos(), 2);
            nextTransferNanos.set(book, recipient, state.clock().computeNextTick(slotNanos));
        }
    }

    /**
     * Pushes quota if the recipient holds much less than its part of the book. Only the peer with the larger surplus
     * sends, and not while one of its own orders is gathering. Holdings include quota in flight, so a shortage is
     * answered once.
     */
    @Override
    public void onRemoteOrder(int book, int recipient) {
        double minQuantity = getTuning().minPushOrderCount * forecast.getMeanOrderQuantity(book);
        long localHolding = trees.getTotal(book, localSite);
        if (localHolding <= minQuantity || !isEnabled(ForecastFeature.PUSH)) {
            return;
        }
        int thirdSite = Sites.getThirdSite(localSite, recipient);
        boolean hasThirdSite = state.contacts().isAvailable(thirdSite);
        long recipientHolding = trees.getTotal(book, recipient);
        long thirdHolding = hasThirdSite ? trees.getTotal(book, thirdSite) : 0;
        double localWeight = getDemandWeight(book, localSite);
        double recipientWeight = getDemandWeight(book, recipient);
        double thirdWeight = hasThirdSite ? getDemandWeight(book, thirdSite) : 0;
        double quotaPerWeight =
                (localHolding + recipientHolding + thirdHolding) / (localWeight + recipientWeight + thirdWeight);
        if (recipientHolding >= getTuning().shortageFraction * recipientWeight * quotaPerWeight
                || localHolding - localWeight * quotaPerWeight < thirdHolding - thirdWeight * quotaPerWeight) {
            return;
        }
        double recipientFraction = recipientWeight / (recipientWeight + localWeight);
        long quantity = (long) ((localHolding + recipientHolding) * recipientFraction) - recipientHolding;
        long nowNanos = state.clock().getShardTimeNanos();
        if (quantity < minQuantity
                || computeGrantNanos(book, recipient, nowNanos) > nowNanos
                || orders.hasOrderWithTimer(book)
                || (state.hasRowBudget() && state.budget().isExhausted())) {
            return;
        }
        pushQuota(book, recipient, recipientFraction, quantity);
    }

    /** Divides each posting between the two sites, best price first, so that both keep a part of every price level. */
    private void pushQuota(int book, int recipient, double recipientFraction, long quantity) {
        long missing = quantity;
        int posting = trees.findFirstWeighted(book, localSite);
        for (int count = 0; posting != NO_ROW && missing > 0 && count < Event.MAX_ITEM_COUNT; count++) {
            state.budget().spendRows(1);
            long localHolding = escrow.getHolding(posting, localSite);
            long recipientHolding = escrow.getHolding(posting, recipient);
            long proposed = Math.round((localHolding + recipientHolding) * recipientFraction) - recipientHolding;
            long minQuantity = postings.getMinQuantity(posting);
            if (proposed > 0 && recipientHolding + proposed >= minQuantity && !hasImmovableQuota(posting)) {
                missing -= mover.moveQuota(
                        posting, recipient, localHolding - proposed < minQuantity ? localHolding : proposed);
            }
            posting = trees.findNextWeighted(posting, localSite);
        }
        mover.flush();
        onGrant(book, recipient);
    }

    /**
     * A push is sized by the whole holding, so it would take all of the share while the rest is being parked or is
     * unusable.
     */
    private boolean hasImmovableQuota(int posting) {
        long movable = escrow.getSpendableShare(posting)
                + (mover.isReserveUsable() ? escrow.getReleasableReserve(posting) : 0);
        return state.controls().getRulesVersion() >= MOVABLE_PUSH_RULES_VERSION
                && movable < escrow.getHolding(posting, localSite);
    }

    private double getDemandWeight(int book, int site) {
        return PRIOR_ORDER_COUNT + forecast.getOrderCount(book, site);
    }

    private Tuning getTuning() {
        return state.controls().getRulesVersion() > 1 ? CURRENT_TUNING : VERSION_1_TUNING;
    }

    private boolean isEnabled(ForecastFeature feature) {
        return (state.controls().getDisabledFeatures() & feature.getBit()) == 0;
    }
}
