package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.MAX_SITE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.event.ImportResult;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatheringTest extends ThreeSiteFixture {
    @Test
    void blockLargerThanAnyShareFillsInOneRoundTrip() {
        offerEverywhere(a, 900);

        b.buy(2, TimeInForce.FOK, 900);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(b.findAnswerTypes(2)).containsExactly(EventType.ORDER_QUEUED, EventType.FILL);
    }

    @Test
    void orderIsSoldOutOnlyWhenNoSiteHasQuota() {
        offerEverywhere(a, 30);

        a.buyLocally(2, 15);
        a.buy(3, TimeInForce.FOK, 21);

        assertThat(a.findLastAnswer(2).getReason()).isEqualTo(Reason.NO_LOCAL_QUOTA);
        assertThat(a.findLastAnswer(3).getReason()).isEqualTo(Reason.SOLD_OUT);
    }

    @Test
    void newOrderYieldsOnlyToQueuedOrdersThatPrecedeIt() {
        a.offer(9, PRICE + 1, 9000, 0);
        offerEverywhere(a, 30);
        a.buy(2, TimeInForce.IOC, 10_000);

        for (long requestId = 3; requestId <= 5; requestId++) {
            buyAtHigherLimit(requestId, 4000);
        }

        assertThat(a.findAnswerTypes(3)).containsExactly(EventType.ORDER_QUEUED);
        assertThat(a.findAnswerTypes(5)).containsExactly(EventType.ORDER_EXPIRED);
        venue.advance(2000);
        assertThat(a.sumFills(3) + a.sumFills(4)).isEqualTo(8000);
    }

    @ParameterizedTest
    @ValueSource(ints = {32, 33, 50})
    void newOrderIsQueuedBehindAnyNumberOfOrders(int precedingOrderCount) {
        assertOrderIsQueuedBehind(precedingOrderCount);
    }

    @Test
    void orderThatReachesItsMinimumWithoutPriceProtectionGathersItsRemainder() {
        a.offer(9, PRICE + 1, 100, 100);
        offerEverywhere(a, 60);

        a.commit(a.commands.writeOrder(
                TRADER, 2, TestSite.INSTRUMENT, Side.BUY, TimeInForce.IOC, PRICE + 1, 140, 80, 2000));
        venue.advance(2000);

        assertThat(a.sumFills(2)).isEqualTo(140);
    }

    @Test
    void queuedOrderExpiresAtItsQuotaWait() {
        offerEverywhere(a, 30);
        venue.setCut(0, 1, true);
        venue.setCut(0, 2, true);

        a.buy(2, TimeInForce.FOK, 30);
        venue.advance(Protocol.DEFAULT_QUOTA_WAIT_MILLIS - TestVenue.TICK_MILLIS);
        assertThat(a.findAnswerTypes(2)).containsExactly(EventType.ORDER_QUEUED);
        venue.advance(TestVenue.TICK_MILLIS);

        assertThat(a.findLastAnswer(2).getReason()).isEqualTo(Reason.NO_LOCAL_QUOTA);
    }

    @Test
    void restingOrderGathersALaterPosting() {
        c.buy(2, TimeInForce.DAY, 90);
        offerEverywhere(a, 90);

        assertThat(c.sumFills(2)).isEqualTo(90);
        assertThat(venue.getSites()).allMatch(site -> site.engine.getQueries().getPostingCount() == 0);
    }

    @Test
    void restingOrderAsksAgainWithinFiveSecondsOfAnInflatedRoundTrip() {
        offerAtHomeOnly(b, 30);
        a.commit(a.commands.writeSiteContact(b.site, true, 30_000 * ShardClock.NANOS_PER_MILLI, 0));
        a.buy(2, TimeInForce.DAY, 60);
        venue.advancePastTimeouts();
        a.commit(a.commands.writeSiteContact(b.site, true, 70 * ShardClock.NANOS_PER_MILLI, 0));

        b.offer(3, 30);
        venue.advance(5000);

        assertThat(a.sumFills(2)).isEqualTo(60);
    }

    @Test
    void newPostingGivesAnUnreachableSiteNothing() {
        venue.setIsolated(2, true);
        a.offer(1, 100);

        assertThat(a.getQuota(1).shares()).containsExactly(50L, 50L, 0L);
    }

    @Test
    void scenario12TransferIsCreditedOnceThroughReplaysAndRestarts() {
        offerEverywhere(a, 90);
        b.buy(2, TimeInForce.FOK, 50);
        b.cancel(TRADER, 3, 2);
        a.restartFromSnapshot();
        a.importFrom(b);
        assertThat(a.getQuota(1).inFlight()).isEqualTo(20);

        for (int replay = 0; replay < 3; replay++) {
            a.restartFromSnapshot();
            b.restartFromSnapshot();
            assertThat(b.importFrom(a)).isEqualTo(ImportResult.COMPLETE);
            a.importFrom(b);
        }

        assertThat(b.getQuota(1).shares()).containsExactly(10L, 50L, 30L);
        assertThat(a.getQuota(1)).isEqualTo(b.getQuota(1));
    }

    @Test
    void scenario16FragmentsBelowTheMinimumReturnHomeAndSell() {
        a.offer(1, PRICE, 450, 100);
        venue.advancePastTimeouts();

        for (TestSite site : venue.getSites()) {
            assertThat(site.buyLocally(2L + site.site, 100)).isEqualTo(100);
            assertThat(site.buyLocally(5L + site.site, 50)).isZero();
        }
        venue.advancePastTimeouts();

        assertThat(a.buyLocally(8, 50)).isZero();
        assertThat(a.buyLocally(9, 150)).isEqualTo(150);
    }

    @Test
    void scenario17ContendedAllOrNonePostingFillsExactlyOnceAtTheSiteThatHoldsIt() {
        a.offer(1, PRICE, 900, 900);
        venue.advancePastTimeouts();

        b.buy(2, TimeInForce.FOK, 900);
        c.buy(3, TimeInForce.FOK, 900);
        a.buy(4, TimeInForce.FOK, 900);
        venue.advancePastTimeouts();

        assertThat(a.findEvents(EventType.FILL)).extracting(Event::getRequestId).containsExactly(4L);
        assertThat(a.findEvents(EventType.ORDER_EXPIRED))
                .extracting(Event::getReason)
                .containsExactly(Reason.SOLD_OUT, Reason.SOLD_OUT);
    }

    @Test
    void scenario17ContendedBlockFillsExactlyOnceAtTheOldestOrder() {
        for (int oldestSite = 0; oldestSite < MAX_SITE_COUNT; oldestSite++) {
            long firstId = 10L * (oldestSite + 1);
            a.offer(firstId - 1, 900);
            venue.advancePastTimeouts();

            for (int age = 0; age < MAX_SITE_COUNT; age++) {
                venue.getSite((oldestSite + age) % MAX_SITE_COUNT).buy(firstId + age, TimeInForce.FOK, 900);
                venue.advance(TestVenue.TICK_MILLIS);
            }
            venue.advance(TestVenue.ROUND_TRIP_MILLIS);
            assertThat(venue.getSite(oldestSite).sumFills(firstId)).isEqualTo(900);
            venue.advancePastTimeouts();

            assertThat(a.findLastAnswer(firstId + 1).getReason()).isEqualTo(Reason.SOLD_OUT);
            assertThat(a.findLastAnswer(firstId + 2).getReason()).isEqualTo(Reason.SOLD_OUT);
        }
    }

    @Test
    void partThatReachedTheYoungerOrderIsForwardedWithoutASecondRequest() {
        offerEverywhere(a, 900);
        b.clockOffsetNanos = -ShardClock.NANOS_PER_MILLI;

        a.buy(2, TimeInForce.FOK, 900);
        b.buy(3, TimeInForce.FOK, 900);
        venue.advance(3 * TestVenue.ONE_WAY_MILLIS);

        assertThat(b.sumFills(3)).isEqualTo(900);
    }

    private void assertOrderIsQueuedBehind(int precedingOrderCount) {
        venue.setIsolated(b.site, true);
        b.offer(9, PRICE + 1, 9000, 0);
        offerAtHomeOnly(b, 30);
        a.buy(2, TimeInForce.IOC, 10_000);
        for (int index = 0; index < precedingOrderCount; index++) {
            buyAtHigherLimit(100 + index, 100);
        }

        buyAtHigherLimit(3, 4000);

        assertThat(a.findAnswerTypes(3)).containsExactly(EventType.ORDER_QUEUED);
    }

    private void buyAtHigherLimit(long requestId, long quantity) {
        a.commit(a.commands.writeOrder(
                TRADER,
                requestId,
                TestSite.INSTRUMENT,
                Side.BUY,
                TimeInForce.FOK,
                PRICE + 1,
                quantity,
                0,
                2000,
                /* priceProtectionBps= */ 10_000));
    }
}
