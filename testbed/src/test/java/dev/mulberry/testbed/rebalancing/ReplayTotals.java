package dev.mulberry.testbed.rebalancing;

import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.Request;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * What three sites did with a workload, beside the central book, as {@code report.json} defines it. Shards may add to
 * it concurrently.
 */
final class ReplayTotals {
    static final String HEADER =
            "local   refusal fok    cents   fills  queue_ms transfers hot     reserve events reclaimable reclaimed";

    private final CentralOutcome central;
    private final OrderResults results;

    /** By request index: whether the order queued, or filled after it had rested. */
    private final boolean[] hasWaited;

    private final Histogram queuedMillis = new ConcurrentHistogram(3);
    private final LongAdder transferCount = new LongAdder();
    private final LongAdder hotTransferCount = new LongAdder();
    private final LongAdder reserveEventCount = new LongAdder();
    private final LongAdder eventCount = new LongAdder();
    private final LongAdder share = new LongAdder();
    private final LongAdder reserve = new LongAdder();
    private final LongAdder strandedQuantity = new LongAdder();

    ReplayTotals(CentralOutcome central) {
        this.central = central;
        results = new OrderResults(central.requests.size());
        hasWaited = new boolean[central.requests.size()];
    }

    static ReplayTotals replayWorkload(CentralOutcome central, PolicySettings policy) {
        return replayWorkload(central, replay -> replay.setPolicy(policy));
    }

    static ReplayTotals replayWorkload(CentralOutcome central, Consumer<ShardReplay> configurer) {
        ReplayTotals totals = new ReplayTotals(central);
        central.requestsByShard.parallelStream().forEach(requests -> {
            ShardReplay replay = new ShardReplay(totals, (_, _) -> {});
            configurer.accept(replay);
            replay.run(requests, central.durationMillis);
        });
        return totals;
    }

    /** A release to another site counts as a transfer. */
    void addEvent(int origin, Event event, long nowMillis) {
        eventCount.increment();
        EventType type = event.getType();
        if (type == EventType.FILL || type == EventType.ORDER_QUEUED || type == EventType.ORDER_EXPIRED) {
            addOrderEvent(event, nowMillis);
        } else if (type == EventType.TRANSFER || (type == EventType.RELEASE && event.get(EventField.SITE) != origin)) {
            transferCount.increment();
            hotTransferCount.add(event.getInstrumentId() == CentralOutcome.HOT_INSTRUMENT ? 1 : 0);
        } else if (type.hasItems()) {
            reserveEventCount.increment();
        }
    }

    /** Adds what site c holds when the load ends, or when it is partitioned. */
    void addHoldings(ShardEngine engine) {
        share.add(engine.getShipping().getTotalShare(engine.getSettings().site()));
        reserve.add(engine.getShipping().getTotalReserve(engine.getSettings().site()));
    }

    /** Adds what a peer counts as site c's after the cut. */
    void addStrandedQuantity(long quantity) {
        strandedQuantity.add(quantity);
    }

    double getLocalFillRatio() {
        return (double) countOrders(index -> results.isFilled(index) && !hasWaited[index])
                / countOrders(results::isFilled);
    }

    double getFalseRefusalRatio() {
        Map<Integer, Long> excessByBook = new HashMap<>();
        central.streamOrderIndexes().forEach(index -> {
            Request order = central.requests.get(index);
            excessByBook.merge(
                    2 * order.instrument() + order.terms().side().value(),
                    central.results.quantities[index] - results.quantities[index],
                    Long::sum);
        });
        return excessByBook.values().stream()
                        .mapToDouble(excess -> Math.max(0, excess))
                        .sum()
                / Arrays.stream(central.results.quantities).sum();
    }

    double getFillsPerOrderRatio() {
        return results.getFillsPerOrder() / central.results.getFillsPerOrder();
    }

    /**
     * Returns by how much orders filled worse than in the central book, per unit. At a price of 100, a cent is a basis
     * point.
     */
    double getPriceShortfallCents() {
        double shortfall = 0;
        double commonQuantity = 0;
        for (int index = 0; index < hasWaited.length; index++) {
            long quantity = Math.min(results.quantities[index], central.results.quantities[index]);
            if (quantity > 0) {
                double difference = results.getMeanPrice(index) - central.results.getMeanPrice(index);
                shortfall += quantity * (central.requests.get(index).terms().side() == Side.BUY ? 1 : -1) * difference;
                commonQuantity += quantity;
            }
        }
        return shortfall / commonQuantity / Prices.SCALE * 100;
    }

    /** Returns the 99th percentile of the time from the sending of a queued order to its end. */
    long getQueuedMillisP99() {
        return queuedMillis.getValueAtPercentile(99);
    }

    double getTransfersPer1000Orders() {
        return 1e3 * transferCount.sum() / countOrders(_ -> true);
    }

    /** Returns the part of site c's quota that is in its reserve. */
    double getReclaimableRatio() {
        return reserve.doubleValue() / (reserve.sum() + share.sum());
    }

    /** Returns the part of site c's quota that passed to its peers during the cut, or NaN without a cut. */
    double getReclaimedRatio() {
        return strandedQuantity.sum() == 0
                ? Double.NaN
                : 1 - strandedQuantity.doubleValue() / (reserve.sum() + share.sum());
    }

    /** Formats the columns of {@link #HEADER}. Event counts are per 1,000 orders. */
    String formatRow() {
        long orderCount = countOrders(_ -> true);
        long hotOrderCount =
                countOrders(index -> central.requests.get(index).instrument() == CentralOutcome.HOT_INSTRUMENT);
        return String.format(
                Locale.ROOT,
                "%.4f  %.4f  %.3f  %6.3f  %.3f  %8d  %6.1f  %7.2f  %6.1f  %5.0f  %10.3f  %8.3f",
                getLocalFillRatio(),
                getFalseRefusalRatio(),
                (double) countFilledFokOrders(results) / countFilledFokOrders(central.results),
                getPriceShortfallCents(),
                getFillsPerOrderRatio(),
                getQueuedMillisP99(),
                getTransfersPer1000Orders(),
                1e3 * hotTransferCount.sum() / Math.max(1, hotOrderCount),
                1e3 * reserveEventCount.sum() / orderCount,
                1e3 * eventCount.sum() / orderCount,
                getReclaimableRatio(),
                getReclaimedRatio());
    }

    private long countFilledFokOrders(OrderResults counted) {
        return countOrders(index ->
                counted.isFilled(index) && central.requests.get(index).terms().timeInForce() == TimeInForce.FOK);
    }

    private long countOrders(IntPredicate filter) {
        return central.streamOrderIndexes().filter(filter).count();
    }

    private void addOrderEvent(Event event, long nowMillis) {
        int index = central.getOrderIndex(event.getAccountId(), event.getRequestId());
        Request order = central.requests.get(index);
        hasWaited[index] |= event.getType() == EventType.ORDER_QUEUED || event.hasFlag(Event.FLAG_QUEUED);
        if (event.getType() == EventType.FILL) {
            results.addFill(index, event.get(EventField.PRICE), event.get(EventField.QUANTITY));
        }
        boolean hasEnded = event.getType() == EventType.ORDER_EXPIRED || event.get(EventField.REMAINING_QUANTITY) == 0;
        if (hasEnded && hasWaited[index] && order.terms().timeInForce() != TimeInForce.DAY) {
            queuedMillis.recordValue(nowMillis - order.timeNanos() / 1_000_000);
        }
    }
}
