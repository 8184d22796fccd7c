package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PolicyTest extends ThreeSiteFixture {
    private long lastOrderId = 100;

    @Test
    void quotaFollowsDemandBeforeAnyOrderIsShort() {
        selectPolicy(PolicyKind.FORECAST, 0);
        offerEverywhere(a, 30_000);

        long filled = buySteadily(b, 1500);
        a.offer(2, 1000);

        assertThat(filled).as("half of the posting, without waiting").isEqualTo(15_000);
        assertThat(a.findLastAnswer(2).get(EventField.QUANTITY_B)).isGreaterThan(600);
    }

    @Test
    void orderDoesNotQueueForQuotaThatItsHolderIsAboutToSell() {
        selectPolicy(PolicyKind.FORECAST, 0);
        buySteadily(b, 200);
        sendBurst(b, 60);

        buyFromShareOfSiteB();

        assertThat(a.findAnswerTypes(2)).containsExactly(EventType.ORDER_EXPIRED);
        assertThat(a.findLastAnswer(2).getReason()).isEqualTo(Reason.NO_LOCAL_QUOTA);
    }

    @Test
    void bookThatIsBusyButNotHotRefusesNoOrderOnTheForecast() {
        selectPolicy(PolicyKind.FORECAST, 0);
        buySteadily(b, 200);

        buyFromShareOfSiteB();

        assertThat(a.findAnswerTypes(2)).containsExactly(EventType.ORDER_QUEUED);
    }

    @Test
    void fewOrdersAfterAPauseDoNotMakeABookHotAgain() {
        selectPolicy(PolicyKind.FORECAST, 0);
        sendBurst(b, 500);
        venue.advancePastTimeouts();
        sendBurst(b, 10);

        buyFromShareOfSiteB();

        assertThat(a.findAnswerTypes(2)).containsExactly(EventType.ORDER_QUEUED);
    }

    @Test
    void idleBookIsNotDiscountedForItsEarlierDemand() {
        selectPolicy(PolicyKind.FORECAST, 0);
        buySteadily(b, 200);
        offerEverywhere(a, 50);

        a.buy(2, TimeInForce.FOK, 50);
        venue.advancePastTimeouts();

        assertThat(a.sumFills(2)).isEqualTo(50);
    }

    @Test
    void entriesOfRulesVersion1StillDiscountAnIdleBook() {
        venue.getSites().forEach(site -> site.rulesVersion = 1);
        selectPolicy(PolicyKind.FORECAST, 0);
        buySteadily(b, 200);
        offerEverywhere(a, 50);

        a.buy(2, TimeInForce.FOK, 50);

        assertThat(a.findLastAnswer(2).getReason()).isEqualTo(Reason.NO_LOCAL_QUOTA);
    }

    @Test
    void restingOrderGathersQuotaThatTheForecastExpectedItsHolderToSell() {
        selectPolicy(PolicyKind.FORECAST, 0);
        buySteadily(b, 200);
        b.setReachable(a.site, false);
        b.setReachable(c.site, false);
        b.offer(1, PRICE + 1, 50, 0);
        b.setReachable(a.site, true);
        buySteadily(b, 20);

        a.commit(a.commands.writeOrder(TRADER, 2, INSTRUMENT, Side.BUY, TimeInForce.DAY, PRICE + 1, 50, 0, 0));
        buySteadily(b, 200);

        assertThat(a.sumFills(2)).isEqualTo(50);
    }

    @ParameterizedTest
    @EnumSource(names = {"FORECAST", "NAIVE", "BATCHED"})
    void orderThatRestedUnderTheStaticPolicyGathersUnderTheNextOne(PolicyKind nextPolicy) {
        selectPolicy(PolicyKind.STATIC, 70);
        offerEverywhere(b, 300);
        a.buy(2, TimeInForce.DAY, 300);
        venue.advancePastTimeouts();
        assertThat(a.sumFills(2)).isEqualTo(100);

        selectPolicy(nextPolicy, 70);
        venue.advancePastTimeouts();

        assertThat(a.sumFills(2)).isEqualTo(300);
    }

    @Test
    void batchedPolicyAnswersSeveralRequestsWithOneTransfer() {
        selectPolicy(PolicyKind.BATCHED, 0);
        offerAtHomeOnly(a, 100);

        LongStream.rangeClosed(2, 6).forEach(requestId -> b.buy(requestId, TimeInForce.IOC, 10));
        venue.advancePastTimeouts();

        assertThat(b.findEvents(EventType.FILL)).hasSize(5);
        assertThat(b.findEvents(EventType.TRANSFER)).hasSize(1);
    }

    @Test
    void parkingKeepsAPartOfEveryPostingAndRefillsALowShare() {
        selectPolicy(PolicyKind.NAIVE, 70);
        a.offer(1, PRICE, 300, 0);
        a.offer(2, PRICE + 1, 300, 0);
        venue.advancePastTimeouts();
        assertThat(b.getQuota(2).shares()).containsExactly(30L, 30L, 30L);

        b.buyLocally(3, 25);
        venue.advance(TestVenue.ROUND_TRIP_MILLIS);

        assertThat(b.buyLocally(4, 75)).isEqualTo(75);
    }

    private void selectPolicy(PolicyKind policy, int parkPercent) {
        venue.getSites().forEach(site -> site.setPolicy(policy, parkPercent, 200));
    }

    /** Sends the order with request id 2 to site a, for a new posting that is whole at site b. */
    private void buyFromShareOfSiteB() {
        b.setReachable(a.site, false);
        b.setReachable(c.site, false);
        b.offer(1, 50);
        venue.advance(TestVenue.ONE_WAY_MILLIS);
        a.buy(2, TimeInForce.IOC, 10);
    }

    private void sendBurst(TestSite site, int orderCount) {
        LongStream.range(0, orderCount).forEach(_ -> site.buyLocally(++lastOrderId, 10));
    }

    /** Sends one order for 10 per tick, none of which may wait, and returns the quantity filled. */
    private long buySteadily(TestSite site, int orderCount) {
        long filled = 0;
        for (int count = 0; count < orderCount; count++) {
            filled += site.buyLocally(++lastOrderId, 10);
            venue.advance(TestVenue.TICK_MILLIS);
        }
        return filled;
    }
}
