package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.DEFAULT_PRICE_PROTECTION_BPS;
import static dev.mulberry.protocol.Protocol.DEFAULT_QUOTA_WAIT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.MessageHeaderEncoder;
import dev.mulberry.engine.command.OrderCommandEncoder;
import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.Map;
import java.util.stream.Collectors;
import org.agrona.MutableDirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** After parking, each site has a share of 90 and a reserve of 210 of an offer of 900. */
class PriceProtectionTest extends ThreeSiteFixture {
    private static final long BEST = 1_000_000;
    private static final long BASIS_POINT = 100;
    private static final long WORSE = BEST + 150 * BASIS_POINT;
    private static final long ORDER_ID = 10;

    @BeforeEach
    void selectDefaultPolicy() {
        venue.getSites().forEach(site -> site.setPolicy(PolicyKind.FORECAST, 70, 200));
    }

    @ParameterizedTest
    @EnumSource(names = {"IOC", "FOK", "DAY"})
    void orderWaitsOneRoundTripForItsOwnReserve(TimeInForce timeInForce) {
        offerTwoPrices(WORSE);

        buy(timeInForce, 200);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(sumFillsByPrice()).isEqualTo(Map.of(BEST, 200L));
        assertThat(a.findEvents(EventType.QUOTA_REQUESTED)).isEmpty();
    }

    @Test
    void orderTakesTheBetterPriceFromEverySiteBeforeTheWorseOne() {
        offerTwoPrices(WORSE);

        buy(TimeInForce.IOC, 1000);
        a.restartFromSnapshot();
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(sumFillsByPrice()).isEqualTo(Map.of(BEST, 900L, WORSE, 100L));
    }

    @ParameterizedTest
    @CsvSource({
        "500,5,250,200",
        "501,5,250,0",
        "1,0,250,0",
        "15000,150,250,200",
        "15000,10000,250,200",
        "15000,0,0,200",
        "15000,0,69,200",
        "15000,0,70,0"
    })
    void boundAndQuotaWaitDecideWhatFillsAtOnce(long priceGap, int bps, int waitMillis, long expectedQuantity) {
        offerTwoPrices(BEST + priceGap);

        a.commit(writeBuy(TimeInForce.IOC, 200, waitMillis, bps));

        assertThat(a.sumFills(ORDER_ID)).isEqualTo(expectedQuantity);
    }

    @ParameterizedTest
    @CsvSource({"0,200", "1,0"})
    void commandWithoutABoundGetsTheDefault(long excess, long expectedQuantity) {
        offerTwoPrices(BEST + DEFAULT_PRICE_PROTECTION_BPS * BASIS_POINT + excess);
        int length = writeBuy(TimeInForce.IOC, 200, DEFAULT_QUOTA_WAIT_MILLIS, 0);
        new MessageHeaderEncoder()
                .wrap((MutableDirectBuffer) a.commands.getBuffer(), 0)
                .version(3)
                .blockLength(OrderCommandEncoder.priceProtectionBpsEncodingOffset());

        a.commit(length
                - OrderCommandEncoder.priceProtectionBpsEncodingLength()
                - OrderCommandEncoder.replacedTimestampEncodingLength());

        assertThat(a.sumFills(ORDER_ID)).isEqualTo(expectedQuantity);
    }

    @Test
    void sellerWaitsForTheHigherBid() {
        a.commit(a.commands.writePost(DEALER, 1, INSTRUMENT, Side.BUY, WORSE, 300, 0, 0));
        a.commit(a.commands.writePost(DEALER, 2, INSTRUMENT, Side.BUY, BEST, 9000, 0, 0));
        venue.advancePastTimeouts();

        a.commit(a.commands.writeOrder(
                TRADER, ORDER_ID, INSTRUMENT, Side.SELL, TimeInForce.IOC, BEST, 200, 0, DEFAULT_QUOTA_WAIT_MILLIS));
        venue.advancePastTimeouts();

        assertThat(sumFillsByPrice()).isEqualTo(Map.of(WORSE, 200L));
    }

    @ParameterizedTest
    @EnumSource(names = {"IOC", "FOK", "DAY"})
    void orderTakesTheWorsePriceWhenItsQuotaWaitEnds(TimeInForce timeInForce) {
        offerTwoPrices(WORSE);
        venue.setCut(a.site, b.site, true);
        venue.setCut(a.site, c.site, true);

        buy(timeInForce, 200);
        venue.advance(DEFAULT_QUOTA_WAIT_MILLIS - TestVenue.TICK_MILLIS);
        assertThat(sumFillsByPrice()).doesNotContainKey(WORSE);
        venue.advance(TestVenue.TICK_MILLIS);

        assertThat(sumFillsByPrice()).isEqualTo(Map.of(BEST, 90L, WORSE, 110L));
    }

