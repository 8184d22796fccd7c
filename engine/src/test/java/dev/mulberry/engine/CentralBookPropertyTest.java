package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.DEALER;
import static dev.mulberry.engine.TestSite.INSTRUMENT;
import static dev.mulberry.engine.TestSite.TRADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.policy.ForecastFeature;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Sends one order at a time to three sites, at any moment of parking, and compares each that waits with a plain sorted list. */
class CentralBookPropertyTest {
    private static final long SEED_COUNT = Long.getLong("seedCount", 120);

    @Test
    void uncontendedWaitingOrderGetsTheFillsOfOneCentralBook() {
        assertThat(countComparedOrders(0, /* hasBlockedDealer= */ false)).isGreaterThan(3 * SEED_COUNT);
    }

    @Test
    void postingsOfABlockingDealerChangeNoFill() {
        assertThat(countComparedOrders(0, /* hasBlockedDealer= */ true)).isGreaterThan(3 * SEED_COUNT);
    }

    @Test
    void propertyFailsWithoutClaims() {
        assertThatThrownBy(
                        () -> countComparedOrders(ForecastFeature.WHOLE_FILLS.getBit(), /* hasBlockedDealer= */ false))
                .hasMessageContaining("fills of order");
    }

    private static long countComparedOrders(int disabledFeatures, boolean hasBlockedDealer) {
        return LongStream.rangeClosed(1, SEED_COUNT)
                .map(seed -> new Run(seed, disabledFeatures).sendRequests(hasBlockedDealer))
                .sum();
    }

    private record Fill(long postingId, long price, long quantity) {}

    private static final class Posting {
        long id;
        long price;
        long remainder;
        long minQuantity;
    }

    private static final class Run {
        private static final int REQUEST_COUNT = 24;

        /** Each account has a firm with the same id. */
        private static final int BLOCKING_DEALER = 3;

        private static final long BASE_PRICE = 1_000_000;

        private final long seed;
        private final SplittableRandom random;
        private final TestVenue venue = new TestVenue();
        private final List<Posting> book = new ArrayList<>();
        private final long unit;
        private final int minFillQuantity;
        private final boolean usesMinimums;
        private long lastId;

        Run(long seed, int disabledFeatures) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            unit = random.nextBoolean() ? 1 : 10_000;
            minFillQuantity = (int) (random.nextInt(3) == 0 ? unit * random.nextInt(2, 120) : 0);
            usesMinimums = random.nextInt(3) == 0;
            int features =
                    disabledFeatures | (random.nextInt(4) == 0 ? ForecastFeature.SIZE_AWARE_PARKING.getBit() : 0);
            for (TestSite site : venue.getSites()) {
                site.commit(site.commands.writePolicy(0, PolicyKind.FORECAST, features, 70, 200));
                site.commit(site.commands.writeInstrument(0, INSTRUMENT, 0, minFillQuantity, /* delisted= */ false));
            }
        }

        /** Returns the number of orders that waited. */
        long sendRequests(boolean hasBlockedDealer) {
            if (hasBlockedDealer) {
                for (TestSite site : venue.getSites()) {
                    site.commit(site.commands.writeAccountFirms(
                            0, BLOCKING_DEALER + 1, DEALER, DEALER, TRADER, BLOCKING_DEALER));
                    site.commit(site.commands.writeDealerRule(
                            0, BLOCKING_DEALER, /* blocksByDefault= */ true, new BitSet()));
                }
            }
            long comparedCount = 0;
            for (int count = 0; count < REQUEST_COUNT; count++) {
                TestSite site = venue.getSite(random.nextInt(Protocol.MAX_SITE_COUNT));
                if (book.size() < 2 || random.nextInt(3) == 0) {
                    addPosting(site);
                    if (hasBlockedDealer) {
                        long price = BASE_PRICE + 100L * random.nextInt(-2, 10);
                        long quantity = minFillQuantity + unit * random.nextInt(1, 500);
                        site.commit(site.commands.writePost(
                                BLOCKING_DEALER, ++lastId, INSTRUMENT, Side.SELL, price, quantity, 0, 0));
                    }
                } else {
                    comparedCount += compareOrder(site) ? 1 : 0;
                }
                // A site judges by the events that it has imported.
                venue.advance(TestVenue.ROUND_TRIP_MILLIS + random.nextInt(40, 400));
            }
            return comparedCount;
        }

