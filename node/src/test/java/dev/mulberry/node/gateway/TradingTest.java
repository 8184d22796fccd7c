package dev.mulberry.node.gateway;

import static dev.mulberry.node.gateway.FakeVenue.SECRET;
import static dev.mulberry.node.gateway.FakeVenue.SITE_A;
import static dev.mulberry.node.gateway.FakeVenue.SITE_B;
import static dev.mulberry.node.gateway.FakeVenue.SITE_C;
import static dev.mulberry.protocol.ReportType.CANCEL_PENDING;
import static dev.mulberry.protocol.ReportType.EXPIRED;
import static dev.mulberry.protocol.ReportType.FILL;
import static dev.mulberry.protocol.ReportType.POSTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.gateway.FakeClient.Report;
import dev.mulberry.protocol.AmendEncoder;
import dev.mulberry.protocol.BookDecoder;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.LogClosedDecoder;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Side;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TradingTest extends VenueFixture {
    @Test
    void reportsAFillToBothSidesAndConfirmsItOnlyOnceASecondSiteHasIt() {
        venue.shipping = false;
        trader.buy(1, 0, 10);
        venue.runMillis(1000);
        assertThat(trader.getReportTypes()).containsExactly(FILL);
        assertThat(dealer.getReportTypes()).containsExactly(POSTED, FILL);
        assertThat(trader.getUnconfirmedFills()).hasSize(1);
        assertThat(dealer.getUnconfirmedFills()).hasSize(1);

        venue.shipping = true;
        venue.runMillis(20);
        assertThat(trader.getUnconfirmedFills()).isEmpty();
        assertThat(dealer.getUnconfirmedFills()).isEmpty();
    }

    @Test
    void confirmsMoreFillsThanTheQueueHoldsAfterAPartition() {
        venue.shipping = false;
        buyUnits(trader, 1, 2000);
        assertThat(trader.getUnconfirmedFills()).hasSize(2000);
        venue.shipping = true;
        venue.runMillis(60);
        assertThat(trader.getUnconfirmedFills()).isEmpty();
    }

    @Test
    void answersABurstWithOneWrite() {
        int writeCount = trader.writeCount;
        LongStream.rangeClosed(1, 20).forEach(requestId -> trader.buy(requestId, (int) requestId % 2, 1));
        venue.runMillis(3);
        assertThat(trader.reports).hasSize(20);
        assertThat(trader.writeCount).isEqualTo(writeCount + 1);
    }

    @Test
    void writesToABusyDealerLessOftenThanItIsFilled() {
        int writeCount = dealer.writeCount;
        buyUnits(trader, 1, 1000);
        assertThat(dealer.reports).hasSize(1001);
        assertThat(dealer.writeCount - writeCount)
                .as("writes in 100 polls with fills")
                .isLessThan(50);
    }

    @Test
    void allocatesNothingPerOrderInSteadyState() {
        buyUnits(trader, 1, 5000);
        long warmBytes = venue.meter.getAllocatedBytes();
        int orderCount = 20_000;
        buyUnits(trader, 5001, orderCount);
        assertThat(trader.reports).hasSize(25_000);
        assertThat((venue.meter.getAllocatedBytes() - warmBytes) / orderCount)
                .as("bytes per order")
                .isZero();
    }

    @Test
    void runsARequestThatIsPipelinedBehindTheLogon() {
        FakeClient client = venue.openConnection("b1").logOn("trader-2", SECRET).subscribe(0, false);
        client.buy(1, 0, 5);
        venue.runMillis(30);
        assertThat(client.getReportTypes()).containsExactly(FILL);
        assertThat(dealer.reports.getLast().origin()).isEqualTo(SITE_B);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fillsOnceWithinMillisecondsOfALeaderChange(boolean committedByOldLeader) {
        trader.buy(1, 0, 10);
        venue.forwardRequests();
        if (committedByOldLeader) {
            leader.commitProposals();
        }
        leader.electLeader();
        venue.runMillis(7);
        assertThat(trader.getReportTypes()).containsExactly(FILL);
        venue.runMillis(100);
        assertThat(dealer.getReportTypes()).containsExactly(POSTED, FILL);
        assertThat(trader.repeatedReports).isEmpty();
        assertThat(trader.getUnconfirmedFills()).isEmpty();
    }

    @Test
    void neverRefusesAResentOrderThatAlreadyRan() {
        trader.buy(1, 0, 10);
        venue.forwardRequests();
        leader.commitProposals();
        leader.electLeader();
        leader.getNodeContext().getDisk().setDiskNearlyFull(true);
        leader.stamping = false;
        venue.runMillis(50);
        assertThat(trader.getReportTypes()).containsExactly(FILL);
        assertThat(trader.reasons).isEmpty();
    }

    @Test
    void scenario18RepeatsTheSameAnswerFromHistoryAfterALeaderChange() {
        dealer.post(2, 2, 30);
        dealer.post(3, 2, 30);
        venue.runMillis(20);
        trader.sendOrder(1, order -> order.instrumentId(2).quantity(70).quotaWaitMillis(250));
        buyUnits(venue.connect("a3", "trader-2"), 1, 1000);
        venue.runMillis(300);
        leader.electLeader();

        FakeClient retry = venue.connect("a3", "trader-1");
        retry.sendOrder(1, order -> order.instrumentId(2).quantity(70).quotaWaitMillis(250));
        venue.runMillis(100);
        assertThat(trader.getReportTypes()).contains(FILL).endsWith(EXPIRED);
        assertThat(retry.repeatedReports).isEqualTo(trader.reports);
        assertThat(retry.reports).isEmpty();
        assertThat(retry.getUnconfirmedFills()).isEmpty();
    }

    @Test
    void repeatsAFinalAnswerThatAnotherSiteLogged() {
        FakeClient remote = venue.connect("b1", "dealer-1");
        for (int copy = 0; copy < 2; copy++) {
            remote.sendMessage(
                    new AmendEncoder(),
                    amend -> amend.requestId(2).targetRequestId(1).price(1));
            venue.runMillis(50);
        }
        assertThat(remote.getReportTypes()).containsExactly(ReportType.AMEND_PENDING, ReportType.AMENDED);
        assertThat(remote.repeatedReports).isEqualTo(remote.reports);
    }

    @Test
    void treatsAnIdReusedOnAnotherInstrumentAsANewRequestOnAnyShard() {
        trader.buy(1, 0, 10);
        trader.buy(1, 1, 10);
        trader.buy(1, 2, 10);
        trader.buy(1, 0, 11);
        venue.runMillis(10);
        assertThat(trader.getReportTypes()).containsExactlyInAnyOrder(FILL, EXPIRED, EXPIRED);
        assertThat(trader.reasons).containsExactly(Reason.REQUEST_ID_REUSED);
    }

    @Test
    void rejectsInvalidArgumentsByNameAndLogsNothing() {
        long lastIndex = leader.getEngine().getLastIndex(SITE_A);
        trader.buy(0, 0, 1);
        trader.buy(1, 99, 1);
        trader.buy(2, 0, Long.MAX_VALUE);
        trader.sendOrder(3, order -> order.minQuantity(2));
        trader.sendOrder(4, order -> order.price(-Prices.SCALE));
        trader.sendOrder(5, order -> order.side(Side.NULL_VAL));
        trader.post(6, 0, 1);
        venue.runMillis(10);
        assertThat(trader.details)
                .containsExactly(
                        "requestId must be 1 to 9223372036854775806, not 0",
                        "no instrument has id 99",
                        "quantity must be 1 to 1000000000000000, not 9223372036854775807",
                        "minQuantity must be 0 to 1, not 2",
                        "price must be positive, not -1",
                        "side must be BUY or SELL",
                        "only a dealer can post or amend");
        assertThat(leader.getEngine().getLastIndex(SITE_A)).isEqualTo(lastIndex);
    }

    @Test
    void holdsAnOrderUntilTheSiteReachesItsCursor() {
        venue.shipping = false;
        buyUnits(trader, 1, 1);
        FakeClient moved = reconnect(trader, "b1", "trader-1");
        moved.requestCursor = trader.getCursor(0);
        moved.buy(2, 0, 1);
        moved.queryBook(0, 0);
        venue.runMillis(500);
        assertThat(moved.getTemplateIds()).doesNotContain(ExecutionReportDecoder.TEMPLATE_ID, BookDecoder.TEMPLATE_ID);

        venue.shipping = true;
        venue.runMillis(60);
        assertThat(moved.reports).extracting(Report::requestId).containsExactly(2L);
        assertThat(moved.getTemplateIds()).contains(BookDecoder.TEMPLATE_ID);
        assertThat(moved.getUnconfirmedFills()).isEmpty();
    }

    @Test
    void scenario19AcceptsOnlyACancelFromAClientThatIsAheadOfTheSite() {
        venue.shipping = false;
        dealer.post(2, 0, 300);
        venue.runMillis(10);
        FakeClient moved = reconnect(dealer, "b1", "dealer-1");
        FakeClient buyer = venue.connect("b1", "trader-2");
        moved.requestCursor = dealer.getCursor(0);
        buyer.requestCursor = dealer.getCursor(0);
        moved.queryBook(0, 0);
        moved.queryBook(0, 100);
        moved.cancel(3, 0, 2);
        buyer.buy(1, 0, 1);
        venue.runMillis(10);
        assertThat(moved.getReportTypes()).containsExactly(CANCEL_PENDING);
        venue.runMillis(2500);
        assertThat(moved.reasons).containsExactly(Reason.NOT_CAUGHT_UP, Reason.NOT_CAUGHT_UP);
        assertThat(buyer.reasons).containsExactly(Reason.NOT_CAUGHT_UP);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void reportsAFillThatWasLostWithItsSite(int reconnectDelayMillis) {
        FakeClient lost = venue.connect("c1", "trader-2");
        venue.shipping = false;
        buyUnits(lost, 1, 1);
        venue.retireSite(SITE_C);
        venue.shipping = true;
        venue.runMillis(reconnectDelayMillis);

        FakeClient moved = reconnect(lost, "a1", "trader-2");
        moved.requestCursor = lost.getCursor(0);
        moved.buy(2, 0, 1);
        moved.queryBook(0, 0);
        venue.runMillis(200);
        assertThat(moved.reasons).containsExactly(Reason.HISTORY_LOST, Reason.HISTORY_LOST);
        assertThat(moved.mapMessages(new LogClosedDecoder(), LogClosedDecoder::lastPosition))
                .containsExactly(leader.getEngine().getCutoffIndex(SITE_C, 0));
        assertThat(moved.getUnconfirmedFills()).isEqualTo(lost.reports);
    }
}
