package dev.mulberry.engine;

import static dev.mulberry.engine.matching.Matcher.MAX_FILLS_TO_MINIMUM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FillLimitTest {
    private static final int POSTING_COUNT = MAX_FILLS_TO_MINIMUM + 1;
    private static final long ORDER_ID = 1_000_000;

    private final TestSite site = TestSite.createSingleSite();

    @BeforeEach
    void postSingleUnits() {
        IntStream.rangeClosed(1, POSTING_COUNT).forEach(requestId -> site.offer(requestId, 1));
    }

    @ParameterizedTest
    @EnumSource(names = {"IOC", "FOK", "DAY"})
    void orderWhoseMinimumNeedsTooManyFillsExpiresUnfilled(TimeInForce timeInForce) {
        sendOrder(timeInForce, POSTING_COUNT, POSTING_COUNT);

        assertThat(site.findAnswerTypes(ORDER_ID)).containsExactly(EventType.ORDER_EXPIRED);
        assertThat(site.findLastAnswer(ORDER_ID).getReason()).isEqualTo(Reason.QUANTITY_LIMIT);
    }

    @Test
    void restingOrderExpiresOnceItCouldReachItsMinimumOnlyBeyondTheLimit() {
        sendOrder(TimeInForce.DAY, POSTING_COUNT + 1, POSTING_COUNT + 1);
        site.offer(POSTING_COUNT + 1, 1);

        assertThat(site.findAnswerTypes(ORDER_ID)).containsExactly(EventType.ORDER_RESTING, EventType.ORDER_EXPIRED);
        assertThat(site.findLastAnswer(ORDER_ID).getReason()).isEqualTo(Reason.QUANTITY_LIMIT);
        assertThat(site.engine.getQueries().getWaitingOrderCount()).isZero();
    }

    @Test
    void fillsAfterTheMinimumAreNotLimited() {
        sendOrder(TimeInForce.IOC, POSTING_COUNT, MAX_FILLS_TO_MINIMUM);
        assertThat(site.sumFills(ORDER_ID)).as("filled in one entry").isEqualTo(MAX_FILLS_TO_MINIMUM);
        site.nowNanos += 20 * ShardClock.NANOS_PER_MILLI;
        site.runDueWork();

        assertThat(site.sumFills(ORDER_ID)).isEqualTo(POSTING_COUNT);
    }

    @Test
    void orderAboveTheWholeBookIsStillSoldOut() {
        sendOrder(TimeInForce.FOK, POSTING_COUNT + 1, 0);

        assertThat(site.findLastAnswer(ORDER_ID).getReason()).isEqualTo(Reason.SOLD_OUT);
    }

    @Test
    void entriesOfRulesVersion2HaveNoLimit() {
        site.rulesVersion = 2;
        sendOrder(TimeInForce.FOK, POSTING_COUNT, 0);

        assertThat(site.sumFills(ORDER_ID)).isEqualTo(POSTING_COUNT);
    }

    @Test
    void snapshotKeepsTheRulesVersion() {
        site.restartFromSnapshot();

        assertThat(site.engine.getRulesVersion()).isEqualTo(EntryWriter.MAX_RULES_VERSION);
    }

    private void sendOrder(TimeInForce timeInForce, long quantity, long minQuantity) {
        site.commit(site.commands.writeOrder(
                TestSite.TRADER,
                ORDER_ID,
                TestSite.INSTRUMENT,
                Side.BUY,
                timeInForce,
                TestSite.PRICE,
                quantity,
                minQuantity,
                0));
    }
}
