package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.mulberry.engine.SortedBook.Fill;
import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A block waits at site b while the dealer changes postings at a better price faster than their quota can move. */
class RapidQuotesTest extends ThreeSiteFixture {
    private static final long BEST = 1_000_000;
    private static final long WITHIN_BOUND = BEST + 300;
    private static final long BEYOND_BOUND = BEST + 10_000;
    private static final long BLOCK_QUANTITY = 60_000_000;
    private static final long QUOTE_QUANTITY = 100_000;
    private static final int UPDATE_INTERVAL_MILLIS = 30;
    private static final int WAIT_MILLIS = 2000;

    /** The first claim, a reduction that starts just before the second, and the transfer of what that leaves. */
    private static final int MAX_FILL_MILLIS = 4 * TestVenue.ROUND_TRIP_MILLIS;

    enum Update {
        POST,
        REPLACE,
        REDUCE,
        POST_AND_REDUCE,
        INCREASE,
        REPRICE
    }

    private List<Long> quoteIds = List.of();
    private int updateCount;
    private long lastQuoteId;
    private long lastId;

    @BeforeEach
    void selectDefaultPolicy() {
        PolicySettings policy = PolicySettings.DEFAULT;
        venue.getSites()
                .forEach(site -> site.setPolicy(PolicyKind.FORECAST, policy.parkPercent(), policy.parkIdleMillis()));
    }

    static Stream<Arguments> listUpdatesAndHomes() {
        return Stream.of(Update.values())
                .flatMap(update -> Stream.of(Arguments.of(update, 0), Arguments.of(update, 1)));
    }

    @ParameterizedTest
    @MethodSource("listUpdatesAndHomes")
    void allOrNoneBlockFillsAmidUpdatesWithinItsBound(Update update, int home) {
        offer(a, WITHIN_BOUND, BLOCK_QUANTITY);
        offer(b, BEYOND_BOUND, 10 * BLOCK_QUANTITY);

        assertFilledAtOrBelow(sendBlockAmidUpdates(TimeInForce.FOK, update, home), WITHIN_BOUND);
    }

    @ParameterizedTest
    @MethodSource("listUpdatesAndHomes")
    void allOrNoneBlockTakesAllBetterQuotesBeforeAPriceBeyondItsBound(Update update, int home) {
        offer(a, BEYOND_BOUND, BLOCK_QUANTITY);
        postQuotes(venue.getSite(home));
        sendUpdates(update, venue.getSite(home), MAX_FILL_MILLIS);

        long orderId = sendBlock(b, TimeInForce.FOK);
        for (int millis = 0; millis < MAX_FILL_MILLIS && b.sumFills(orderId) == 0; millis += UPDATE_INTERVAL_MILLIS) {
            sendUpdates(update, venue.getSite(home), UPDATE_INTERVAL_MILLIS);
        }
        // Site b may fill before it has imported the last updates of another site.
        int unimportedCount = b.sumFills(orderId) > 0 && home != b.site
                ? Math.ceilDiv(TestVenue.ONE_WAY_MILLIS, UPDATE_INTERVAL_MILLIS)
                : 0;
        venue.advance(MAX_FILL_MILLIS);

        assertFilledAtOrBelow(orderId, BEYOND_BOUND);
        b.buy(++lastId, TimeInForce.IOC, BEST, BLOCK_QUANTITY, 0, WAIT_MILLIS, Protocol.DEFAULT_PRICE_PROTECTION_BPS);
        venue.advance(MAX_FILL_MILLIS);
        assertThat(b.listFills(lastId)).as("the quotes that the block left").hasSizeLessThanOrEqualTo(unimportedCount);
    }

    @Test
    @ExpectedToFail(
            value = "an order that may not wait takes the quota of one that awaits a price better by over its bound",
            withExceptions = MultipleFailuresError.class)
    void allOrNoneBlockBeyondItsBoundKeepsItsQuotaFromAYoungerOrder() {
        offer(a, BEYOND_BOUND, BLOCK_QUANTITY);
        long orderId = sendBlockAmidUpdates(TimeInForce.FOK, Update.POST, a.site);

        b.buy(++lastId, TimeInForce.IOC, BEYOND_BOUND, BLOCK_QUANTITY, 0, 0, Protocol.DEFAULT_PRICE_PROTECTION_BPS);
        venue.advance(WAIT_MILLIS);

        assertAll(() -> assertThat(b.sumFills(orderId)).isEqualTo(BLOCK_QUANTITY));
    }

    @ParameterizedTest
    @MethodSource("listUpdatesAndHomes")
    void blockWithoutAMinimumFillsAmidUpdatesWithinItsBound(Update update, int home) {
        offer(a, WITHIN_BOUND, BLOCK_QUANTITY);

        assertThat(b.sumFills(sendBlockAmidUpdates(TimeInForce.IOC, update, home)))
                .isEqualTo(BLOCK_QUANTITY);
    }

