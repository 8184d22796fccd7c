package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.SortedBook.Fill;
import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Waiting orders beside rivals, under the default policy. {@link ContendedBookRun} draws such cases at random. */
class ContendedClaimTest extends ThreeSiteFixture {
    private static final long BEST = 1_000_000;
    private static final long WORSE = 1_010_000;
    private static final int MILLION = 1_000_000;
    private static final int WAIT_MILLIS = Protocol.DEFAULT_QUOTA_WAIT_MILLIS;

    private long lastId;
    private int protectionBps = Protocol.DEFAULT_PRICE_PROTECTION_BPS;

    @BeforeEach
    void selectDefaultPolicy() {
        PolicySettings policy = PolicySettings.DEFAULT;
        venue.getSites()
                .forEach(site -> site.setPolicy(PolicyKind.FORECAST, policy.parkPercent(), policy.parkIdleMillis()));
    }

    @ParameterizedTest
    @CsvSource({"b, FOK", "b, IOC", "ac, FOK", "ac, IOC", "abc, FOK"})
    void blockFillsAfterOneRoundTripAmidSmallOrders(String smallOrderSites, TimeInForce timeInForce) {
        long postingId = offer(a, BEST, 100 * MILLION);
        offer(a, WORSE, 100 * MILLION);
        venue.advancePastTimeouts();
        sendSmallOrders(smallOrderSites, 300);

        long orderId = buy(b, timeInForce, WORSE, 60 * MILLION);
        sendSmallOrders(smallOrderSites, TestVenue.ROUND_TRIP_MILLIS);

        assertThat(b.listFills(orderId)).containsExactly(new Fill(postingId, BEST, 60 * MILLION));
    }

    @ParameterizedTest
    @CsvSource({"10000000, 5000000, FOK, 5000000", "6000000, 4500000, IOC, 1500000"})
    void rivalBlocksFillInOrderUnderAMinimumFillQuantity(
            long posted, long olderQuantity, TimeInForce youngerTimeInForce, long youngerFilled) {
        setMinFillQuantity();
        offer(a, BEST, posted);
        venue.advancePastTimeouts();

        long olderId = buy(b, TimeInForce.FOK, BEST, olderQuantity);
        venue.advance(15);
        long youngerId = buy(c, youngerTimeInForce, BEST, 5 * MILLION);
        venue.advancePastTimeouts();

        assertThat(List.of(a.sumFills(olderId), a.sumFills(youngerId))).containsExactly(olderQuantity, youngerFilled);
    }

    @Test
    void marginOfAClaimLeavesNoOddShare() {
        setMinFillQuantity();
        long postingId = offer(a, BEST, 20 * MILLION);

        venue.advance(TestVenue.ONE_WAY_MILLIS);
        long orderId = buy(b, TimeInForce.FOK, BEST, 12 * MILLION);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(b.sumFills(orderId)).isEqualTo(12 * MILLION);
        assertThat(b.getQuota(postingId).shares()).allMatch(share -> share % MILLION == 0);
    }

    @Test
    void youngerOrderWithAWiderLimitLeavesTheClaimedPosting() {
        long bestId = offer(a, BEST, 6 * MILLION);
        long worseId = offer(a, WORSE, 6 * MILLION);
        venue.advancePastTimeouts();

        long olderId = buy(b, TimeInForce.FOK, BEST, 6 * MILLION);
        venue.advance(15);
        long youngerId = buy(b, TimeInForce.FOK, WORSE, 6 * MILLION);
        venue.advancePastTimeouts();

        assertThat(b.listFills(olderId)).containsExactly(new Fill(bestId, BEST, 6 * MILLION));
        assertThat(b.listFills(youngerId)).containsExactly(new Fill(worseId, WORSE, 6 * MILLION));
    }

    @Test
    void youngerOrderTakesNoPartOfWhatAnOlderOneAtItsSiteHasClaimed() {
        offer(a, BEST, 6 * MILLION);
        venue.advancePastTimeouts();

        long olderId = buy(b, TimeInForce.FOK, BEST, 6 * MILLION);
        buy(b, TimeInForce.IOC, BEST, 6 * MILLION);
        venue.advancePastTimeouts();

        assertThat(b.sumFills(olderId)).isEqualTo(6 * MILLION);
    }

    @ParameterizedTest
    @CsvSource({"0, 5", "250, 10000"})
    void restingOrderWithoutAClaimLeavesWhatABetterOneHasClaimed(int waitMillis, int bps) {
        long betterId = buy(a, TimeInForce.DAY, WORSE, 900_000);
        protectionBps = bps;
        sendOrder(a, TimeInForce.DAY, BEST, 900_000, 0, waitMillis);
        venue.advancePastTimeouts();

        long postingId = offer(c, BEST, 900_000);
        venue.advancePastTimeouts();

        assertThat(a.listFills(betterId)).containsExactly(new Fill(postingId, BEST, 900_000));
    }

