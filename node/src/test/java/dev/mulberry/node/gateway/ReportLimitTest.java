package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.InstrumentListDecoder;
import dev.mulberry.protocol.InstrumentQueryEncoder;
import dev.mulberry.protocol.LimitReportsEncoder;
import dev.mulberry.protocol.ReportType;
import org.junit.jupiter.api.Test;

class ReportLimitTest extends VenueFixture {
    @Test
    void reportsStopAtTheLimitAndContinueWithoutGapOrRepeat() {
        setDealerLimit(4000);
        buyUnits(trader, 1, 500);
        assertThat(dealer.reports).hasSizeBetween(2, 100);

        setDealerLimit(Long.MAX_VALUE);
        venue.runMillis(200);

        assertThat(dealer.reports)
                .filteredOn(report -> report.type() == ReportType.FILL)
                .extracting(FakeClient.Report::position)
                .hasSize(500)
                .doesNotHaveDuplicates()
                .isSorted();
    }

    @Test
    void queriesAreAnsweredBeyondTheLimit() {
        setDealerLimit(0);

        dealer.sendMessage(
                new InstrumentQueryEncoder(), query -> query.queryId(1).symbol(""));
        venue.runMillis(30);

        assertThat(dealer.getTemplateIds()).contains(InstrumentListDecoder.TEMPLATE_ID);
    }

    @Test
    void aCancelRunsIfTheLimitIsReachedBeforeTheStreamStarts() {
        FakeClient canceller = venue.openConnection("a1").logOn("dealer-1", FakeVenue.SECRET);
        canceller.sendMessage(new LimitReportsEncoder(), limit -> limit.limitBytes(0));
        canceller.subscribe(0, false).cancel(2, 0, 1);
        venue.runMillis(500);

        assertThat(dealer.getReportTypes()).contains(ReportType.CANCELLED);
    }

    private void setDealerLimit(long limitBytes) {
        dealer.sendMessage(new LimitReportsEncoder(), limit -> limit.limitBytes(limitBytes));
    }
}
