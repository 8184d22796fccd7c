package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.QueryRejectedEncoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestIdQueryDecoder;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The check for an earlier copy adds no load to an overloaded site, ends in bounded time, and never guesses. */
class RefusalVerificationTest extends SessionFixture {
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
