package dev.mulberry.simulator;

import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.workload.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Sends a steady flow of orders from several sessions of site a to every shard, and times the answers in virtual time.
 */
final class StallProbe {
    private static final int SESSION_COUNT = 7;
    private static final Duration INTERVAL = Duration.ofMillis(2);

    private record SentOrder(TrackedRequest<Order> request, long sentNanos) {}

    private final List<SentOrder> unansweredOrders = new ArrayList<>();
    private final Simulation simulation;
    private final Scheduler scheduler;
    private final List<SimulatedClient> traders;
    private int orderCount;
    private long maxLatencyNanos;
    private boolean isStopped;

    StallProbe(Simulation simulation) {
        this.simulation = simulation;
        scheduler = simulation.getCluster().getScheduler();
        traders = Stream.generate(() -> simulation.connectTrader("a"))
                .limit(SESSION_COUNT)
                .toList();
        sendOrder();
    }

    /** Returns the longest time that an order has waited for its first answer since the previous call. */
    Duration takeMaxLatency() {
        Duration latency = Duration.ofNanos(maxLatencyNanos);
        maxLatencyNanos = 0;
        return latency;
    }

    void stop() {
        isStopped = true;
    }

    private void sendOrder() {
        long nowNanos = scheduler.getNowNanos();
        if (!unansweredOrders.isEmpty()) {
            maxLatencyNanos = Math.max(
                    maxLatencyNanos, nowNanos - unansweredOrders.getFirst().sentNanos());
        }
        // An unlogged refusal has no report, and so counts as a stall.
        unansweredOrders.removeIf(order -> !order.request().getReports().isEmpty());
        if (!isStopped) {
            Instrument instrument = simulation
                    .getInstruments()
                    .get(++orderCount % simulation.getInstruments().size());
            unansweredOrders.add(new SentOrder(
                    traders.get(orderCount % SESSION_COUNT)
                            .send(id -> Order.buy(id, instrument, SimulatedClient.DEFAULT_PRICE, 1)),
                    nowNanos));
            scheduler.schedule(INTERVAL, this::sendOrder);
        }
    }
}
