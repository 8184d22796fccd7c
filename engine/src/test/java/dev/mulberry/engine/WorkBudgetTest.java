package dev.mulberry.engine;

import static dev.mulberry.engine.TestSite.INSTRUMENT;
import static dev.mulberry.engine.TestSite.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.engine.settings.EngineSettings;
import dev.mulberry.engine.site.ShardClock;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkBudgetTest {
    private static final int LARGE_TRADER = 3;
    private static final int POSTING_COUNT = 10_000;

    /** Within the book's sum, but no sum of its all-or-none postings of 1,000. */
    private static final long UNFILLABLE_QUANTITY = POSTING_COUNT * 900L - 1;

    private static final long MAX_ENTRY_ROWS = 12_000;

    private final TestSite site = TestSite.createSingleSite();
    private long lastId;

    @ParameterizedTest
    @ValueSource(ints = {255, 256, 257, 5000})
    void restingOrderFillsBehindAnyNumberOfUnfillableOnes(int unfillableCount) {
        sendLargeOrders(unfillableCount, TimeInForce.DAY, 1000, 1000);
        long orderId = ++lastId;
        site.buy(orderId, TimeInForce.DAY, 10);

        site.offer(++lastId, 900);
        site.restartFromSnapshot();
        site.runDueWork();

        assertThat(site.sumFills(orderId)).isEqualTo(10);
        assertThat(site.maxEntryRowCount).isLessThan(MAX_ENTRY_ROWS);
    }

    @Test
    void reviewContinuesWhenTheOrderAtItsCursorLeaves() {
        sendLargeOrders(3000, TimeInForce.DAY, 1, 0);

        site.offer(++lastId, 1500);
        site.offer(++lastId, 1000);
        site.runDueWork();

        assertThat(site.findEvents(EventType.FILL))
                .extracting(Event::getRequestId)
                .isEqualTo(LongStream.rangeClosed(1, 2500).boxed().toList());
    }

    @Test
    void unfillableRestingOrdersNeitherDelayAnotherAccountNorKeepTheShardBusy() {
        postAllOrNoneBlocks();
        sendLargeOrders(256, TimeInForce.DAY, UNFILLABLE_QUANTITY, UNFILLABLE_QUANTITY);
        long orderId = ++lastId;
        site.buy(orderId, TimeInForce.DAY, 5);
        runUntilIdle();

        site.offer(++lastId, 5);
        for (int entryCount = 0; entryCount < 3; entryCount++) {
            site.commit(0);
        }

        assertThat(site.sumFills(orderId)).isEqualTo(5);
        assertThat(site.buyLocally(++lastId, 3000)).isEqualTo(3000);
        runUntilIdle();
        assertThat(site.engine.getQueries().getWaitingOrderCount()).isEqualTo(256);
        assertThat(site.maxEntryRowCount).isLessThan(MAX_ENTRY_ROWS);
    }

    @Test
    void floodOfLongSearchesIsRefusedAsOverloadedBeyondItsBacklog() {
        postAllOrNoneBlocks();

        sendLargeOrders(1000, TimeInForce.FOK, UNFILLABLE_QUANTITY, 0);
        long orderId = ++lastId;
        site.buy(orderId, TimeInForce.FOK, 200_000);
        site.runDueWork();

        assertThat(site.sumFills(orderId)).isEqualTo(200_000);
        runUntilIdle();
        assertThat(site.findEvents(EventType.ORDER_EXPIRED))
                .hasSize(1000)
                .extracting(Event::getReason)
                .containsOnly(Reason.QUANTITY_LIMIT, Reason.OVERLOADED);
    }

    @Test
    void sweepThatMayNotWaitForQuotaStillFillsOverManyEntries() {
        postAllOrNoneBlocks();

        sendLargeOrders(1, TimeInForce.IOC, EngineSettings.MAX_QUANTITY, 0);
        runUntilIdle();

        assertThat(site.sumFills(lastId)).isEqualTo(POSTING_COUNT * 1000L);
        assertThat(site.findLastAnswer(lastId).getReason()).isEqualTo(Reason.SOLD_OUT);
        assertThat(site.maxEntryRowCount).isLessThan(MAX_ENTRY_ROWS);
    }

    @Test
    void haltEndsASuspendedSweep() {
        postAllOrNoneBlocks();
        sendLargeOrders(1, TimeInForce.IOC, EngineSettings.MAX_QUANTITY, 0);

        site.commit(site.commands.writeHalt(0, INSTRUMENT, true));
        long filledAtHalt = site.sumFills(lastId);
        runUntilIdle();

        assertThat(site.sumFills(lastId)).isEqualTo(filledAtHalt);
        assertThat(site.findLastAnswer(lastId).getReason()).isEqualTo(Reason.HALTED);
    }

    @Test
    void sweepAdvancesWhileEachOfItsStepsCausesALongReview() {
        for (int count = 0; count < 1000; count++) {
            site.offer(++lastId, PRICE, 1000, 1000);
        }
        sendLargeOrders(3000, TimeInForce.DAY, 1, 0);

        site.commit(site.commands.writeMassCancel(TestSite.DEALER, ++lastId, INSTRUMENT));
        for (int entryCount = 0; entryCount < 10; entryCount++) {
            site.commit(0);
        }

        assertThat(site.engine.getQueries().getBookLevels(INSTRUMENT, Side.SELL, 1))
                .isEmpty();
        assertThat(site.findEvents(EventType.CANCEL_PENDING).size()
                        + site.findEvents(EventType.CANCELLED).size())
                .isGreaterThanOrEqualTo(1000);
    }

    private void postAllOrNoneBlocks() {
        for (int count = 0; count < POSTING_COUNT; count++) {
            site.offer(++lastId, PRICE, 1000, 1000);
        }
    }

    private void sendLargeOrders(int orderCount, TimeInForce timeInForce, long quantity, long minQuantity) {
        for (int count = 0; count < orderCount; count++) {
            site.commit(site.commands.writeOrder(
                    LARGE_TRADER, ++lastId, INSTRUMENT, Side.BUY, timeInForce, PRICE, quantity, minQuantity, 0));
        }
    }

    private void runUntilIdle() {
        for (int millis = 0; site.engine.getNextDeadlineNanos() != ShardEngine.NO_DEADLINE; millis++) {
            assertThat(millis).as("milliseconds until no work is left").isLessThan(5000);
            site.nowNanos += ShardClock.NANOS_PER_MILLI;
            site.runDueWork();
        }
    }
}