    @Test
    void olderRestingOrderAtADistantSiteBeatsOneAtThePostingsHome() {
        venue.setLinkDelay(b, c, 50);
        List<Long> orderIds = new ArrayList<>();
        for (TestSite site : List.of(b, c, a, a)) {
            orderIds.add(sendOrder(site, TimeInForce.DAY, BEST, 6 * MILLION, 6 * MILLION, WAIT_MILLIS));
            venue.advancePastTimeouts();
        }

        offer(c, BEST, 10 * MILLION);
        venue.advancePastTimeouts();

        assertThat(orderIds).extracting(a::sumFills).containsExactly(6L * MILLION, 0L, 0L, 0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {WAIT_MILLIS, 0})
    void restingOrderThatHasMissedPostingsGetsTheNextAtOnce(int waitMillis) {
        long orderId = sendOrder(b, TimeInForce.DAY, BEST, 5 * MILLION, 0, waitMillis);
        for (int pauseMillis : List.of(500, 500, 500, 500, 500, 500, 700, 1200, 2200, 4200, 500)) {
            offerAllOrNone(a, 5 * MILLION);
            venue.advance(15);
            buy(a, TimeInForce.IOC, BEST, 5 * MILLION);
            venue.advance(pauseMillis);
        }
        assertThat(b.sumFills(orderId)).isZero();

        offerAllOrNone(a, 5 * MILLION);
        venue.advance(3 * TestVenue.ROUND_TRIP_MILLIS);

        assertThat(b.sumFills(orderId)).isEqualTo(5 * MILLION);
    }

    @Test
    void restingOrderWhoseClaimsAreUnansweredClaimsANewPostingAtOnce() {
        venue.setCut(b.site, a.site, true);
        venue.setCut(b.site, c.site, true);
        buy(b, TimeInForce.DAY, BEST, 5 * MILLION);
        offerAllOrNone(a, 5 * MILLION);
        venue.advance(7000);
        int claimCount = b.findEvents(EventType.FILLS_CLAIMED).size();

        offerAllOrNone(c, 5 * MILLION);
        venue.advance(TestVenue.ONE_WAY_MILLIS);

        assertThat(b.findEvents(EventType.FILLS_CLAIMED)).hasSize(claimCount + 1);
    }

    /** The older order has the quota of site a, and awaits that of the distant site c. */
    @Test
    void orderBehindAClaimGetsTheSharesThatItsCancelLeaves() {
        long bestId = offer(a, BEST, 6 * MILLION);
        offer(a, WORSE, 6 * MILLION);
        venue.advancePastTimeouts();
        long olderId = sendOrder(b, TimeInForce.DAY, WORSE, 12 * MILLION, 12 * MILLION, 1000);
        venue.setDelay(c.site, b.site, 400);
        venue.setDelay(c.site, a.site, 400);
        long youngerId = sendOrder(b, TimeInForce.IOC, BEST, 4 * MILLION, 0, 1000);
        venue.advance(200);
        assertThat(b.sumFills(youngerId)).isZero();

        b.cancel(TRADER, ++lastId, olderId);
        venue.advancePastTimeouts();

        assertThat(b.listFills(youngerId)).containsExactly(new Fill(bestId, BEST, 4 * MILLION));
    }

    @Test
    void orderWithoutAClaimPassesOverNoClaimedShare() {
        buy(a, TimeInForce.DAY, WORSE + 1, 900_000);
        long youngerId = sendOrder(a, TimeInForce.DAY, WORSE, 100_000, 0, 0);
        venue.advancePastTimeouts();

        offer(c, BEST, 900_000);
        long worseId = offer(c, WORSE, 900_000);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);
        assertThat(a.sumFills(youngerId)).isZero();
        venue.advancePastTimeouts();

        assertThat(a.listFills(youngerId)).containsExactly(new Fill(worseId, WORSE, 100_000));
    }

    @Test
    void remaindersThatCanNeverFillAreNoRivals() {
        setMinFillQuantity();
        for (int count = 0; count < 40; count++) {
            offer(b, BEST, MILLION);
            buy(b, TimeInForce.DAY, BEST, 1_500_000);
            venue.advancePastTimeouts();
        }
        long postingId = offer(a, BEST, 6 * MILLION);
        offer(a, BEST + 400, 6 * MILLION);
        venue.advance(3000);

        long orderId = buy(b, TimeInForce.IOC, BEST + 400, 3_500_000);
        venue.advancePastTimeouts();

        assertThat(b.listFills(orderId)).containsExactly(new Fill(postingId, BEST, 3_500_000));
    }

    @Test
    void allOrNoneOrderPassesOverAShareThatWouldLeaveItTooLittle() {
        setMinFillQuantity();
        offer(a, BEST, 2 * MILLION);
        long postingId = offer(a, BEST, 9 * MILLION);

        long orderId = sendOrder(a, TimeInForce.FOK, BEST, 1_500_000, 0, 0);

        assertThat(a.listFills(orderId)).containsExactly(new Fill(postingId, BEST, 1_500_000));
    }

    @Test
    void orderForThousandsOfPostingsReleasesAllOfItsSitesReserve() {
        int postingCount = 2000;
        for (int index = 0; index < postingCount; index++) {
            offer(a, BEST + index, 30);
        }
        venue.advance(6000);

        long orderId = sendOrder(b, TimeInForce.FOK, WORSE, 30L * postingCount, 0, 1000);
        venue.advance(1000);

        assertThat(b.sumFills(orderId)).isEqualTo(30L * postingCount);
    }

