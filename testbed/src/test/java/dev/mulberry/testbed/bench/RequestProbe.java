package dev.mulberry.testbed.bench;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Sends one site 1,000 orders and 100 cancels a second, open loop, and times their first answers. */
final class RequestProbe implements AutoCloseable {
    private static final int ORDERS_PER_CANCEL = 10;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Recorder orderMicros = new Recorder(2);
    private final Recorder cancelMicros = new Recorder(2);
    private final LongAdder overloadedCount = new LongAdder();
    private final LongAdder failedCount = new LongAdder();
    private final LongAdder filledCount = new LongAdder();
    private final Session trader;
    private final Session dealer;
    private final List<Instrument> instruments;
    private final long startNanos = System.nanoTime();
    private long orderCount;

    RequestProbe(Session trader, Session dealer, List<Instrument> instruments) {
        this.trader = trader;
        this.dealer = dealer;
        this.instruments = instruments;
        var _ = executor.scheduleAtFixedRate(this::sendRequests, 0, 1, TimeUnit.MILLISECONDS);
    }

    /** Describes the answers since the last call. */
    String takeSummary() {
        Histogram orders = orderMicros.getIntervalHistogram();
        return "orders %d, filled %d, overloaded %d, failed %d, p50 %.1f, p99 %.1f, max %.0f; slowest cancel %.0f ms"
                .formatted(
                        orders.getTotalCount(),
                        filledCount.sumThenReset(),
                        overloadedCount.sumThenReset(),
                        failedCount.sumThenReset(),
                        orders.getValueAtPercentile(50) / 1e3,
                        orders.getValueAtPercentile(99) / 1e3,
                        orders.getMaxValue() / 1e3,
                        cancelMicros.getIntervalHistogram().getMaxValue() / 1e3);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void sendRequests() {
        long intendedNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(orderCount++);
        Instrument instrument = instruments.get(random.nextInt(instruments.size()));
        sendRequest(
                trader,
                Order.buy(trader.nextRequestId(), instrument, ScaleBenchmark.PRICE, 1),
                orderMicros,
                intendedNanos);
        if (orderCount % ORDERS_PER_CANCEL == 0) {
            Post post = Post.offer(dealer.nextRequestId(), instrument, 2 * ScaleBenchmark.PRICE, 900);
            dealer.send(post);
            sendRequest(dealer, Cancel.of(dealer.nextRequestId(), post), cancelMicros, intendedNanos);
        }
    }

    private void sendRequest(Session session, Request request, Recorder latencies, long intendedNanos) {
        var handle = session.submit(request);
        var _ = handle.getFirstAnswer()
                .whenComplete((_, _) -> latencies.recordValue(Math.max(0, System.nanoTime() - intendedNanos) / 1000));
        var _ = handle.getOutcome().whenComplete((outcome, error) -> {
            if (error != null) {
                failedCount.increment();
            } else if (outcome.reason() == Reason.OVERLOADED) {
                overloadedCount.increment();
            } else if (request instanceof Order && outcome.getFilledQuantity() > 0) {
                filledCount.increment();
            }
        });
    }
}
