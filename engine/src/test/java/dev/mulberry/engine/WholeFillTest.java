package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.policy.ForecastFeature;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** 5,000,000 are offered at the best price, and as many 4 basis points above it. */
class WholeFillTest extends ThreeSiteFixture {
    private static final long BEST = 1_000_000;
    private static final long WORSE = 1_000_400;
    private static final long POSTED = 5_000_000;
    private static final int PARK_IDLE_MILLIS = 200;

    private record Fill(long price, long quantity) {}

    private long lastId = 10;

    @BeforeEach
    void offerTwoPrices() {
        selectPolicy(0);
        a.offer(1, BEST, POSTED, 0);
        a.offer(2, WORSE, POSTED, 0);
        venue.advancePastTimeouts();
    }

    @Test
    void quarterOfAQuietPostingFillsAtOnceAtEverySiteAgainAndAgain() {
        long remainder = POSTED;
        for (TestSite site : List.of(b, b, c, a, b, a)) {
            long orderId = buy(site, TimeInForce.IOC, remainder / 4);

            assertThat(site.findAnswerTypes(orderId)).containsExactly(EventType.FILL);
            assertThat(listFills(site, orderId)).containsExactly(new Fill(BEST, remainder / 4));
            remainder -= remainder / 4;
            venue.advancePastTimeouts();
        }
    }

    @Test
    void restOfEachHoldingIsReclaimedInACut() {
        venue.setIsolated(c.site, true);
        List.of(a, b).forEach(voter -> voter.commit(voter.commands.writeFenceVote(c.site)));
        venue.advancePastTimeouts();

        long orderId = buy(b, TimeInForce.FOK, POSTED - POSTED / 4);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(listFills(b, orderId)).containsExactly(new Fill(BEST, POSTED - POSTED / 4));
    }

    /** Two shares of a tenth would cover the smaller order, and not the larger. */
    @ParameterizedTest
    @ValueSource(longs = {900_000, 1_000_000})
    void underFixedParkingABlockWaitsOneRoundTripForOneFill(long quantity) {
        selectPolicy(ForecastFeature.SIZE_AWARE_PARKING.getBit());
        a.offer(3, BEST - 400, POSTED, 0);
        venue.advancePastTimeouts();
        assertThat(b.getQuota(3).shares().get(b.site)).isLessThanOrEqualTo(POSTED / 10);

        long orderId = buy(b, TimeInForce.IOC, quantity);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(b.findAnswerTypes(orderId)).containsExactly(EventType.ORDER_QUEUED, EventType.FILL);
        assertThat(listFills(b, orderId)).containsExactly(new Fill(BEST - 400, quantity));
    }

    @Test
    void quotaOfTheNearerPeerAloneFillsNothing() {
        venue.setDelay(c.site, b.site, 60);
        long orderId = buy(b, TimeInForce.IOC, 6_000_000);
        b.restartFromSnapshot();
        venue.advancePastTimeouts();

        assertThat(listFills(b, orderId)).containsExactly(new Fill(BEST, POSTED), new Fill(WORSE, 1_000_000));
    }

    @Test
    void threeSimultaneousBlocksEndAfterOneRoundTripAsInOneBook() {
        venue.getSites().forEach(site -> site.setPolicy(PolicyKind.FORECAST, 0, PARK_IDLE_MILLIS));
        a.offer(3, BEST - 100, POSTED, 0);
        a.offer(4, BEST - 100, POSTED, 0);
        a.cancel(DEALER, 5, 1);
        a.cancel(DEALER, 6, 2);
        venue.advancePastTimeouts();

        List<Long> orderIds = venue.getSites().stream()
                .map(site -> buy(site, TimeInForce.FOK, POSTED))
                .toList();
        venue.advance(TestVenue.ROUND_TRIP_MILLIS + 10);

        assertThat(venue.getSites())
                .allMatch(site -> site.engine.getQueries().getWaitingOrderCount() == 0)
                .extracting(site -> listFills(site, orderIds.get(site.site)).size())
                .containsExactlyInAnyOrder(1, 1, 0);
    }

