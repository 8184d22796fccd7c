package dev.mulberry.testbed.workload;

import dev.mulberry.testbed.market.Request;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Iterator;
import java.util.Locale;

/**
 * A seeded stream of requests in time order, set-up first. Every iteration yields the same requests.
 *
 * @param ordersPerSecond the mean order rate over all sites; the rates of dealer requests scale with it
 */
public record Workload(WorkloadKind kind, double ordersPerSecond, Duration duration, long seed, Population population)
        implements Iterable<Request> {

    public Workload {
        if (!Double.isFinite(ordersPerSecond) || ordersPerSecond <= 0) {
            throw new IllegalArgumentException("the order rate must be positive, got " + ordersPerSecond);
        }
        if (!duration.isPositive()) {
            throw new IllegalArgumentException("the duration must be positive, got " + duration.toMillis() + " ms");
        }
    }

    public String formatTitle() {
        return String.format(
                Locale.ROOT,
                "%s at %,.0f orders/s for %s s, seed %d",
                kind,
                ordersPerSecond,
                BigDecimal.valueOf(duration.toMillis(), 3).stripTrailingZeros().toPlainString(),
                seed);
    }

    @Override
    public Iterator<Request> iterator() {
        RequestStream stream = new RequestStream(this);
        switch (kind) {
            case BLOCKS -> new BlockMarket(this, stream).scheduleEvents();
            case LISTS -> new ListMarket(this, stream).scheduleEvents();
            default -> new ContinuousMarket(this, stream).scheduleEvents();
        }
        return stream;
    }
}