    /** The prices are within one bound of each other, or each is beyond the bound of the previous one. */
    @ParameterizedTest
    @ValueSource(longs = {100, 1000})
    void largeOrdersInABusyBookStayWithinTheRateLimitAndFill(long priceTick) {
        SplittableRandom random = new SplittableRandom(1);
        int durationMillis = 4000;
        long offered = 0;
        for (int millis = 0; millis < durationMillis; millis += 10) {
            for (; offered < 140 * MILLION; offered += 5 * MILLION) {
                offer(venue.getSite(random.nextInt(3)), BEST + priceTick * random.nextInt(4), 5 * MILLION);
            }
            long quantity = random.nextLong(1, 6) * MILLION;
            buy(venue.getSite(random.nextInt(3)), TimeInForce.IOC, WORSE, quantity);
            offered -= quantity;
            venue.advance(10);
        }
        venue.advancePastTimeouts();

        // All six directions together stay within the limit of one.
        assertThat(a.findEvents(EventType.TRANSFER)).hasSizeLessThan(durationMillis / TestVenue.ONE_WAY_MILLIS);
        assertThat(a.findEvents(EventType.ORDER_EXPIRED)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"IOC, false, 5", "FOK, true, 5", "DAY, true, 5", "IOC, false, 10000"})
    void orderAwaitsAPendingReduction(TimeInForce timeInForce, boolean hasWorsePosting, int bps) {
        if (hasWorsePosting) {
            offer(a, WORSE, 9 * MILLION);
        }
        long postingId = startReduction();
        protectionBps = bps;

        long orderId = buy(b, timeInForce, WORSE, 100_000);
        b.restartFromSnapshot();
        venue.advancePastTimeouts();

        assertThat(b.listFills(orderId)).containsExactly(new Fill(postingId, BEST, 100_000));
    }

    @Test
    void coveredOrderPassesOverAPendingReductionWithinItsBound() {
        long postingId = offer(a, BEST + 400, 9 * MILLION);
        startReduction();
        protectionBps = 6;

        long orderId = buy(b, TimeInForce.IOC, WORSE, 100_000);

        assertThat(b.listFills(orderId)).containsExactly(new Fill(postingId, BEST + 400, 100_000));
    }

    @Test
    void orderThatMayNotWaitIsNotToldThatAFrozenPostingIsSoldOut() {
        startReduction();

        long orderId = sendOrder(b, TimeInForce.IOC, WORSE, 100_000, 0, 0);

        assertThat(b.findLastAnswer(orderId).getReason()).isEqualTo(Reason.NO_LOCAL_QUOTA);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reductionThatCannotEndDelaysAnOrderAtMostForItsWait(boolean isHomeUnreachable) {
        long postingId = offer(a, WORSE, 9 * MILLION);
        startReduction();
        venue.setCut(a.site, b.site, true);
        venue.setCut(c.site, b.site, true);
        b.setReachable(a.site, !isHomeUnreachable);

        long orderId = buy(b, TimeInForce.IOC, WORSE, 100_000);
        venue.advance(isHomeUnreachable ? 0 : WAIT_MILLIS);

        assertThat(b.listFills(orderId)).containsExactly(new Fill(postingId, WORSE, 100_000));
    }

    /** Returns a posting at the best price that every site has just frozen. */
    private long startReduction() {
        long postingId = offer(a, BEST, 9 * MILLION);
        venue.advancePastTimeouts();
        a.amend(++lastId, postingId, UNCHANGED, 5 * MILLION);
        venue.advance(TestVenue.ONE_WAY_MILLIS);
        return postingId;
    }

    private void setMinFillQuantity() {
        venue.getSites()
                .forEach(site -> site.commit(
                        site.commands.writeInstrument(0, INSTRUMENT, 1000, MILLION, /* delisted= */ false)));
    }

    private void sendSmallOrders(String siteNames, int durationMillis) {
        for (int millis = 0; millis < durationMillis; millis += TestVenue.TICK_MILLIS) {
            if (millis % 20 == 0) {
                siteNames.chars().forEach(name -> buy(venue.getSite(name - 'a'), TimeInForce.IOC, BEST, 1000));
            }
            venue.advance(TestVenue.TICK_MILLIS);
        }
    }

    private long offer(TestSite site, long price, long quantity) {
        site.offer(++lastId, price, quantity, 0);
        return lastId;
    }

    private void offerAllOrNone(TestSite site, long quantity) {
        site.offer(++lastId, BEST, quantity, quantity);
    }

    private long buy(TestSite site, TimeInForce timeInForce, long limit, long quantity) {
        return sendOrder(site, timeInForce, limit, quantity, 0, WAIT_MILLIS);
    }

    private long sendOrder(
            TestSite site, TimeInForce timeInForce, long limit, long quantity, long minQuantity, int waitMillis) {
        site.buy(++lastId, timeInForce, limit, quantity, minQuantity, waitMillis, protectionBps);
        return lastId;
    }
}
