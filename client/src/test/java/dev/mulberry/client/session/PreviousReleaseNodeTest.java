package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.protocol.MassCancelAcceptedEncoder;
import dev.mulberry.protocol.Reason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session works with nodes of release 0.6.0, and refuses older ones. */
class PreviousReleaseNodeTest extends SessionFixture {
    @BeforeEach
    void selectPreviousRelease() {
        site.schemaVersion = 4;
    }

    @Test
    void aReportWithoutATagAnswersAGeneratedId() {
        generateIds(1);
        startSession(OPTIONS);
        sendOrder(1);
        site.getActive().sendFill(1, 1);
        advanceMillis(1);
        core.close();

        assertEvents("FILL 1", "closed");
    }

    @Test
    void aMassCancelIsAcceptedAndASessionSurvivesHeartbeats() {
        startSession(OPTIONS);
        FakeSite.FakeConnection connection = site.getActive();
        advanceMillis(20_000);
        sendRequest(MassCancel.ofAllInstruments(1));
        connection.sendMessage(new MassCancelAcceptedEncoder(), accepted -> accepted.requestId(1));

        assertEvents("accepted 1");
    }

    @Test
    void aRefusedResendOfACounterIdIsVerified() {
        site.loggedIds.add(1L);
        startSession(OPTIONS);
        sendOrder(1);
        site.getActive().sendRejection(1, Reason.RATE_LIMIT);
        advanceMillis(5);

        assertEvents("OUTCOME_UNKNOWN 1");
    }

    @Test
    void aQueryThatTheNodeLacksFailsAtOnce() {
        startSession(OPTIONS);
        Query<?> query = Queries.readPendingSites(new EventId(0, 0, 1));
        core.sendQuery(query);

        assertThat(query.getResult()).isCompletedExceptionally();
        assertThatThrownBy(query.getResult()::join).hasMessageContaining("UNSUPPORTED_VERSION");
    }

    @Test
    void aNodeOfRelease050IsRefused() {
        site.schemaVersion = 3;
        startSession(OPTIONS);
        advanceMillis(1_000);

        assertEvents("closed UNSUPPORTED_VERSION");
    }
}
