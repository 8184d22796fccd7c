package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContendedQuotaTest {
    private final TestVenue venue = new TestVenue();
    private final TestSite a = venue.getSite(0);
    private final TestSite b = venue.getSite(1);
    private final TestSite c = venue.getSite(2);
    private long lastRequestId;

    @ParameterizedTest
    @ValueSource(ints = {20, 30, 40, 50, 60})
    void oldestOrderKeepsTheBlockFromYoungerOnesWithAWiderLimit(int delayMillis) {
        venue.setDelay(1, 0, delayMillis);
        venue.getSites().forEach(site -> site.setPolicy(PolicyKind.FORECAST, 0, 1));
        postOffer(99, 900);
        postOffer(101, 9_000);

        assertOldestOrderFills(101);
        assertThat(b.getLog(1))
                .extracting(TestSite.LoggedEvent::event)
                .as("transfers of the block from its site")
                .noneMatch(event -> event.getType() == EventType.TRANSFER && event.getItemRequestId(0) == 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {32, 500})
    void oldestOrderKeepsTheBlockBehindUnfillableOrders(int unfillableCount) {
        postOffer(99, 900);
        for (int count = 0; count < unfillableCount; count++) {
            venue.getSites().forEach(site -> sendOrder(site, TimeInForce.DAY, 100, 5_000, 5_000));
        }
        venue.advance(500);

        assertOldestOrderFills(99);
    }

    @Test
    void olderOrderWithholdsNothingAboveItsLimit() {
        postOffer(99, 900);
        venue.setIsolated(2, true);
        sendOrder(a, TimeInForce.DAY, 99, 10_000, 0);
        venue.advance(500);
        postOffer(101, 10_000);

        long requestId = sendOrder(b, TimeInForce.DAY, 101, 10_000, 0);
        venue.advance(1_000);

        assertThat(b.sumFills(requestId)).isEqualTo(10_000);
    }

    @Test
    void olderOrderThatNeedsStrandedQuotaWithholdsNothing() {
        postOffer(99, 900);
        venue.setIsolated(2, true);
        sendOrder(a, TimeInForce.DAY, 99, 900, 900);
        venue.advance(500);

        long requestId = sendOrder(b, TimeInForce.FOK, 99, 600, 0);
        venue.advance(1_000);

        assertThat(b.sumFills(requestId)).isEqualTo(600);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ordersThatCannotTradeAreNoDemand(boolean tooLarge) {
        venue.getSites().forEach(site -> site.setPolicy(PolicyKind.FORECAST, 0, 1));
        postOffer(100, 30_000);
        long requestId = 0;
        for (int step = 0; step < 150; step++) {
            sendOrder(b, TimeInForce.FOK, tooLarge ? 100 : 90, tooLarge ? 40_000 : 5_000, 0);
            if (step == 100) {
                requestId = sendOrder(a, TimeInForce.FOK, 100, 25_000, 0);
            }
            venue.advance(20);
        }

        assertThat(a.sumFills(requestId)).isEqualTo(25_000);
    }

    private void assertOldestOrderFills(long youngerLimit) {
        long oldestId = sendOrder(b, TimeInForce.FOK, 99, 900, 0);
        venue.advance(10);
        sendOrder(c, TimeInForce.FOK, youngerLimit, 900, 0);
        venue.advance(10);
        sendOrder(a, TimeInForce.FOK, youngerLimit, 900, 0);
        venue.advance(1_000);

        assertThat(b.sumFills(oldestId)).isEqualTo(900);
    }

    private void postOffer(long price, long quantity) {
        a.offer(++lastRequestId, price, quantity, 0);
        venue.advance(200);
    }

    private long sendOrder(TestSite site, TimeInForce timeInForce, long price, long quantity, long minQuantity) {
        site.commit(site.commands.writeOrder(
                TestSite.TRADER,
                ++lastRequestId,
                TestSite.INSTRUMENT,
                Side.BUY,
                timeInForce,
                price,
                quantity,
                minQuantity,
                500,
                Protocol.DEFAULT_PRICE_PROTECTION_BPS));
        return lastRequestId;
    }
}
