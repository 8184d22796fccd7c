package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.MassCancelAcceptedEncoder;
import dev.mulberry.protocol.ReportType;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The library neither refuses a cancel nor drops one without notice. */
class CancelAdmissionTest extends SessionFixture {
    private static final SessionOptions OTHER_ROUTE =
            OPTIONS.withLeaderRoute(new LeaderRoute(0, ~(1L << FakeSite.SHARD)));

    @Test
    void repeatsOfAcceptedMassCancelsDoNotCountAsPendingRequests() {
        startSession(OPTIONS.withMaxPendingRequests(2));
        for (int id = 1; id <= 10; id++) {
            sendAcceptedMassCancel(new MassCancel(id, new Instrument(id, "BOND" + id, FakeSite.SHARD)));
        }
        killActiveNode();
        events.clear();

        sendRequest(new Cancel(11, BOND, 1));
        sendOrder(12);
        sendOrder(13);

        assertEvents("OVERLOADED 13");
        assertThat(site.getActive().requestIds).endsWith(11L, 12L);
    }

    @Test
    void cancelOutsideTheRouteIsSentAlthoughALogoutFollowsAtOnce() {
        startSession(OTHER_ROUTE);
        core.sendRequest(new Cancel(2, BOND, 1));

        core.logOut();
        advanceMillis(20);

        assertEvents("OUTCOME_UNKNOWN 2", "closed");
        assertThat(site.connections)
                .flatMap(connection -> connection.requestIds)
                .containsExactly(2L);
        assertThat(core.isFinished()).isTrue();
    }

    @Test
    void lowLimitOfPendingRequestsDoesNotApplyToCancels() {
        startSession(OPTIONS.withMaxPendingRequests(2));

        LongStream.rangeClosed(1, 10).forEach(targetId -> sendRequest(new Cancel(100 + targetId, BOND, targetId)));

        assertEvents();
        assertThat(site.getActive().requestIds).hasSize(10);
    }

    @Test
    void massCancelIsSentAtTheLimitOfUnansweredCancels() {
        fillSessionWithCancels();

        sendAcceptedMassCancel(MassCancel.ofAllInstruments(200_000));

        assertEvents("accepted 200000");
    }

    /** A session keeps each unanswered cancel, and its memory is bounded. */
    @Test
    void cancelBeyondTheLimitOfUnansweredCancelsIsRefusedAtOnceAndNotSent() {
        fillSessionWithCancels();
        generateIds(200_000);

        sendRequest(new Cancel(200_000, BOND, 1));

        assertEvents("OVERLOADED 200000");
        assertThat(site.getActive().requestIds).doesNotContain(200_000L);
    }

    @Test
    void closingReportsEachUnansweredRepeat() {
        startSession(OPTIONS);
        sendAcceptedMassCancel(MassCancel.ofAllInstruments(1));
        killActiveNode();

        core.close();
        core.repeatMassCancel(new MassCancel(2, BOND), /* ageNanos= */ 0);

        assertEvents("accepted 1", "abandoned 1", "closed", "abandoned 2");
    }

    @Test
    void massCancelThatIsSentAfterItsRepeatStaysARepeatAndIsAnswered() {
        startSession(OPTIONS);
        for (long requestId = 1; requestId <= 2; requestId++) {
            core.repeatMassCancel(MassCancel.ofAllInstruments(requestId), /* ageNanos= */ 5_000_000_000L);
            sendRequest(MassCancel.ofAllInstruments(requestId));
        }

        killActiveNode();
        site.getActive().sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(1));

        assertEvents("accepted 1");
        assertThat(site.getActive().massCancelAgesMillis).containsExactly(1L, 1L);
    }

    @Test
    void cancelOutsideTheLeaderRouteGetsItsOwnReportsOnly() {
        startSession(OTHER_ROUTE.withStandbyConnection(false));

        sendRequest(new Cancel(2, BOND, 1));
        advanceMillis(10);
        assertEvents();
        FakeSite.FakeConnection connection = site.connections.get(1);
        connection.sendReport(7, 10, report -> report.reportType(ReportType.POSTED));
        connection.sendReport(2, 11, report -> report.reportType(ReportType.CANCELLED));
        advanceMillis(5);

        assertEvents("repeated 2");
        assertThat(connection.requestIds).containsExactly(2L);
        assertThat(connection.closed).isTrue();
    }

    @Test
    void cancelOutsideTheLeaderRouteFollowsAMoveAndEndsWithTheSession() {
        startSession(OTHER_ROUTE);
        sendRequest(new Cancel(2, BOND, 1));

        site = new FakeSite(1);
        core.moveToSite(site, MovePolicy.REQUIRE_SEEN_HISTORY);
        advanceMillis(500);
        core.close();

        assertThat(site.connections)
                .flatMap(connection -> connection.requestIds)
                .containsExactly(2L);
        assertEvents("OUTCOME_UNKNOWN 2", "closed");
    }

    @Test
    void massCancelOutsideTheLeaderRouteIsSent() {
        startSession(OTHER_ROUTE);

        sendAcceptedMassCancel(new MassCancel(1, BOND));

        assertEvents("accepted 1");
    }

    @Override
    public void onCancelRepeatAbandoned(Request cancel) {
        events.add("abandoned " + cancel.requestId());
    }

    private void fillSessionWithCancels() {
        startSession(OPTIONS);
        LongStream.rangeClosed(1, 131_072)
                .forEach(targetId -> core.sendRequest(new Cancel(1 + targetId, BOND, targetId)));
    }

    private void sendAcceptedMassCancel(MassCancel massCancel) {
        sendRequest(massCancel);
        site.getActive()
                .sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(massCancel.requestId()));
    }
}
