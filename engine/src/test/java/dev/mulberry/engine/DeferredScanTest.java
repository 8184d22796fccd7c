package dev.mulberry.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DeferredScanTest extends ThreeSiteFixture {
    private static final int POSTING_COUNT = 1000;

    @Test
    void deferredSweepLogsNothingAndItsPostingsDoNotFill() {
        offerEverywhere(a, 90);
        a.defersScans = true;
        a.commit(a.commands.writeMassCancel(DEALER, 2, INSTRUMENT));

        assertThat(a.buyLocally(3, 5)).isZero();
        assertThat(a.findEvents(EventType.CANCEL_PENDING)).isEmpty();
        assertThat(a.engine.hasDueScan()).isTrue();
        assertThat(a.engine.getNextDeadlineNanosWithoutScans()).isGreaterThan(a.nowNanos);

        a.defersScans = false;
        a.runDueWork();
        assertThat(a.findEvents(EventType.CANCEL_PENDING)).hasSize(1);
    }

    @Test
    void overdueParkingCountsAsAScan() {
        a.setPolicy(
                a.engine.getControls().getPolicySettings().policy(), /* parkPercent= */ 70, /* parkIdleMillis= */ 2000);
        postInManyBooks();
        a.runDueWork();
        a.nowNanos += TimeUnit.SECONDS.toNanos(3);
        a.defersScans = true;

        a.commit(0);

        assertThat(a.findEvents(EventType.PARK)).hasSize(2);
        assertThat(a.engine.hasDueScan()).isTrue();
        assertThat(a.engine.getNextDeadlineNanosWithoutScans()).isGreaterThan(a.nowNanos);
        a.defersScans = false;
        a.runDueWork();
        assertThat(a.findEvents(EventType.PARK)).hasSize(POSTING_COUNT);
    }

    @Test
    void resumeOfOneInstrumentMatchesItsOrdersAndStartsNoScan() {
        postInManyBooks();
        a.offer(POSTING_COUNT + 1, PRICE + 1, 90, 0);
        a.buy(1, TimeInForce.DAY, 5);
        a.commit(a.commands.writeHalt(1, INSTRUMENT, /* halted= */ true));
        a.amend(POSTING_COUNT + 2, POSTING_COUNT + 1, PRICE, UNCHANGED);
        a.runDueWork();
        assertThat(a.sumFills(1)).isZero();

        a.commit(a.commands.writeHalt(2, INSTRUMENT, /* halted= */ false));

        assertThat(a.sumFills(1)).isEqualTo(5);
        assertThat(a.engine.hasDueScan()).isFalse();
    }

    private void postInManyBooks() {
        for (int index = 1; index <= POSTING_COUNT; index++) {
            a.commit(a.commands.writePost(DEALER, index, INSTRUMENT + index, Side.SELL, PRICE, 900, 0, 0));
        }
    }
}