    @ParameterizedTest
    @CsvSource({"POST, IOC", "REDUCE, IOC", "POST, DAY"})
    void blockForMoreThanTheBookTakesTheLargePosting(Update update, TimeInForce timeInForce) {
        long postingId = offer(a, WITHIN_BOUND, BLOCK_QUANTITY / 2);

        long orderId = sendBlockAmidUpdates(timeInForce, update, a.site);

        assertThat(b.listFills(orderId)).contains(new Fill(postingId, WITHIN_BOUND, BLOCK_QUANTITY / 2));
    }

    @ParameterizedTest
    @CsvSource({"POST", "POST_AND_REDUCE"})
    void blockWithoutAMinimumKeepsItsPriceProtection(Update update) {
        offer(a, BEYOND_BOUND, BLOCK_QUANTITY);

        long orderId = sendBlockAmidUpdates(TimeInForce.IOC, update, a.site);

        assertThat(b.listFills(orderId)).extracting(Fill::price).containsOnly(BEST);
    }

    /** The other sites must know which postings the claim has given up, or they supply only the latest one. */
    @Test
    void blockFillsBesideAPostingOfItsSizeThatIsAlwaysReplaced() {
        offer(a, WITHIN_BOUND, BLOCK_QUANTITY);
        offer(b, BEYOND_BOUND, 10 * BLOCK_QUANTITY);

        assertFilledAtOrBelow(sendBlockAmidReplacements(BLOCK_QUANTITY, a, BLOCK_QUANTITY), WITHIN_BOUND);
    }

    @ParameterizedTest
    @ValueSource(longs = {BLOCK_QUANTITY, BLOCK_QUANTITY / 2})
    void blockWithAMinimumAwaitsAReplacedPostingThatIsBetterByOverItsBound(long minQuantity) {
        offer(a, BEYOND_BOUND, BLOCK_QUANTITY);

        long orderId = sendBlockAmidReplacements(minQuantity, a, BLOCK_QUANTITY);
        venue.advance(MAX_FILL_MILLIS);

        assertFilledAtOrBelow(orderId, BEST);
    }

