package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.DEALER;
import static dev.mulberry.engine.TestSite.INSTRUMENT;
import static dev.mulberry.engine.TestSite.TRADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The dealer's limit is a value of 100 within 800 ms, and each unit is worth 1. */
class QuoteProtectionTest {
    private final TestSite site = TestSite.createSingleSite();
    private long lastId;

    @BeforeEach
    void setLimit() {
        site.commit(site.commands.writeQuoteProtection(0, DEALER, 100, 800));
    }

    @Test
    void orderThatReachesTheLimitCompletesAndTheNextFillsNothing() {
        postOffer(70);
        postOffer(70);
        postOffer(70);
        assertThat(buy(TimeInForce.IOC, 60)).isEqualTo(60);
        site.restartFromSnapshot();

        assertThat(buy(TimeInForce.FOK, 100)).isEqualTo(100);

        assertThat(buy(TimeInForce.IOC, 1)).isZero();
        site.runDueWork();
        assertThat(site.engine.getQueries().getPostingCount()).isZero();
    }

    @Test
    void restingOrdersStopAtTheLimitWithinOneReview() {
        for (int count = 0; count < 5; count++) {
            buy(TimeInForce.DAY, 50);
        }

        postOffer(1000);

        assertThat(site.findEvents(EventType.FILL)).hasSize(2);
    }

    @Test
    void fillCountsForItsIntervalAndAtMostAQuarterMore() {
        postOffer(1000);
        advanceMillis(99);
        buy(TimeInForce.IOC, 99);
        advanceMillis(1000);
        buy(TimeInForce.IOC, 99);
        advanceMillis(800);
        assertThat(site.findEvents(EventType.ACCOUNT_WITHDRAWN)).isEmpty();

        buy(TimeInForce.IOC, 1);

        assertThat(site.findEvents(EventType.ACCOUNT_WITHDRAWN)).hasSize(1);
    }

    @Test
    void triggerActsOnceAndRestartsTheCount() {
        postOffer(1000);
        buy(TimeInForce.IOC, 99);
        site.commit(site.commands.writeProtectionTrigger(DEALER, 1, /* reported= */ true));
        postOffer(1000);

        site.commit(site.commands.writeProtectionTrigger(DEALER, 1, /* reported= */ true));

        assertThat(buy(TimeInForce.IOC, 99)).isEqualTo(99);
        assertThat(site.findEvents(EventType.ACCOUNT_WITHDRAWN)).hasSize(1);
        assertThat(site.findEvents(EventType.QUOTE_PROTECTION_TRIGGERED)).hasSize(1);
    }

    @Test
    void triggerThatCannotBeLoggedPrecedesTheNextFill() {
        postOffer(1000);
        site.stamping = false;
        site.commit(site.commands.writeProtectionTrigger(DEALER, 1, /* reported= */ true));
        site.stamping = true;

        assertThat(buy(TimeInForce.IOC, 1)).isZero();
        assertThat(site.engine.getControls().getQuoteProtections().getReportedCount(DEALER))
                .isZero();
    }

    @Test
    void removedProtectionCountsNothing() {
        postOffer(1000);
        site.commit(site.commands.writeQuoteProtection(0, DEALER, 0, 0));

        assertThat(buy(TimeInForce.IOC, 500) + buy(TimeInForce.IOC, 500)).isEqualTo(1000);
        assertThat(site.engine.getControls().getQuoteProtections().isActive()).isFalse();
    }

    private void postOffer(long quantity) {
        site.offer(++lastId, Prices.SCALE, quantity, 0);
    }

    private long buy(TimeInForce timeInForce, long quantity) {
        site.commit(site.commands.writeOrder(
                TRADER, ++lastId, INSTRUMENT, Side.BUY, timeInForce, Prices.SCALE, quantity, 0, 0));
        return site.sumFills(lastId);
    }

    private void advanceMillis(long millis) {
        site.nowNanos += millis * ShardClock.NANOS_PER_MILLI;
    }
}
