package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.QueryRejectedEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestIdQueryDecoder;
import dev.mulberry.protocol.RequestIdStatusEncoder;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The check for an earlier copy adds no load to an overloaded site, ends in bounded time, and never guesses. */
class RefusalVerificationTest extends SessionFixture {
    private long lastQueryId;

    @ParameterizedTest
    @CsvSource({"NONE, OVERLOADED 1", "UNKNOWN, OUTCOME_UNKNOWN 1"})
    void aRefusalThatTheNodeHasCheckedIsReportedWithoutAQuery(EarlierCopy earlierCopy, String expectedEvent) {
        startSession(OPTIONS);
        sendOrder(1);
        site.getActive().sendRejection(1, Reason.OVERLOADED, earlierCopy);
        assertEvents(expectedEvent);
        advanceMillis(5);

        assertThat(site.getActive().templateIds).doesNotContain(RequestIdQueryDecoder.TEMPLATE_ID);
    }

    /** Another process of the application may have a copy of request 2 in flight. */
    @Test
    void aMassCancelNamesARefusedRequestWhoseOutcomeIsUnknown() {
        startSession(OPTIONS);
        sendOrder(1);
        sendOrder(2);
        site.getActive().sendRejection(1, Reason.OVERLOADED, EarlierCopy.NONE);
        site.getActive().sendRejection(2, Reason.OVERLOADED, EarlierCopy.UNKNOWN);
        killActiveNode();

        sendRequest(MassCancel.ofAllInstruments(3));

        assertEvents("OVERLOADED 1", "OUTCOME_UNKNOWN 2");
        assertThat(site.getActive().withdrawnIds).containsExactly(2L);
    }

    @Test
    void refusedRequestsDoNotEvictOneThatIsInFlight() {
        startSession(OPTIONS.withRequestTimeout(Duration.ofSeconds(1)).withMaxPendingRequests(2));
        sendOrder(1);
        advanceMillis(1_200);
        for (long requestId = 2; requestId < 300; requestId++) {
            sendOrder(requestId);
            site.getActive().sendRejection(requestId, Reason.OVERLOADED, EarlierCopy.UNKNOWN);
        }

        sendRequest(MassCancel.ofAllInstruments(300));

        assertThat(site.getActive().withdrawnIds).hasSize(257).contains(1L, 299L);
    }

    @Test
    void aKnownResendAboveTheHighestIdIsUnknown() {
        startSession(OPTIONS.withRequestTimeout(Duration.ofSeconds(1)));
        sendOrder(1);
        advanceMillis(1_200);
        sendOrder(1);
        site.getActive().sendRejection(1, Reason.OVERLOADED, EarlierCopy.NONE);

        assertEvents("OUTCOME_UNKNOWN 1", "OUTCOME_UNKNOWN 1");
    }

    @Test
    void aRefusalWaitsAtMostTwoSecondsForItsQuery() {
        site.requestIdQueryHandler = queryId -> {};
        startSession(OPTIONS);
        sendOrder(1);
        site.getActive().sendRejection(1, Reason.OVERLOADED);
        advanceMillis(1_990);
        assertEvents();
        advanceMillis(10);

        assertEvents("OUTCOME_UNKNOWN 1");
    }

    @Test
    void anUnansweredQueryDoesNotFollowTheSessionToAnotherSite() {
        startVerification();
        site = new FakeSite(1);
        core.moveToSite(site, MovePolicy.ACCEPT_OLDER_STATE);
        advanceMillis(10);

        assertEvents("OUTCOME_UNKNOWN 1");
        assertThat(site.getActive().templateIds).doesNotContain(RequestIdQueryDecoder.TEMPLATE_ID);
    }

    @Test
    void aResendDuringTheQueryMakesTheRefusalUnknown() {
        startVerification();
        core.resendRequest(Order.buy(1, BOND, 100, 10));
        site.getActive()
                .sendMessage(
                        new RequestIdStatusEncoder(),
                        status -> status.queryId(lastQueryId).mayHaveRun(BooleanType.FALSE));
        advanceMillis(10);

        assertEvents("OUTCOME_UNKNOWN 1");
    }

    private void startVerification() {
        site.requestIdQueryHandler = queryId -> lastQueryId = queryId;
        startSession(OPTIONS);
        sendOrder(1);
        site.getActive().sendRejection(1, Reason.RATE_LIMIT);
        advanceMillis(2);
        assertEvents();
    }

    @Test
    void aResendAtANodeThatLacksTheInstrumentIsUnknown() {
        site.requestIdQueryHandler = queryId -> site.getActive()
                .sendMessage(
                        new QueryRejectedEncoder(),
                        rejected -> rejected.queryId(queryId)
                                .reason(Reason.UNKNOWN_INSTRUMENT)
                                .detail(""));
        startSession(OPTIONS);
        sendOrder(1);
        site.getActive().sendRejection(1, Reason.UNKNOWN_INSTRUMENT);
        advanceMillis(5);

        assertEvents("OUTCOME_UNKNOWN 1");
    }

    @Test
    void aGeneratedIdThatAnotherSessionOfTheProcessHasSentIsUnknown() {
        generateIds(1);
        startSession(OPTIONS);
        sendOrder(1);
        SessionCore firstCore = core;
        FakeSite firstSite = site;
        site = new FakeSite(0);
        startSession(OPTIONS);
        sendOrder(1);
        site.getActive().sendFill(1, 1);
        advanceMillis(1);

        core = firstCore;
        site = firstSite;
        site.getActive().sendRejection(1, Reason.UNAVAILABLE);
        sendOrder(1);
        site.getActive().sendRejection(1, Reason.UNAVAILABLE);

        assertEvents("FILL 1", "OUTCOME_UNKNOWN 1", "OUTCOME_UNKNOWN 1");
    }
}
