package dev.mulberry.node.gateway;

import static dev.mulberry.protocol.ReportType.CANCELLED;
import static dev.mulberry.protocol.ReportType.CANCEL_PENDING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.RequestStatusDecoder;
import dev.mulberry.protocol.RequestStatusQueryEncoder;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Searches through a long history must not delay a session's other answers. */
class QuerySchedulingTest extends VenueFixture {
    private static final int HISTORY_ORDER_COUNT = 20_000;
    private static final int CANCEL_COUNT = 64;
    private static final long UNUSED_REQUEST_ID = 2;

    /** More than a session runs at a time. */
    private static final int SEARCH_COUNT = 17;

    @Test
    void aShortQueryOvertakesLongSearchesWhichStillFinish() {
        buyUnits(trader, 1, HISTORY_ORDER_COUNT);
        for (int count = 0; count < SEARCH_COUNT; count++) {
            dealer.sendMessage(new RequestStatusQueryEncoder(), query -> query.requestId(UNUSED_REQUEST_ID));
        }

        dealer.post(1, 0, POSTED_QUANTITY);
        for (int millis = 0; millis < 10_000 && dealer.repeatedReports.isEmpty(); millis++) {
            venue.runMillis(1);
        }

        assertThat(dealer.repeatedReports).hasSize(1);
        assertThat(listLastFlags()).doesNotContain(BooleanType.TRUE);
        venue.runMillis(10_000);
        assertThat(listLastFlags()).filteredOn(BooleanType.TRUE::equals).hasSize(SEARCH_COUNT);
    }

    @Test
    void aShortQueryOvertakesTheLongSearchesOfTheAccountsOtherSessions() {
        buyUnits(trader, 1, HISTORY_ORDER_COUNT);
        List<FakeClient> searchers = List.of(venue.connect("a1", "dealer-1"), venue.connect("a1", "dealer-1"));
        for (int count = 0; count < SEARCH_COUNT; count++) {
            searchers.forEach(searcher ->
                    searcher.sendMessage(new RequestStatusQueryEncoder(), query -> query.requestId(UNUSED_REQUEST_ID)));
        }
        venue.runMillis(1);

        dealer.post(1, 0, POSTED_QUANTITY);
        for (int millis = 0; millis < 10_000 && dealer.repeatedReports.isEmpty(); millis++) {
            venue.runMillis(1);
        }

        assertThat(dealer.repeatedReports).hasSize(1);
        assertThat(searchers)
                .flatMap(searcher -> searcher.mapMessages(new RequestStatusDecoder(), RequestStatusDecoder::last))
                .isNotEmpty()
                .doesNotContain(BooleanType.TRUE);
    }

    @Test
    void cancelsThatAPartitionKeepsPendingAreRepeatedWithoutASearch() {
        streamPostingIds().forEach(postingId -> dealer.post(postingId, 0, 3000));
        venue.runMillis(30);
        venue.shipping = false;
        cancelPostings();
        buyUnits(trader, 1, HISTORY_ORDER_COUNT);

        cancelPostings();
        venue.runMillis(2 * CANCEL_COUNT);

        assertThat(dealer.repeatedReports)
                .extracting(FakeClient.Report::type)
                .hasSize(CANCEL_COUNT)
                .containsOnly(CANCEL_PENDING);
    }

    @Test
    void aFinalCancelIsRepeatedWithBothOfItsReports() {
        for (int copy = 0; copy < 2; copy++) {
            dealer.cancel(2, 0, 1);
            venue.runMillis(50);
        }

        assertThat(dealer.repeatedReports)
                .extracting(FakeClient.Report::type)
                .containsExactly(CANCEL_PENDING, CANCELLED);
    }

    private void cancelPostings() {
        streamPostingIds().forEach(postingId -> dealer.cancel(postingId + CANCEL_COUNT, 0, postingId));
    }

    private List<BooleanType> listLastFlags() {
        return dealer.mapMessages(new RequestStatusDecoder(), RequestStatusDecoder::last);
    }

    private static LongStream streamPostingIds() {
        return LongStream.range(2, 2 + CANCEL_COUNT);
    }
}
