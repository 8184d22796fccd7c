package dev.mulberry.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.NewRequestIdEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.RequestIdQueryEncoder;
import dev.mulberry.protocol.RequestIdStatusDecoder;
import dev.mulberry.protocol.RequestStartedDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewRequestIdTest extends VenueFixture {
    private static final long REQUEST_ID = 1_800_000_000_000_000L;

    private final FakeClient otherProcess = venue.connect("a2", "trader-1");

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void onlyTheFirstOfTwoEqualOrdersWithOneNewIdStarts(int delayMillis) {
        venue.runMillis(20);
        sendNewOrder(trader);
        venue.runMillis(delayMillis);
        sendNewOrder(otherProcess);
        venue.runMillis(20);

        assertThat(trader.getTemplateIds())
                .containsSubsequence(RequestStartedDecoder.TEMPLATE_ID, ExecutionReportDecoder.TEMPLATE_ID);
        assertThat(trader.reasons).isEmpty();
        assertThat(listStartedIds(otherProcess)).isEmpty();
        assertThat(otherProcess.reasons).containsExactly(Reason.REQUEST_ID_REUSED);
        assertThat(otherProcess.getReportTypes()).containsExactly(ReportType.FILL);
    }

    @Test
    void aCopyThatAStandbyProcessSentFirstIsNoCollision() {
        otherProcess.buy(REQUEST_ID, 0, 10);
        venue.runMillis(40);

        assertNewOrderGetsRepeatedAnswer();
    }

    @Test
    void aCopyThatAStandbyProcessSentBeforeManyOtherRequestsIsNoCollision() {
        for (int index = 0; index < 10_000; index++) {
            otherProcess.buy(REQUEST_ID + index, 0, 10);
            venue.runMillis(index % 10 == 0 ? 1 : 0);
        }
        venue.runMillis(40);

        assertNewOrderGetsRepeatedAnswer();
    }

    @Test
    void aCopyThatAStandbyProcessSentToAnEarlierLeaderIsNoCollision() {
        otherProcess.buy(REQUEST_ID, 0, 10);
        venue.runMillis(40);
        leader.electLeader();
        dealer.post(2, 0, 30);
        venue.runMillis(200);

        assertNewOrderGetsRepeatedAnswer();
    }

    @Test
    void aCollisionIsDetectedAfterAResendAndAcrossACancel() {
        venue.runMillis(20);
        trader.buy(REQUEST_ID - 1, 0, 10);
        sendNewOrder(trader);
        trader.cancel(REQUEST_ID + 1, 0, REQUEST_ID - 1);
        dealer.post(2, 0, 30);
        venue.runMillis(20);
        sendNewOrder(otherProcess);
        venue.runMillis(20);

        assertThat(otherProcess.reasons).containsExactly(Reason.REQUEST_ID_REUSED);
    }

    @Test
    void aQueryTellsWhetherAnIdHasRun() {
        trader.buy(7, 0, 10);
        venue.runMillis(20);
        for (long requestId : List.of(6L, 7L)) {
            otherProcess.sendMessage(
                    new RequestIdQueryEncoder(),
                    query -> query.queryId(requestId).requestId(requestId));
            venue.runMillis(20);
        }

        assertThat(otherProcess.mapMessages(
                        new RequestIdStatusDecoder(), status -> status.mayHaveRun() + " " + status.highestRequestId()))
                .containsExactly("FALSE 7", "TRUE 7");
    }

    private void assertNewOrderGetsRepeatedAnswer() {
        sendNewOrder(trader);
        venue.runMillis(20);

        assertThat(trader.reasons).isEmpty();
        assertThat(listStartedIds(trader)).containsExactly(REQUEST_ID);
        assertThat(trader.repeatedReports).hasSize(1);
    }

    private static void sendNewOrder(FakeClient client) {
        client.sendMessage(new NewRequestIdEncoder(), message -> message.requestId(REQUEST_ID))
                .buy(REQUEST_ID, 0, 10);
    }

    private static List<Long> listStartedIds(FakeClient client) {
        return client.mapMessages(new RequestStartedDecoder(), RequestStartedDecoder::requestId);
    }
}
