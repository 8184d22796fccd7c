package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.MassCancelAcceptedEncoder;
import dev.mulberry.protocol.NodeReadyEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetryTest extends SessionFixture {
    @BeforeEach
    void logOn() {
        startSession(OPTIONS.withMaxPendingRequests(2).withRequestTimeout(Duration.ofSeconds(1)));
    }

    @Test
    void aRejectionOfTheOnlyCopyIsFinal() {
        generateIds(1);
        sendOrder(1);
        site.getActive().sendRejection(1, Reason.OVERLOADED);

        assertEvents("OVERLOADED 1");
    }

    @Test
    void retriesATransientRejectionOfARequestThatMayHaveFilled() {
        sendOrder(1);
        killActiveNode();

        site.getActive().sendRejection(1, Reason.OVERLOADED);
        advanceMillis(110);

        assertThat(site.getActive().requestIds).containsExactly(1L, 1L);
        assertEvents();
    }

    @Test
    void neverReportsARequestThatMayHaveFilledAsRejected() {
        sendOrder(1);
        killActiveNode();
        site.getActive().sendRejection(1, Reason.HALTED);

        assertEvents("OUTCOME_UNKNOWN 1");
    }

    @Test
    void aTimeoutSaysWhetherTheRequestWasEverSent() {
        generateIds(1, 2);
        sendOrder(1);
        Arrays.fill(site.nodeStates, FakeSite.NodeState.DOWN);
        advanceMillis(5);
        sendOrder(2);
        advanceMillis(1_200);

        assertEvents("OUTCOME_UNKNOWN 1", "UNAVAILABLE 2");
    }

    @Test
    void aLateFillStillArrivesAfterTheTimeout() {
        sendOrder(1);
        advanceMillis(1_200);
        site.getActive().sendFill(1, 10);

        assertEvents("OUTCOME_UNKNOWN 1", "FILL 1");
    }

    @Test
    void aCancelPassesAFullSessionAndNeverTimesOut() {
        LongStream.rangeClosed(1, 3).forEach(this::sendOrder);
        sendRequest(new Cancel(4, BOND, 1));
        advanceMillis(5_000);
        killActiveNode();

        assertEvents("OVERLOADED 3", "OUTCOME_UNKNOWN 1", "OUTCOME_UNKNOWN 2");
        assertThat(site.getActive().requestIds).containsExactly(4L);
    }

    @Test
    void aMassCancelIsResentUntilEveryShardHasIt() {
        sendRequest(MassCancel.ofAllInstruments(1));
        site.getActive().sendReport(1, 10, report -> report.reportType(ReportType.CANCELLED));
        killActiveNode();
        site.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(1));

        assertThat(site.getActive().requestIds).containsExactly(1L);
        assertEvents("CANCELLED 1", "accepted 1");
    }

    @Test
    void aMassCancelNamesTheEarlierRequestsThatWereLostWithAConnection() {
        sendOrder(1);
        sendOrder(2);
        sendOrder(4);
        killActiveNode();
        site.getActive().sendReport(1, 10, report -> report.reportType(ReportType.RESTING));

        sendRequest(MassCancel.ofAllInstruments(3));

        assertThat(site.getActive().withdrawnIds).containsExactly(2L);
    }

    @Test
    void theNewestMassCancelIsRepeatedWhicheverWasAcceptedLast() {
        sendRequest(MassCancel.ofAllInstruments(1));
        sendRequest(MassCancel.ofAllInstruments(2));
        site.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(2));
        site.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(1));

        killActiveNode();

        assertThat(site.getActive().requestIds).containsExactly(2L);
    }

    @Test
    void closingDuringTheRepeatOfAnAcceptedMassCancelDoesNotRejectIt() {
        sendRequest(MassCancel.ofAllInstruments(1));
        site.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(1));
        sendRequest(new MassCancel(2, BOND));
        killActiveNode();
        assertThat(site.getActive().requestIds).containsExactly(1L, 2L);

        core.close();

        assertEvents("accepted 1", "OUTCOME_UNKNOWN 2", "closed");
    }

    @Test
    void anAcceptedCancelIsRepeatedOnlyAtANodeThatLoggedOnAfterIt() {
        sendRequest(new Cancel(3, BOND, 1));
        site.getActive()
                .sendReport(
                        3,
                        10,
                        report -> report.reportType(ReportType.CANCEL_PENDING)
                                .flags()
                                .terminal(false));

        killActiveNode();
        assertThat(site.getActive().requestIds).isEmpty();

        killActiveNode();
        assertThat(site.getActive().requestIds).containsExactly(3L);
    }

    @Test
    void anAcceptedCancelIsRepeatedOnTheReturnToTheHomeNode() {
        int homeIndex = site.getActive().nodeIndex;
        killActiveNode();
        sendRequest(MassCancel.ofAllInstruments(1));
        site.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(1));
        site.nodeStates[homeIndex] = FakeSite.NodeState.RUNNING;

        for (int second = 0; second < 60; second++) {
            site.connections.forEach(connection -> connection.sendMessage(new NodeReadyEncoder(), ready -> {}));
            advanceMillis(1_000);
        }

        assertThat(site.getActive().nodeIndex).isEqualTo(homeIndex);
        assertThat(site.getActive().requestIds).containsExactly(1L);
    }

    @Test
    void aCancelOfAnInstrumentThatTheNodeLacksIsRetriedUntilTheRequestTimeout() {
        generateIds(2);
        sendRequest(new Cancel(2, BOND, 1));
        site.getActive().sendRejection(2, Reason.UNKNOWN_INSTRUMENT);
        advanceMillis(1_000);
        assertThat(site.getActive().requestIds).containsExactly(2L, 2L);
        assertEvents();

        site.getActive().sendRejection(2, Reason.UNKNOWN_INSTRUMENT);

        assertEvents("UNKNOWN_INSTRUMENT 2");
    }

    @Test
    void refusesAnotherRequestWithAPendingId() {
        sendOrder(1);
        sendOrder(1);
        sendRequest(Order.sell(1, BOND, 5, 5));

        assertEvents("REQUEST_ID_REUSED 1");
        assertThat(site.getActive().requestIds).containsExactly(1L);
    }

    @Test
    void scenario18OnlyCancelsFollowTheSessionToAnotherSite() {
        sendOrder(1);
        sendRequest(new Cancel(2, BOND, 1));

        site = new FakeSite(1);
        core.moveToSite(site, MovePolicy.REQUIRE_SEEN_HISTORY);
        advanceMillis(500);

        assertEvents("OUTCOME_UNKNOWN 1");
        assertThat(site.getActive().requestIds).containsExactly(2L);
    }

    @Test
    void anAcceptedCancelIsRepeatedAtTheNextSiteUnlessItWasFinal() {
        sendRequest(new Cancel(3, BOND, 1));
        sendRequest(new Cancel(4, BOND, 2));
        sendRequest(MassCancel.ofAllInstruments(5));
        site.getActive()
                .sendReport(
                        3,
                        10,
                        report -> report.reportType(ReportType.CANCEL_PENDING)
                                .flags()
                                .terminal(false));
        site.getActive()
                .sendReport(
                        4,
                        11,
                        report -> report.reportType(ReportType.CANCEL_PENDING)
                                .flags()
                                .terminal(false));
        site.getActive().sendReport(4, 12, report -> report.reportType(ReportType.CANCELLED));
        site.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(5));
        advanceMillis(1);

        site = new FakeSite(1);
        core.moveToSite(site, MovePolicy.REQUIRE_SEEN_HISTORY);
        advanceMillis(5);

        assertThat(site.getActive().requestIds).containsExactly(5L, 3L);
    }

    @Test
    void onlyTheApplicationsOwnCopyOfAnEvictedMassCancelIsReported() {
        sendRequest(MassCancel.ofAllInstruments(5));
        site.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(5));
        killActiveNode();
        assertThat(site.getActive().requestIds).containsExactly(5L);
        site.getActive().sendRejection(5, Reason.REQUEST_ID_REUSED);
        assertEvents("accepted 5");

        sendRequest(MassCancel.ofAllInstruments(5));
        site.getActive().sendRejection(5, Reason.REQUEST_ID_REUSED);
        assertEvents("accepted 5", "REQUEST_ID_REUSED 5");
    }

    @Test
    void aCancelWhoseOutcomeIsUnknownIsSentAgain() {
        sendRequest(new Cancel(2, BOND, 1));
        site.getActive().sendRejection(2, Reason.OUTCOME_UNKNOWN);
        advanceMillis(110);

        assertThat(site.getActive().requestIds).containsExactly(2L, 2L);
        assertEvents();
    }
}