        private void addPosting(TestSite site) {
            Posting posting = new Posting();
            posting.id = ++lastId;
            posting.price = BASE_PRICE + 100L * random.nextInt(random.nextBoolean() ? 5 : 50);
            posting.remainder = minFillQuantity + unit * random.nextInt(1, 500);
            posting.minQuantity = usesMinimums && random.nextBoolean() ? random.nextLong(posting.remainder + 1) : 0;
            site.offer(posting.id, posting.price, posting.remainder, posting.minQuantity);
            book.add(posting);
            book.sort(Comparator.comparingLong(entry -> entry.price));
        }

        private boolean compareOrder(TestSite site) {
            long orderId = ++lastId;
            TimeInForce timeInForce = TimeInForce.get((short) random.nextInt(3));
            long limit = BASE_PRICE + 100L * random.nextInt(3, 60);
            long quantity = minFillQuantity + unit * random.nextInt(1, random.nextBoolean() ? 150 : 900);
            long minQuantity = usesMinimums && random.nextInt(3) == 0 ? random.nextLong(quantity + 1) : 0;
            List<Fill> expectedFills =
                    matchCentrally(limit, quantity, timeInForce == TimeInForce.FOK ? quantity : minQuantity);

            site.commit(site.commands.writeOrder(
                    TRADER,
                    orderId,
                    INSTRUMENT,
                    Side.BUY,
                    timeInForce,
                    limit,
                    quantity,
                    minQuantity,
                    Protocol.DEFAULT_QUOTA_WAIT_MILLIS));
            boolean isFilledAtOnce = site.sumFills(orderId) == quantity;
            for (int millis = 0;
                    site.engine.getQueries().getWaitingOrderCount() > 0 && millis < Protocol.DEFAULT_QUOTA_WAIT_MILLIS;
                    millis += TestVenue.TICK_MILLIS) {
                venue.advance(TestVenue.TICK_MILLIS);
            }
            site.cancel(TRADER, ++lastId, orderId);

            List<Fill> fills = site.findAnswers(orderId).stream()
                    .filter(event -> event.getType() == EventType.FILL)
                    .map(fill -> new Fill(
                            fill.get(EventField.POSTING_REQUEST_ID),
                            fill.get(EventField.PRICE),
                            fill.get(EventField.QUANTITY)))
                    .toList();
            if (!isFilledAtOnce) {
                assertThat(fills)
                        .as("fills of order %d of seed %d", orderId, seed)
                        .isEqualTo(expectedFills);
            }
            fills.forEach(this::applyFill);
            return !isFilledAtOnce && !fills.isEmpty();
        }

        private List<Fill> matchCentrally(long limit, long quantity, long minQuantity) {
            List<Fill> fills = new ArrayList<>();
            long filled = 0;
            for (Posting posting : book) {
                long size = Math.min(quantity - filled, posting.remainder);
                if (size < posting.remainder && posting.remainder - size < minFillQuantity) {
                    size = posting.remainder - minFillQuantity;
                    size = filled + size >= minQuantity ? size : 0;
                }
                if (size > 0
                        && posting.price <= limit
                        && (size == posting.remainder || size >= Math.max(posting.minQuantity, minFillQuantity))) {
                    fills.add(new Fill(posting.id, posting.price, size));
                    filled += size;
                }
            }
            return filled >= minQuantity ? fills : List.of();
        }

        private void applyFill(Fill fill) {
            Posting posting = book.stream()
                    .filter(entry -> entry.id == fill.postingId())
                    .findFirst()
                    .orElseThrow();
            posting.remainder -= fill.quantity();
            assertThat(fill.quantity()).as("%s of seed %d", fill, seed).isGreaterThanOrEqualTo(minFillQuantity);
            if (posting.remainder == 0) {
                book.remove(posting);
            } else {
                assertThat(posting.remainder)
                        .as("remainder after %s of seed %d", fill, seed)
                        .isGreaterThanOrEqualTo(minFillQuantity);
            }
        }
    }
}
