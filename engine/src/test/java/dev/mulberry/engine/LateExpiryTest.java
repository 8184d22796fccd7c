package dev.mulberry.engine;

import static dev.mulberry.protocol.Protocol.DEFAULT_QUOTA_WAIT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.matching.SearchLimit;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * An order at site a queues for an offer that site b holds. If its last attempt is too late, its expiry has a true
 * reason.
 */
class LateExpiryTest extends ThreeSiteFixture {
    private static final long ORDER_ID = 1000;
    private static final long QUANTITY = SearchLimit.SHORT_WALK_ROWS + 8;
    private static final long WORSE_PRICE = PRICE + 10;
    private static final long MAX_TIMER_DELAY_MILLIS = 100;

    @BeforeEach
    void postRemoteOffer() {
        offerAtHomeOnly(b, QUANTITY);
    }

    @ParameterizedTest
    @EnumSource(names = {"IOC", "FOK"})
    void attemptAtTheMaximumDelayTakesTheLocalShare(TimeInForce timeInForce) {
        postLocalOffer(2, QUANTITY, 0);
        queueOrder(timeInForce);

        fireTimer(MAX_TIMER_DELAY_MILLIS);

        assertThat(a.sumFills(ORDER_ID)).isEqualTo(QUANTITY);
    }

    @ParameterizedTest
    @CsvSource({
        "IOC, 1, 0, OVERLOADED",
        "FOK, 40, 0, OVERLOADED",
        "FOK, 39, 0, NO_LOCAL_QUOTA",
        "IOC, 100, 40, OVERLOADED",
        "IOC, 100, 41, NO_LOCAL_QUOTA"
    })
    void reasonDependsOnWhetherTheLocalShareCouldFillTheOrder(
            TimeInForce timeInForce, long share, long postingMinQuantity, Reason expectedReason) {
        postLocalOffer(2, share, postingMinQuantity);
        queueOrder(timeInForce);

        assertLateExpiry(expectedReason);
    }

    @Test
    void reasonIsOverloadedIfTheSearchLimitHidesLocalShares() {
        for (int index = 0; index < QUANTITY; index++) {
            postLocalOffer(2 + index, 1, 0);
        }
        queueOrder(TimeInForce.FOK);

        assertLateExpiry(Reason.OVERLOADED);
    }

    @Test
    void reasonIsNoLocalQuotaIfOnlyAPeerHasQuantity() {
        queueOrder(TimeInForce.IOC);

        assertLateExpiry(Reason.NO_LOCAL_QUOTA);
    }

    @Test
    void reasonIsSoldOutIfThePeerHasSoldItsQuantity() {
        queueOrder(TimeInForce.IOC);
        assertThat(b.buyLocally(ORDER_ID + 1, QUANTITY)).isEqualTo(QUANTITY);
        a.importFrom(b);

        assertLateExpiry(Reason.SOLD_OUT);
    }

    private void postLocalOffer(long requestId, long quantity, long minQuantity) {
        a.setReachable(b.site, false);
        a.setReachable(c.site, false);
        a.offer(requestId, WORSE_PRICE, quantity, minQuantity);
        a.setReachable(b.site, true);
        a.setReachable(c.site, true);
    }

    private void queueOrder(TimeInForce timeInForce) {
        a.commit(a.commands.writeOrder(
                TRADER,
                ORDER_ID,
                INSTRUMENT,
                Side.BUY,
                timeInForce,
                WORSE_PRICE,
                QUANTITY,
                0,
                DEFAULT_QUOTA_WAIT_MILLIS));
        assertThat(a.findAnswerTypes(ORDER_ID)).containsExactly(EventType.ORDER_QUEUED);
    }

    private void fireTimer(long delayMillis) {
        a.nowNanos += TimeUnit.MILLISECONDS.toNanos(DEFAULT_QUOTA_WAIT_MILLIS + delayMillis);
        a.runDueWork();
    }

    private void assertLateExpiry(Reason expectedReason) {
        fireTimer(MAX_TIMER_DELAY_MILLIS + 1);

        assertThat(a.findAnswerTypes(ORDER_ID)).containsExactly(EventType.ORDER_QUEUED, EventType.ORDER_EXPIRED);
        assertThat(a.findLastAnswer(ORDER_ID).getReason()).isEqualTo(expectedReason);
    }
}
