package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs random requests through a one-site engine and through a plain sorted list, and compares fills and depth. */
class BookEquivalenceTest {
    private record Fill(long postingId, long price, long quantity) {}

    private static final class PlainPosting {
        long id;
        long price;
        long total;
        long filled;
        long minQuantity;
        long priority;
    }

    private final TestSite site = TestSite.createSingleSite();
    private final List<PlainPosting> plainBook = new ArrayList<>();
    private final List<Fill> expectedFills = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, SELL, 5", "2, BUY, 5", "3, SELL, 500", "4, BUY, 500"})
    void fastBookMatchesPlainBook(long seed, Side postingSide, int priceCount) {
        SplittableRandom random = new SplittableRandom(seed);
        int sign = postingSide == Side.SELL ? 1 : -1;
        for (long id = 1; id <= 5000; id++) {
            long price = 1L + random.nextInt(priceCount);
            long quantity = 1L + random.nextInt(100);
            long minQuantity = random.nextInt(4) == 0 ? 1 + random.nextLong(quantity) : 0;
            switch (plainBook.isEmpty() ? 0 : random.nextInt(10)) {
                case 0, 1, 2, 3 -> addPosting(id, postingSide, price, quantity, minQuantity);
                case 4, 5 ->
                    amendPosting(
                            id,
                            plainBook.get(random.nextInt(plainBook.size())),
                            random.nextBoolean() ? price : 0,
                            quantity);
                case 6 -> site.cancel(TestSite.DEALER, id, plainBook.remove(random.nextInt(plainBook.size())).id);
                default -> submitOrder(id, sign, price, quantity, random.nextInt(4) == 0 ? quantity : minQuantity);
            }
            plainBook.removeIf(posting -> posting.filled == posting.total);
            plainBook.sort(Comparator.<PlainPosting>comparingLong(posting -> sign * posting.price)
                    .thenComparingLong(posting -> posting.priority));
            assertThat(site.engine.getQueries().getBookLevels(TestSite.INSTRUMENT, postingSide, priceCount))
                    .isEqualTo(computePlainLevels());
        }

        assertThat(site.findEvents(EventType.FILL))
                .extracting(fill -> new Fill(
                        fill.get(EventField.POSTING_REQUEST_ID),
                        fill.get(EventField.PRICE),
                        fill.get(EventField.QUANTITY)))
                .isNotEmpty()
                .isEqualTo(expectedFills);
    }

    private void addPosting(long id, Side side, long price, long quantity, long minQuantity) {
        site.commit(site.commands.writePost(
                TestSite.DEALER, id, TestSite.INSTRUMENT, side, price, quantity, minQuantity, 0));
        PlainPosting posting = new PlainPosting();
        posting.id = id;
        posting.price = price;
        posting.total = quantity;
        posting.minQuantity = minQuantity;
        posting.priority = id;
        plainBook.add(posting);
    }

    private void amendPosting(long id, PlainPosting posting, long price, long quantity) {
        site.amend(id, posting.id, price, quantity);
        long newPrice = price == Protocol.UNCHANGED ? posting.price : price;
        if (newPrice != posting.price || quantity > posting.total) {
            posting.priority = id;
        }
        posting.price = newPrice;
        posting.total = Math.max(quantity, posting.filled);
    }

    private void submitOrder(long id, int sign, long limit, long quantity, long minQuantity) {
        boolean allOrNone = minQuantity == quantity;
        site.commit(site.commands.writeOrder(
                TestSite.TRADER,
                id,
                TestSite.INSTRUMENT,
                sign > 0 ? Side.BUY : Side.SELL,
                allOrNone ? TimeInForce.FOK : TimeInForce.IOC,
                limit,
                quantity,
                allOrNone ? 0 : minQuantity,
                0));
        Map<PlainPosting, Long> fills = new LinkedHashMap<>();
        long remaining = quantity;
        for (PlainPosting posting : plainBook) {
            long available = posting.total - posting.filled;
            long size = Math.min(remaining, available);
            if (size > 0
                    && sign * posting.price <= sign * limit
                    && (size >= posting.minQuantity || size == available)) {
                fills.put(posting, size);
                remaining -= size;
            }
        }
        if (quantity - remaining >= minQuantity) {
            fills.forEach((posting, size) -> {
                posting.filled += size;
                expectedFills.add(new Fill(posting.id, posting.price, size));
            });
        }
    }

    private List<BookLevel> computePlainLevels() {
        List<BookLevel> levels = new ArrayList<>();
        for (PlainPosting posting : plainBook) {
            boolean samePrice = !levels.isEmpty() && levels.getLast().price() == posting.price;
            BookLevel level = samePrice ? levels.removeLast() : new BookLevel(posting.price, 0, 0, 0);
            long quantity = level.localQuantity() + posting.total - posting.filled;
            levels.add(new BookLevel(posting.price, quantity, quantity, level.postingCount() + 1));
        }
        return levels;
    }
}
