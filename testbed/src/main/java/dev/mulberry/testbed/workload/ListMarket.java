package dev.mulberry.testbed.workload;

import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.CentralBook;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The {@code lists} workload: one trader at a time sends block orders for many quiet books. Quantities are face
 * amounts.
 */
final class ListMarket {
    private static final int MAX_POSTINGS_PER_BOOK = 4;
    private static final long[] POSTING_QUANTITIES = {
        500_000, 1_000_000, 1_000_000, 2_000_000, 2_000_000, 3_000_000, 5_000_000, 5_000_000, 10_000_000, 25_000_000
    };
    private static final int MIN_LIST_LENGTH = 50;
    private static final int MAX_LIST_LENGTH = 500;
    private static final long ORDER_INTERVAL_NANOS = 100_000;
    private static final double MIN_ORDER_FRACTION = 0.05;
    private static final double WHOLE_POSTING_FRACTION = 0.1;
    private static final double FOK_FRACTION = 0.2;

    /** An order is a multiple of the largest of these that is at most a quarter of its size. */
    private static final long[] ORDER_INCREMENTS = {1_000_000, 250_000, 100_000, 25_000, 5_000};

    /** Longer than the default quota wait, so that a replacement does not cancel a block that is being gathered. */
    private static final long REPLACEMENT_DELAY_NANOS = 500_000_000;

    private final Workload workload;
    private final RequestStream stream;
    private final Sampler sampler;

    /** By instrument, one slot per posting. All are on one side. */
    private final List<Request[]> books = new ArrayList<>();

    ListMarket(Workload workload, RequestStream stream) {
        this.workload = workload;
        this.stream = stream;
        sampler = new Sampler(workload);
    }

    void scheduleEvents() {
        for (int instrument = 0; instrument < workload.population().instrumentCount(); instrument++) {
            Side side = sampler.drawPostingSide();
            Request[] book = new Request[1 + sampler.drawIndex(MAX_POSTINGS_PER_BOOK)];
            for (int slot = 0; slot < book.length; slot++) {
                book[slot] = emitPosting(instrument, side);
            }
            books.add(book);
        }
        stream.scheduleAt(0, this::scheduleList);
    }

    private Request emitPosting(int instrument, Side side) {
        long quantity = POSTING_QUANTITIES[sampler.drawIndex(POSTING_QUANTITIES.length)];
        long price = Sampler.getLevelPrice(side, sampler.drawPriceLevel());
        return stream.emitRequest(sampler.drawDealer(), instrument, Terms.createPost(side, price, quantity, 0));
    }

    /** Schedules the orders of one list, and the next list at the time that keeps the workload's rate. */
    private void scheduleList() {
        int trader = sampler.drawTrader(sampler.drawSite());
        int[] instruments = IntStream.generate(() -> sampler.drawIndex(books.size()))
                .distinct()
                .limit(Math.min(books.size(), Math.round(sampler.drawLogUniform(MIN_LIST_LENGTH, MAX_LIST_LENGTH))))
                .toArray();
        for (int index = 0; index < instruments.length; index++) {
            Request[] book = books.get(instruments[index]);
            stream.scheduleAt(stream.getNowNanos() + index * ORDER_INTERVAL_NANOS, () -> emitOrder(trader, book));
        }
        stream.scheduleAt(
                stream.getNowNanos() + (long) Math.ceil(1e9 * instruments.length / workload.ordersPerSecond()),
                this::scheduleList);
    }

    private void emitOrder(int trader, Request[] book) {
        Request quote = book[sampler.drawIndex(book.length)];
        Side postingSide = quote.terms().side();
        int[] openSlots = IntStream.range(0, book.length)
                .filter(slot -> isOpen(book[slot]))
                .toArray();
        stream.emitRequest(
                trader,
                quote.instrument(),
                Terms.createOrder(
                        CentralBook.getOppositeSide(postingSide),
                        sampler.drawBoolean(FOK_FRACTION) ? TimeInForce.FOK : TimeInForce.IOC,
                        Sampler.getLevelPrice(postingSide, Sampler.PRICE_LEVEL_COUNT),
                        drawOrderQuantity(quote.terms().quantity()),
                        0));
        for (int slot : openSlots) {
            if (!isOpen(book[slot])) {
                stream.scheduleAt(
                        stream.getNowNanos() + REPLACEMENT_DELAY_NANOS,
                        () -> book[slot] = emitPosting(quote.instrument(), postingSide));
            }
        }
    }

    private boolean isOpen(Request posting) {
        return stream.getOpenQuantity(posting) > 0;
    }

    private long drawOrderQuantity(long postingQuantity) {
        if (sampler.drawBoolean(WHOLE_POSTING_FRACTION)) {
            return postingQuantity;
        }
        double size = postingQuantity * sampler.drawLogUniform(MIN_ORDER_FRACTION, 1);
        int index = 0;
        while (4 * ORDER_INCREMENTS[index] > size) {
            index++;
        }
        return Math.min(postingQuantity, (long) Math.ceil(size / ORDER_INCREMENTS[index]) * ORDER_INCREMENTS[index]);
    }
}
