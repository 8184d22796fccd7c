package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.mulberry.engine.state.WorkBudget;
import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.runtime.NodeSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replay pages of production size, at the gateway of a session that keeps trading. */
class LargeReplayTest {
    private static final int MISSED_FILL_COUNT = 10_000;

    private final FakeVenue venue = new FakeVenue(1, NodeSettings.DEFAULT_HEAP_BYTES, /* bufferScale= */ 1);
    private final FakeClient dealer = venue.connect("a1", "dealer-1");
    private final FakeClient trader = venue.connect("a2", "trader-1");
    private int orderCount;

    LargeReplayTest() {
        dealer.post(1, 0, VenueFixture.POSTED_QUANTITY);
        venue.runMillis(30);
        dealer.disconnect();
        for (int millis = 0; millis < MISSED_FILL_COUNT / 100; millis++) {
            buyForOneMillisecond(100);
        }
        venue.runMillis(30);
    }

    @Test
    void aReplayAddsUnderOneMillisecondToAPollAndDelaysNoOtherSession() {
        FakeClient resumed = resumeDealer();
        for (int millis = 0; millis < 200; millis++) {
            int previousCount = resumed.reports.size();
            buyForOneMillisecond(1);
            long rowCount = (long) WorkBudget.ROWS_PER_EVENT * (resumed.reports.size() - previousCount);
            assertThat(rowCount * BackgroundScheduler.NANOS_PER_ROW).isLessThan(500_000);
            assertThat(trader.reports.size()).isGreaterThanOrEqualTo(orderCount - 2);
        }
        venue.runMillis(30);
        assertThat(resumed.reports.size()).isEqualTo(orderCount);
        assertThat(resumed.getUnconfirmedFills()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2000})
    void anElectionInTheMiddleOfAPageLosesAndRepeatsNoReport(int deliveredCount) {
        FakeClient resumed = resumeDealer();
        runUntilReportCount(resumed, deliveredCount);
        venue.getLeader(FakeVenue.SITE_A, 0).electLeader();
        venue.runMillis(100);
        assertThat(resumed.reports.size()).isEqualTo(orderCount);
    }

    @Test
    void aSessionThatClosesInTheMiddleOfAPageResumesWithoutAGap() {
        FakeClient first = resumeDealer();
        runUntilReportCount(first, 1);
        first.disconnect();
        FakeClient second =
                venue.openConnection("a2").logOn("dealer-1", FakeVenue.SECRET).resumeFrom(first);
        venue.runMillis(100);
        assertThat(first.reports.size() + second.reports.size()).isEqualTo(orderCount);
    }

    /** Each round trip brings more fills than a slice, so the replay never gets a small last page. */
    @Test
    void aReplayEndsAlthoughEveryLastPageIsLarge() {
        venue.deliveryIntervalMillis = 10;
        FakeClient resumed = resumeDealer();
        for (int millis = 0; millis < 600; millis++) {
            buyForOneMillisecond(14);
        }
        for (int millis = 0; millis < 100; millis++) {
            buyForOneMillisecond(14);
            assertThat(resumed.reports.size()).isCloseTo(trader.reports.size(), within(140));
        }
    }

    private FakeClient resumeDealer() {
        return venue.openConnection("a2").logOn("dealer-1", FakeVenue.SECRET).resumeFrom(dealer);
    }

    private void runUntilReportCount(FakeClient client, int reportCount) {
        for (int millis = 0; millis < 100 && client.reports.size() < reportCount; millis++) {
            venue.runMillis(1);
        }
        assertThat(client.reports.size()).isBetween(reportCount, MISSED_FILL_COUNT - 1);
    }

    private void buyForOneMillisecond(int count) {
        for (int index = 0; index < count; index++) {
            trader.buy(++orderCount, 0, 1);
        }
        venue.runMillis(1);
    }
}
