package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The reference model of one central book: offers in a list, sorted by price and then by time. It shares no code with
 * the engine.
 */
final class SortedBook {
    record Fill(long postingId, long price, long quantity) {
        /** Returns the fills among {@code events}. */
        static List<Fill> listFills(List<Event> events) {
            return events.stream()
                    .filter(event -> event.getType() == EventType.FILL)
                    .map(fill -> new Fill(
                            fill.get(EventField.POSTING_REQUEST_ID),
                            fill.get(EventField.PRICE),
                            fill.get(EventField.QUANTITY)))
                    .toList();
        }
    }

    static final class Posting {
        long id;
        long price;
        long remainder;
        long filled;
        long minQuantity;

        Posting(long id, long price, long remainder) {
            this.id = id;
            this.price = price;
            this.remainder = remainder;
        }
    }

    private final List<Posting> postings = new ArrayList<>();
    private final long minFillQuantity;

    SortedBook(long minFillQuantity) {
        this.minFillQuantity = minFillQuantity;
    }

    List<Posting> getPostings() {
        return postings;
    }

    /** Inserts {@code posting} after all others of its price. */
    void addPosting(Posting posting) {
        postings.add(posting);
        postings.sort(Comparator.comparingLong(entry -> entry.price));
    }

    void amendPosting(Posting posting, long price, long remainder) {
        boolean losesPriority = price != posting.price || remainder > posting.remainder;
        posting.price = price;
        posting.remainder = remainder;
        if (losesPriority) {
            postings.remove(posting);
            addPosting(posting);
        }
    }

    /** Returns the fills of a buy order, without applying them. */
    List<Fill> matchOrder(long limitPrice, long quantity, long minQuantity) {
        List<Fill> fills = new ArrayList<>();
        long filled = 0;
        for (Posting posting : postings) {
            long size = Math.min(quantity - filled, posting.remainder);
            if (size < posting.remainder && posting.remainder - size < minFillQuantity) {
                size = posting.remainder - minFillQuantity;
                size = filled + size >= minQuantity ? size : 0;
            }
            if (size > 0
                    && posting.price <= limitPrice
                    && (size == posting.remainder || size >= Math.max(posting.minQuantity, minFillQuantity))) {
                fills.add(new Fill(posting.id, posting.price, size));
                filled += size;
            }
        }
        return filled >= minQuantity ? fills : List.of();
    }

    /** Applies a fill of the venue, and asserts that it and the remainder respect the minimum fill quantity. */
    void applyFill(Fill fill, long seed) {
        Posting posting = postings.stream()
                .filter(entry -> entry.id == fill.postingId())
                .findFirst()
                .orElseThrow();
        posting.remainder -= fill.quantity();
        posting.filled += fill.quantity();
        assertThat(fill.quantity()).as("%s of seed %d", fill, seed).isGreaterThanOrEqualTo(minFillQuantity);
        if (posting.remainder == 0) {
            postings.remove(posting);
        } else {
            assertThat(posting.remainder)
                    .as("remainder after %s of seed %d", fill, seed)
                    .isGreaterThanOrEqualTo(Math.max(1, minFillQuantity));
        }
    }
}
