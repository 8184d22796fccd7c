package dev.mulberry.testbed.workload;

import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The {@code lists} workload: one trader at a time sends block orders for many quiet books. Quantities are face
 * amounts.
 */
final class ListMarket extends QuietMarket {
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

    /** By instrument, one slot per posting. All are on one side. */
    private final List<Request[]> books = new ArrayList<>();

    ListMarket(Workload workload, RequestStream stream) {
        super(workload, stream);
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
        return emitPosting(instrument, side, POSTING_QUANTITIES[sampler.drawIndex(POSTING_QUANTITIES.length)], 0);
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
        TimeInForce timeInForce = sampler.drawBoolean(FOK_FRACTION) ? TimeInForce.FOK : TimeInForce.IOC;
        long quantity = drawOrderQuantity(quote.terms().quantity());
        stream.emitRequest(trader, quote.instrument(), createOrderTerms(postingSide, timeInForce, quantity));
        for (int slot : openSlots) {
            if (!isOpen(book[slot])) {
                scheduleReplacement(() -> book[slot] = emitPosting(quote.instrument(), postingSide));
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