    /** If site b were the home, a peer's share would take a round trip to return, and the posting ends sooner. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void allOrNoneBlockFillsFromAReplacedPostingThatTwoSharesCover(int home) {
        offer(a, BEYOND_BOUND, 10 * BLOCK_QUANTITY);

        assertFilledAtOrBelow(sendBlockAmidReplacements(BLOCK_QUANTITY, venue.getSite(home), 100_000_000), BEST);
    }

    private long sendBlockAmidReplacements(long minQuantity, TestSite home, long quoteQuantity) {
        long quoteId = offer(home, BEST, quoteQuantity);
        venue.advance(TestVenue.ONE_WAY_MILLIS);

        long orderId = ++lastId;
        b.buy(
                orderId,
                minQuantity == BLOCK_QUANTITY ? TimeInForce.FOK : TimeInForce.IOC,
                BEYOND_BOUND,
                BLOCK_QUANTITY,
                minQuantity == BLOCK_QUANTITY ? 0 : minQuantity,
                WAIT_MILLIS,
                Protocol.DEFAULT_PRICE_PROTECTION_BPS);
        for (int millis = 0; millis < MAX_FILL_MILLIS; millis += UPDATE_INTERVAL_MILLIS) {
            home.cancel(DEALER, ++lastId, quoteId);
            quoteId = offer(home, BEST, quoteQuantity);
            venue.advance(UPDATE_INTERVAL_MILLIS);
        }
        return orderId;
    }

    private void assertFilledAtOrBelow(long orderId, long maxPrice) {
        assertThat(b.listFills(orderId)).allMatch(fill -> fill.price() <= maxPrice, "price <= " + maxPrice);
        assertThat(b.sumFills(orderId)).isEqualTo(BLOCK_QUANTITY);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 15, 30})
    void blockAwaitsOneReplacementOfItsPosting(int delayMillis) {
        offer(a, BEYOND_BOUND, 10 * BLOCK_QUANTITY);
        long quoteId = offer(a, BEST, BLOCK_QUANTITY);
        venue.advancePastTimeouts();

        long orderId = sendBlock(b, TimeInForce.FOK);
        venue.advance(delayMillis);
        a.cancel(DEALER, ++lastId, quoteId);
        long replacementId = offer(a, BEST, BLOCK_QUANTITY);
        venue.advance(MAX_FILL_MILLIS);

        assertThat(b.listFills(orderId)).containsExactly(new Fill(replacementId, BEST, BLOCK_QUANTITY));
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seedCount", 50));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void rivalBlocksFillAmidRandomUpdates(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int minFillQuantity = random.nextBoolean() ? 0 : (int) QUOTE_QUANTITY / 4;
        venue.getSites()
                .forEach(site -> site.commit(
                        site.commands.writeInstrument(0, INSTRUMENT, 0, minFillQuantity, /* delisted= */ false)));
        int blockCount = random.nextInt(1, 4);
        TestSite blockHome = venue.drawSite(random);
        boolean isWithinBound = random.nextBoolean();
        offer(blockHome, isWithinBound ? WITHIN_BOUND : BEYOND_BOUND, blockCount * BLOCK_QUANTITY);
        TestSite home = venue.drawSite(random);
        postQuotes(home);

        List<Long> orderIds = new ArrayList<>();
        while (updateCount < quoteIds.size()) {
            if (updateCount >= 4 && orderIds.size() < blockCount) {
                orderIds.add(sendBlock(venue.drawSite(random), TimeInForce.FOK));
            }
            sendUpdates(Update.values()[random.nextInt(Update.values().length)], home, UPDATE_INTERVAL_MILLIS);
        }
        if (!isWithinBound) {
            // Price protection makes the blocks await the last update. This still ends before their quota wait.
            venue.advance(2 * MAX_FILL_MILLIS);
        }

        assertThat(orderIds).extracting(a::sumFills).containsOnly(BLOCK_QUANTITY);
    }

    /**
     * The order of a firm that a dealer blocks claims during every reduction, so that its answer reveals no posting.
     */
    @Test
    void unfillableOrderOfABlockedFirmDelaysNoYoungerOne() {
        int blockingDealer = 3;
        for (TestSite site : venue.getSites()) {
            site.commit(site.commands.writeAccountFirms(0, blockingDealer + 1, DEALER, DEALER, TRADER, blockingDealer));
            site.commit(site.commands.writeDealerRule(0, blockingDealer, /* blocksByDefault= */ true, new BitSet()));
        }
        a.commit(a.commands.writePost(blockingDealer, ++lastId, INSTRUMENT, Side.SELL, BEST, BLOCK_QUANTITY, 0, 0));
        offer(a, BEST - 1000, BLOCK_QUANTITY);
        postQuotes(a);
        sendUpdates(Update.REDUCE, a, MAX_FILL_MILLIS);
        b.buy(
                ++lastId,
                TimeInForce.FOK,
                BEST,
                10 * BLOCK_QUANTITY,
                0,
                WAIT_MILLIS,
                Protocol.DEFAULT_PRICE_PROTECTION_BPS);

        long orderId = sendBlock(b, TimeInForce.FOK);
        sendUpdates(Update.REDUCE, a, MAX_FILL_MILLIS);

        assertThat(b.sumFills(orderId)).isEqualTo(BLOCK_QUANTITY);
    }

    /** Returns the order's id, {@link #MAX_FILL_MILLIS} after its arrival. */
    private long sendBlockAmidUpdates(TimeInForce timeInForce, Update update, int home) {
        postQuotes(venue.getSite(home));
        sendUpdates(update, venue.getSite(home), MAX_FILL_MILLIS);
        long orderId = sendBlock(b, timeInForce);
        sendUpdates(update, venue.getSite(home), MAX_FILL_MILLIS / 2);
        venue.getSites().forEach(TestSite::restartFromSnapshot);
        sendUpdates(update, venue.getSite(home), MAX_FILL_MILLIS / 2);
        return orderId;
    }

    private void postQuotes(TestSite home) {
        quoteIds = LongStream.range(0, 24)
                .map(_ -> offer(home, BEST, QUOTE_QUANTITY))
                .boxed()
                .toList();
        lastQuoteId = quoteIds.getLast();
        venue.advancePastTimeouts();
    }

    private void sendUpdates(Update update, TestSite home, int durationMillis) {
        for (int millis = 0; millis < durationMillis; millis += UPDATE_INTERVAL_MILLIS) {
            long quoteId = quoteIds.get(updateCount++);
            switch (update) {
                case POST -> offer(home, BEST, QUOTE_QUANTITY);
                case REPLACE -> {
                    home.cancel(DEALER, ++lastId, lastQuoteId);
                    lastQuoteId = offer(home, BEST - 1, QUOTE_QUANTITY);
                }
                case REDUCE -> home.amend(++lastId, quoteId, UNCHANGED, QUOTE_QUANTITY / 2);
                case POST_AND_REDUCE -> {
                    long postingId = offer(home, BEST, 2 * QUOTE_QUANTITY);
                    home.amend(++lastId, postingId, UNCHANGED, QUOTE_QUANTITY / 4);
                }
                case INCREASE -> home.amend(++lastId, quoteId, UNCHANGED, 2 * QUOTE_QUANTITY);
                case REPRICE -> {
                    long postingId = offer(home, BEYOND_BOUND + 1, QUOTE_QUANTITY);
                    home.amend(++lastId, postingId, BEST, UNCHANGED);
                }
            }
            venue.advance(UPDATE_INTERVAL_MILLIS);
        }
    }

    private long offer(TestSite site, long price, long quantity) {
        site.offer(++lastId, price, quantity, 0);
        return lastId;
    }

    private long sendBlock(TestSite site, TimeInForce timeInForce) {
        site.buy(
                ++lastId,
                timeInForce,
                BEYOND_BOUND,
                BLOCK_QUANTITY,
                0,
                WAIT_MILLIS,
                Protocol.DEFAULT_PRICE_PROTECTION_BPS);
        return lastId;
    }
}
