package dev.mulberry.testbed.workload;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.ArrayListUtil;

/** The dealers of a continuous market: they post, reprice, and cancel and repost. */
final class Dealers {
    private static final double REPRICE_FRACTION = 0.9;

    /** A dealer does not update a posting that it sent less than this long ago. */
    private static final long MIN_POSTING_AGE_NANOS = 100_000_000;

    private static final int MAX_UPDATE_ATTEMPTS = 16;

    private static final class Posting {
        final Request request;
        int priceLevel;

        Posting(Request request, int priceLevel) {
            this.request = request;
            this.priceLevel = priceLevel;
        }
    }

    private final RequestStream stream;
    private final Sampler sampler;

    /** Closed postings are removed when an update next draws them. */
    private final List<ArrayList<Posting>> postingsByInstrument;

    Dealers(RequestStream stream, Sampler sampler, int instrumentCount) {
        this.stream = stream;
        this.sampler = sampler;
        postingsByInstrument =
                Stream.generate(ArrayList<Posting>::new).limit(instrumentCount).toList();
    }

    /** Emits a posting of random size, price and dealer, and returns its quantity. */
    long emitNewPosting(int instrument, Side side) {
        long quantity = sampler.drawSize(Sampler.POSTING_SIZE);
        emitPosting(sampler.drawDealer(), instrument, side, quantity);
        return quantity;
    }

    /** Updates an open posting of {@code preferredInstrument} or, if it has none, of a uniformly drawn instrument. */
    void emitUpdate(int preferredInstrument) {
        int instrument = preferredInstrument;
        for (int attempt = 0; attempt < MAX_UPDATE_ATTEMPTS && !tryUpdateInstrument(instrument); attempt++) {
            instrument =
                    attempt < MAX_UPDATE_ATTEMPTS / 4 ? instrument : sampler.drawIndex(postingsByInstrument.size());
        }
    }

    private boolean tryUpdateInstrument(int instrument) {
        ArrayList<Posting> postings = postingsByInstrument.get(instrument);
        while (!postings.isEmpty()) {
            int index = sampler.drawIndex(postings.size());
            Posting posting = postings.get(index);
            long openQuantity = stream.getOpenQuantity(posting.request);
            if (openQuantity == 0) {
                ArrayListUtil.fastUnorderedRemove(postings, index);
            } else if (stream.getNowNanos() - posting.request.timeNanos() < MIN_POSTING_AGE_NANOS) {
                return false;
            } else {
                updatePosting(posting, openQuantity);
                return true;
            }
        }
        return false;
    }

    private void updatePosting(Posting posting, long openQuantity) {
        Request post = posting.request;
        Side side = post.terms().side();
        if (sampler.drawBoolean(REPRICE_FRACTION)) {
            int otherLevel = 1 + sampler.drawIndex(Sampler.PRICE_LEVEL_COUNT - 1);
            posting.priceLevel = otherLevel < posting.priceLevel ? otherLevel : otherLevel + 1;
            long price = Sampler.getLevelPrice(side, posting.priceLevel);
            stream.emitRequest(
                    post.account(), post.instrument(), Terms.createAmend(post.requestId(), price, Protocol.UNCHANGED));
        } else {
            stream.emitRequest(post.account(), post.instrument(), Terms.createCancel(post.requestId()));
            emitPosting(post.account(), post.instrument(), side, openQuantity);
        }
    }

    private void emitPosting(int dealer, int instrument, Side side, long quantity) {
        int priceLevel = sampler.drawPriceLevel();
        Terms terms = Terms.createPost(side, Sampler.getLevelPrice(side, priceLevel), quantity, 0);
        postingsByInstrument
                .get(instrument)
                .add(new Posting(stream.emitRequest(dealer, instrument, terms), priceLevel));
    }
}
