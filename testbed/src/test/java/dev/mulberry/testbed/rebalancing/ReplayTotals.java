package dev.mulberry.testbed.rebalancing;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.engine.state.KeyHash;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** What three sites did with a workload, beside the central book. Shards may add to it concurrently. */
final class ReplayTotals {
    static final String HEADER = "local   refusal fok    cents  transfers hot     reserve events reclaimable";

    private final CentralOutcome central;
    private final long[] filledQuantities;
    private final double[] costs;
    private final LongAdder immediateFillCount = new LongAdder();
    private final LongAdder partlyFilledQueuedCount = new LongAdder();
    private final Set<Long> filledQueuedOrders = ConcurrentHashMap.newKeySet();
    private final LongAdder filledFokCount = new LongAdder();
    private final LongAdder transferCount = new LongAdder();
    private final LongAdder hotTransferCount = new LongAdder();
    private final LongAdder reserveEventCount = new LongAdder();
    private final LongAdder eventCount = new LongAdder();
    private final LongAdder share = new LongAdder();
    private final LongAdder reserve = new LongAdder();

    ReplayTotals(CentralOutcome central) {
        this.central = central;
        filledQuantities = new long[central.filledQuantities.length];
        costs = new double[filledQuantities.length];
    }

    static ReplayTotals replayWorkload(CentralOutcome central, PolicySettings policy) {
        return replayWorkload(central, policy, Protocol.DEFAULT_PRICE_PROTECTION_BPS);
    }

    static ReplayTotals replayWorkload(CentralOutcome central, PolicySettings policy, int priceProtectionBps) {
        ReplayTotals totals = new ReplayTotals(central);
        central.requestsByShard.parallelStream()
                .forEach(requests -> new ShardReplay(totals, (_, _) -> {})
                        .run(requests, policy, priceProtectionBps, central.durationMillis));
        return totals;
    }

    /** A release to another site counts as a transfer. */
    void addEvent(int origin, Event event) {
        eventCount.increment();
        EventType type = event.getType();
        if (type == EventType.FILL) {
            addFill(event);
        } else if (type == EventType.ORDER_QUEUED && event.get(EventField.FILLED_QUANTITY) > 0) {
            partlyFilledQueuedCount.increment();
            filledQueuedOrders.add(KeyHash.combine(event.getAccountId(), event.getRequestId()));
        } else if (type == EventType.TRANSFER || (type == EventType.RELEASE && event.get(EventField.SITE) != origin)) {
            transferCount.increment();
            hotTransferCount.add(event.getInstrumentId() == CentralOutcome.HOT_INSTRUMENT ? 1 : 0);
        } else if (type.hasItems()) {
            reserveEventCount.increment();
        }
    }

    void addHoldings(ShardEngine engine) {
        share.add(engine.getTotalShare(engine.getSettings().site()));
        reserve.add(engine.getTotalReserve(engine.getSettings().site()));
    }

    double getLocalFillRatio() {
        double localCount = immediateFillCount.doubleValue() - partlyFilledQueuedCount.doubleValue();
        return localCount / (localCount + filledQueuedOrders.size());
    }

    double getFalseRefusalRatio() {
        long missed = IntStream.range(0, costs.length)
                .mapToLong(book -> Math.max(0, central.filledQuantities[book] - filledQuantities[book]))
                .sum();
        return (double) missed / Arrays.stream(central.filledQuantities).sum();
    }

    double getFokFillRatio() {
        return filledFokCount.doubleValue() / central.filledFokCount;
    }

    double getTransfersPer1000Orders() {
        return 1e3 * transferCount.sum() / central.orderCount;
    }

    /** Returns the part of site c's quota that is in its reserve when the load ends. */
    double getReclaimableRatio() {
        return reserve.doubleValue() / (reserve.sum() + share.sum());
    }

    /** Formats the columns of {@link #HEADER}. Event counts are per 1,000 orders. */
    String formatRow() {
        return String.format(
                Locale.ROOT,
                "%.4f  %.4f  %.3f  %.3f  %6.1f  %7.2f  %6.1f  %5.0f  %.3f",
                getLocalFillRatio(),
                getFalseRefusalRatio(),
                getFokFillRatio(),
                getPriceShortfallCents(),
                getTransfersPer1000Orders(),
                1e3 * hotTransferCount.sum() / Math.max(1, central.hotOrderCount),
                1e3 * reserveEventCount.sum() / central.orderCount,
                1e3 * eventCount.sum() / central.orderCount,
                getReclaimableRatio());
    }

    /** Returns how much worse the mean price of a lot is than the central book's on the same instrument and side. */
    private double getPriceShortfallCents() {
        double excessCost = IntStream.range(0, costs.length)
                .filter(book -> central.filledQuantities[book] > 0)
                .mapToDouble(book ->
                        costs[book] - central.costs[book] * filledQuantities[book] / central.filledQuantities[book])
                .sum();
        return excessCost / Arrays.stream(filledQuantities).sum() / Prices.SCALE * 100;
    }

    private void addFill(Event fill) {
        int bookIndex = CentralOutcome.getBookIndex(fill.getInstrumentId(), fill.getSide());
        filledQuantities[bookIndex] += fill.get(EventField.QUANTITY);
        costs[bookIndex] +=
                CentralOutcome.computeCost(fill.getSide(), fill.get(EventField.PRICE), fill.get(EventField.QUANTITY));
        if (fill.hasFlag(Event.FLAG_FIRST)) {
            immediateFillCount.increment();
        } else if (fill.hasFlag(Event.FLAG_QUEUED)) {
            filledQueuedOrders.add(KeyHash.combine(fill.getAccountId(), fill.getRequestId()));
        }
        if (fill.get(EventField.REMAINING_QUANTITY) == 0
                && central.isFokOrder(fill.getAccountId(), fill.getRequestId())) {
            filledFokCount.increment();
        }
    }
}
