package dev.mulberry.audit.recorder;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.TimeInForce;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * A light load that reaches the rules that the random one reaches only at a high rate. A dealer posts in one instrument
 * after another, once a second. The age of a posting is the number of later ones. Thread-safe.
 *
 * <ul>
 *   <li>At the age 0 it gets small orders that may wait, and that the site's share fills.
 *   <li>At 4 to 7 it is parked, and gets orders without a quota wait for more than that share.
 *   <li>At 8 it gets orders that rest below its price.
 *   <li>At 10 a mass cancel ends it.
 * </ul>
 */
final class ReserveRequests {
    static final int INSTRUMENT_COUNT = 12;
    static final double DEALER_REQUESTS_PER_SECOND = 2;
    static final double ORDERS_PER_SECOND = 10;

    /** Each site gets a third, and parks 70% of that after 2 s. */
    private static final long POSTED_QUANTITY = 900;

    private static final long ORDER_QUANTITY = 100;
    private static final long PRICE = RequestGenerator.MIN_PRICE;
    private static final Duration SUSPENSION_TIMEOUT = Duration.ofMillis(1500);

    private final List<Instrument> instruments;
    private int dealerRequestCount;
    private int orderCount;

    ReserveRequests(List<Instrument> instruments) {
        this.instruments = instruments;
    }

    synchronized Request drawDealerRequest(LongSupplier requestIds) {
        return ++dealerRequestCount % 2 == 0
                ? Post.offer(requestIds.getAsLong(), getInstrumentAtAge(0), PRICE, POSTED_QUANTITY)
                        .withSuspendAfterSilence(SUSPENSION_TIMEOUT)
                : new MassCancel(requestIds.getAsLong(), getInstrumentAtAge(10));
    }

    synchronized Request drawOrder(LongSupplier requestIds) {
        long requestId = requestIds.getAsLong();
        int turn = orderCount++ % 6;
        return switch (turn) {
            case 4 -> Order.buy(requestId, getInstrumentAtAge(8), PRICE / 2, 1).withTimeInForce(TimeInForce.DAY);
            case 5 -> Order.buy(requestId, getInstrumentAtAge(0), PRICE, 1);
            default ->
                Order.buy(requestId, getInstrumentAtAge(4 + turn), PRICE, ORDER_QUANTITY)
                        .withQuotaWait(Duration.ZERO);
        };
    }

    private Instrument getInstrumentAtAge(int age) {
        return instruments.get(Math.floorMod(dealerRequestCount / 2 - age, instruments.size()));
    }
}
