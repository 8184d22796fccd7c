package dev.mulberry.testbed.workload;

import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.CentralBook;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;

/** A market of thin books, whose dealers only replace the postings that orders have used up. */
abstract class QuietMarket {
    /** Longer than the default quota wait, so that a replacement does not cancel a block that is being gathered. */
    private static final long REPLACEMENT_DELAY_NANOS = 500_000_000;

    final Workload workload;
    final RequestStream stream;
    final Sampler sampler;

    QuietMarket(Workload workload, RequestStream stream) {
        this.workload = workload;
        this.stream = stream;
        sampler = new Sampler(workload);
    }

    /** Emits a posting of a random dealer at a random price level. */
    final Request emitPosting(int instrument, Side side, long quantity, long minQuantity) {
        long price = Sampler.getLevelPrice(side, sampler.drawPriceLevel());
        return stream.emitRequest(
                sampler.drawDealer(), instrument, Terms.createPost(side, price, quantity, minQuantity));
    }

    /** Returns the terms of an order whose limit allows every price level of {@code postingSide}. */
    static Terms createOrderTerms(Side postingSide, TimeInForce timeInForce, long quantity) {
        return Terms.createOrder(
                CentralBook.getOppositeSide(postingSide),
                timeInForce,
                Sampler.getLevelPrice(postingSide, Sampler.PRICE_LEVEL_COUNT),
                quantity,
                0);
    }

    final void scheduleReplacement(Runnable replacement) {
        stream.scheduleAt(stream.getNowNanos() + REPLACEMENT_DELAY_NANOS, replacement);
    }
}
