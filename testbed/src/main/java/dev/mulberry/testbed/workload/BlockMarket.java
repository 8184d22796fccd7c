package dev.mulberry.testbed.workload;

import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;
import java.util.ArrayList;
import java.util.List;

/** The {@code blocks} workload: FOK orders that exceed one site's share of a thin book. */
final class BlockMarket extends QuietMarket {
    private static final double MIN_ORDER_FRACTION = 0.4;
    private static final double CONTENDED_FRACTION = 0.1;
    private static final double ALL_OR_NONE_FRACTION = 0.1;
    private static final double MINIMUM_FRACTION = 0.5;

    /** One or two slots per instrument, each holding its latest posting. */
    private final List<Request> postings = new ArrayList<>();

    BlockMarket(Workload workload, RequestStream stream) {
        super(workload, stream);
    }

    void scheduleEvents() {
        for (int instrument = 0; instrument < workload.population().instrumentCount(); instrument++) {
            Side side = sampler.drawPostingSide();
            for (long remaining = sampler.drawBetween(1, 2); remaining > 0; remaining--) {
                postings.add(emitPosting(instrument, side));
            }
        }
        double ordersPerArrival =
                1 + CONTENDED_FRACTION * (workload.population().siteCount() - 1);
        stream.scheduleRepeatedly(
                ArrivalProcess.createSteady(sampler, workload.ordersPerSecond() / ordersPerArrival), this::emitOrders);
    }

    private Request emitPosting(int instrument, Side side) {
        long quantity = sampler.drawSize(Sampler.POSTING_SIZE);
        double fraction = sampler.drawFraction();
        long minQuantity = 0;
        if (fraction < ALL_OR_NONE_FRACTION) {
            minQuantity = quantity;
        } else if (fraction < MINIMUM_FRACTION) {
            minQuantity = sampler.drawBetween(quantity / 10, quantity / 2);
        }
        return emitPosting(instrument, side, quantity, minQuantity);
    }

    private void emitOrders() {
        int slot = sampler.drawIndex(postings.size());
        Request posting = postings.get(slot);
        Terms posted = posting.terms();
        long minOrderSize = Math.max(posted.minQuantity(), (long) Math.ceil(MIN_ORDER_FRACTION * posted.quantity()));
        boolean wasFillable = stream.getOpenQuantity(posting) >= minOrderSize;
        int siteCount = workload.population().siteCount();
        int firstSite = sampler.drawSite();
        int orderCount = sampler.drawBoolean(CONTENDED_FRACTION) ? siteCount : 1;
        for (int offset = 0; offset < orderCount; offset++) {
            Terms terms = createOrderTerms(
                    posted.side(), TimeInForce.FOK, sampler.drawBetween(minOrderSize, posted.quantity()));
            stream.emitRequest(sampler.drawTrader((firstSite + offset) % siteCount), posting.instrument(), terms);
        }
        if (wasFillable && stream.getOpenQuantity(posting) < minOrderSize) {
            scheduleReplacement(() -> replacePosting(slot));
        }
    }

    private void replacePosting(int slot) {
        Request posting = postings.get(slot);
        stream.emitRequest(posting.account(), posting.instrument(), Terms.createCancel(posting.requestId()));
        postings.set(slot, emitPosting(posting.instrument(), posting.terms().side()));
    }
}