    @Test
    void isolatedSiteWaitsForNothing() {
        offerTwoPrices(WORSE);
        venue.setIsolated(a.site, true);

        buy(TimeInForce.IOC, 200);

        assertThat(sumFillsByPrice()).isEqualTo(Map.of(BEST, 90L, WORSE, 110L));
    }

    @Test
    void reserveNeedsNoWaitWhileASiteIsRetired() {
        retireSite(c, a);
        offerTwoPrices(WORSE);
        assertThat(a.getQuota(1).shares().getFirst()).isLessThan(400);

        a.commit(writeBuy(TimeInForce.FOK, 400, 0, 0));

        assertThat(sumFillsByPrice()).isEqualTo(Map.of(BEST, 400L));
    }

    @Test
    void restingOrderIsProtectedLongAfterItArrived() {
        buy(TimeInForce.DAY, 900);
        venue.advancePastTimeouts();

        a.offer(1, BEST, 900, 0);
        a.offer(2, WORSE, 9000, 0);
        venue.advancePastTimeouts();

        assertThat(sumFillsByPrice()).isEqualTo(Map.of(BEST, 900L));
    }

    @ParameterizedTest
    @CsvSource({"900,1000000", "899,1015000"})
    void orderWaitsOnlyForARemoteBlockWhoseMinimumItMeets(long quantity, long expectedPrice) {
        b.offer(1, BEST, 900, 900);
        a.offer(2, WORSE, 90_000, 0);
        venue.advancePastTimeouts();

        buy(TimeInForce.IOC, quantity);
        venue.advance(expectedPrice == BEST ? TestVenue.ROUND_TRIP_MILLIS : 0);

        assertThat(sumFillsByPrice()).isEqualTo(Map.of(expectedPrice, quantity));
    }

    @Test
    void unfillableDemandAtAPeerDoesNotHideItsPrice() {
        offerTwoPrices(WORSE);
        for (int count = 0; count < 100; count++) {
            b.buyLocally(100L + count, 1_000_000);
            a.buyLocally(200L + count, 1_000_000);
            venue.advance(TestVenue.TICK_MILLIS);
        }

        buy(TimeInForce.IOC, 900);
        venue.advancePastTimeouts();

        assertThat(sumFillsByPrice()).isEqualTo(Map.of(BEST, 900L));
    }

    @Test
    void withdrawnPostingDoesNotHideAPeersPostingAtItsPrice() {
        int otherDealer = 9;
        for (int requestId = 1000; requestId < 3000; requestId++) {
            a.commit(a.commands.writePost(otherDealer, requestId, INSTRUMENT, Side.SELL, BEST, 3, 0, 0));
        }
        venue.advancePastTimeouts();
        b.setReachable(a.site, false);
        b.offer(1, BEST, 200, 0);
        b.setReachable(a.site, true);
        a.offer(2, WORSE, 9000, 0);
        venue.advancePastTimeouts();

        a.commit(a.commands.writeMassCancel(otherDealer, 3000, INSTRUMENT));
        buy(TimeInForce.IOC, 200);
        venue.advancePastTimeouts();

        assertThat(sumFillsByPrice()).isEqualTo(Map.of(BEST, 200L));
    }

    private void offerTwoPrices(long worsePrice) {
        a.offer(1, BEST, 900, 0);
        venue.advancePastTimeouts();
        a.offer(2, worsePrice, 9000, 0);
        venue.advancePastTimeouts();
    }

    private void buy(TimeInForce timeInForce, long quantity) {
        a.commit(writeBuy(timeInForce, quantity, DEFAULT_QUOTA_WAIT_MILLIS, DEFAULT_PRICE_PROTECTION_BPS));
    }

    private int writeBuy(TimeInForce timeInForce, long quantity, int waitMillis, int bps) {
        return a.commands.writeOrder(
                TRADER, ORDER_ID, INSTRUMENT, Side.BUY, timeInForce, WORSE, quantity, 0, waitMillis, bps);
    }

    private Map<Long, Long> sumFillsByPrice() {
        return a.findEvents(EventType.FILL).stream()
                .collect(Collectors.groupingBy(
                        fill -> fill.get(EventField.PRICE),
                        Collectors.summingLong(fill -> fill.get(EventField.QUANTITY))));
    }
}