    @Test
    void restingOrdersTakeANewPostingByLimitPrice() {
        long lowerId = sendOrder(b, TimeInForce.DAY, BEST - 200, 1_000_000, Protocol.DEFAULT_PRICE_PROTECTION_BPS);
        long higherId = sendOrder(b, TimeInForce.DAY, BEST - 100, POSTED, Protocol.DEFAULT_PRICE_PROTECTION_BPS);
        a.offer(3, BEST - 300, POSTED, 0);
        venue.advancePastTimeouts();

        assertThat(listFills(b, higherId)).containsExactly(new Fill(BEST - 300, POSTED));
        assertThat(listFills(b, lowerId)).isEmpty();
    }

    @Test
    void widerBoundPrefersTwoLocalFillsToARoundTrip() {
        long orderId = sendOrder(b, TimeInForce.IOC, WORSE, 2_000_000, 6);

        assertThat(listFills(b, orderId)).containsExactly(new Fill(BEST, 1_250_000), new Fill(WORSE, 750_000));
    }

    @Test
    void orderTakesTheLocalSharesIfItsClaimIsNeverAnswered() {
        venue.setCut(b.site, a.site, true);
        venue.setCut(b.site, c.site, true);
        long orderId = buy(b, TimeInForce.IOC, 3_000_000);
        venue.advancePastTimeouts();

        assertThat(listFills(b, orderId)).containsExactly(new Fill(BEST, 1_250_000), new Fill(WORSE, 1_250_000));
        assertThat(b.findLastAnswer(orderId).getReason()).isEqualTo(Reason.NO_LOCAL_QUOTA);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blockAfterABurstOfSmallOrdersGetsOneFill(boolean isBurstFromAllSites) {
        for (int count = 0; count < 3; count++) {
            buy(c, TimeInForce.IOC, 100);
        }
        venue.advancePastTimeouts();
        for (int count = 0; count < 12; count++) {
            buy(isBurstFromAllSites ? venue.getSite(count % 3) : b, TimeInForce.IOC, 100);
            venue.advance(TestVenue.ONE_WAY_MILLIS);
        }

        long orderId = buy(b, TimeInForce.IOC, 3_000_000);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(listFills(b, orderId)).containsExactly(new Fill(BEST, 3_000_000));
    }

    /** The burst makes the book hot, and the forecast of site c's demand exceeds the block. */
    @Test
    void blockThatQueuesAfterAPeersBurstGetsOneFill() {
        a.cancel(DEALER, ++lastId, 2);
        venue.advancePastTimeouts();
        for (int count = 0; count < 200; count++) {
            buy(c, TimeInForce.IOC, 6000);
        }
        venue.advance(TestVenue.ONE_WAY_MILLIS);

        long orderId = buy(b, TimeInForce.IOC, 1_300_000);
        venue.advancePastTimeouts();

        assertThat(b.findAnswerTypes(orderId)).containsExactly(EventType.ORDER_QUEUED, EventType.FILL);
        assertThat(listFills(b, orderId)).containsExactly(new Fill(BEST, 1_300_000));
    }

    @Test
    void cancelEndsOnlyTheClaimOfItsOwnOrderAmongEqualQuantities() {
        long olderId = sendOrder(b, TimeInForce.IOC, BEST, 9_000_000, Protocol.DEFAULT_PRICE_PROTECTION_BPS);
        long cancelledId = buy(b, TimeInForce.DAY, 9_000_000);
        b.cancel(TRADER, ++lastId, cancelledId);
        List<Long> worseShares = a.getQuota(2).shares();
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(listFills(b, olderId)).containsExactly(new Fill(BEST, POSTED));
        assertThat(a.getQuota(2).shares().get(a.site)).isEqualTo(worseShares.get(a.site));
    }

    /** After the best posting, too little of the order is left for the all-or-none one, so one book fills nothing. */
    @Test
    void restingOrderTakesNoLocalShareThatOneBookWouldNotGiveIt() {
        a.offer(3, BEST - 200, 1_000_000, 1_000_000);
        b.offer(4, BEST - 100, 3_000_000, 3_000_000);
        venue.advancePastTimeouts();

        b.commit(b.commands.writeOrder(
                TRADER,
                ++lastId,
                INSTRUMENT,
                Side.BUY,
                TimeInForce.DAY,
                BEST - 100,
                3_500_000,
                2_000_000,
                Protocol.DEFAULT_QUOTA_WAIT_MILLIS));
        venue.advancePastTimeouts();

        assertThat(b.findAnswerTypes(lastId)).containsExactly(EventType.ORDER_RESTING);
    }

    @Test
    void oneBlockAmongSmallOrdersMakesNoLaterOrderWait() {
        a.offer(3, BEST - 300, 900, 0);
        a.offer(4, BEST - 200, 900, 0);
        a.cancel(DEALER, ++lastId, 1);
        a.cancel(DEALER, ++lastId, 2);
        venue.advancePastTimeouts();
        for (long quantity : List.of(1L, 1L, 1L, 1L, 800L)) {
            buy(c, TimeInForce.IOC, quantity);
            venue.advancePastTimeouts();
        }

        long orderId = buy(b, TimeInForce.IOC, 40);

        assertThat(b.findAnswerTypes(orderId)).containsExactly(EventType.FILL, EventType.FILL);
    }

    @Test
    void orderDoesNotYieldToAClaimWhoseOrderHasJustExpired() {
        long endedId = buy(a, TimeInForce.IOC, 3 * POSTED);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS + 2 * TestVenue.TICK_MILLIS);
        assertThat(a.findLastAnswer(endedId).getType()).isEqualTo(EventType.ORDER_EXPIRED);
        b.offer(3, BEST, POSTED, 0);
        b.runDueWork();

        long orderId = buy(b, TimeInForce.IOC, POSTED);
        venue.advancePastTimeouts();

        assertThat(listFills(b, orderId)).containsExactly(new Fill(BEST, POSTED));
    }

    @Test
    void orderDoesNotYieldToAClaimWhoseOrderWasJustCancelled() {
        long cancelledId = buy(a, TimeInForce.DAY, 2 * POSTED);
        venue.advance(TestVenue.ONE_WAY_MILLIS + TestVenue.TICK_MILLIS);
        a.cancel(TRADER, ++lastId, cancelledId);

        long orderId = buy(b, TimeInForce.FOK, POSTED);
        venue.advancePastTimeouts();

        assertThat(listFills(b, orderId)).containsExactly(new Fill(BEST, POSTED));
    }

    @Test
    void orderThatFollowsALiveClaimExpiresAfterOneRoundTrip() {
        long olderId = buy(a, TimeInForce.FOK, 2 * POSTED);
        venue.advance(TestVenue.ONE_WAY_MILLIS + TestVenue.TICK_MILLIS);

        long orderId = buy(b, TimeInForce.FOK, POSTED);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS + 2 * TestVenue.TICK_MILLIS);

        assertThat(a.sumFills(olderId)).isEqualTo(2 * POSTED);
        assertThat(b.findAnswerTypes(orderId)).containsExactly(EventType.ORDER_QUEUED, EventType.ORDER_EXPIRED);
    }

    private void selectPolicy(int disabledFeatures) {
        venue.getSites()
                .forEach(site -> site.commit(
                        site.commands.writePolicy(0, PolicyKind.FORECAST, disabledFeatures, 70, PARK_IDLE_MILLIS)));
    }

    private long buy(TestSite site, TimeInForce timeInForce, long quantity) {
        return sendOrder(site, timeInForce, WORSE + 100, quantity, Protocol.DEFAULT_PRICE_PROTECTION_BPS);
    }

    private long sendOrder(TestSite site, TimeInForce timeInForce, long limit, long quantity, int bps) {
        site.buy(++lastId, timeInForce, limit, quantity, 0, Protocol.DEFAULT_QUOTA_WAIT_MILLIS, bps);
        return lastId;
    }

    private static List<Fill> listFills(TestSite site, long orderId) {
        return site.findAnswers(orderId).stream()
                .filter(event -> event.getType() == EventType.FILL)
                .map(fill -> new Fill(fill.get(EventField.PRICE), fill.get(EventField.QUANTITY)))
                .toList();
    }
}
