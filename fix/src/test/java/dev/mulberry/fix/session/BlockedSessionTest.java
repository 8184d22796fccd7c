package dev.mulberry.fix.session;

import static dev.mulberry.fix.session.SessionFixture.POSSIBLE_DUPLICATE;
import static dev.mulberry.fix.session.SessionFixture.formatOrder;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages that wait behind a gap or a resend. */
class BlockedSessionTest extends SessionTestBase {

    @ParameterizedTest
    @CsvSource({"453=1.0|448=desk|447=D|452=3|,453", "453=|,453", "354=x|355=text|,354"})
    void aMalformedCountOrLengthIsRejected(String fields, int expectedTag) {
        session.receiveMessage("D", 2, formatOrder("malformed") + fields);
        session.receiveMessage("D", 3, formatOrder("next"));

        session.expectMessages("35=3|45=2|372=D|373=6|371=" + expectedTag);
        session.expectState(4, "next");
    }

    @ParameterizedTest
    @ValueSource(strings = {"4x4=1|", "58=two|parts|"})
    void aMessageThatIsGarbledInItsResendTooIsRejected(String fields) {
        session.receiveMessage("D", 2, formatOrder("garbled") + fields);
        session.receiveMessage("D", 3, formatOrder("next"));
        session.expectMessages("35=2|7=2");

        session.receiveMessage("D", 2, POSSIBLE_DUPLICATE + formatOrder("garbled") + fields);

        session.expectMessages("35=3|45=2|372=D|373=0");
        session.expectState(4, "next");
    }

    @Test
    void aGapWithoutProgressEndsTheSession() {
        session.receiveMessage("D", 3, formatOrder("blocked"));
        session.runSeconds(59, /* inputWaiting= */ true);
        session.expectMessages(Collections.nCopies(12, "35=2").toArray(String[]::new));

        session.runSeconds(1, /* inputWaiting= */ true);

        session.expectDisconnectAfter("35=5|58=PROTOCOL_VIOLATION: MsgSeqNum 2 was not resent within 60 s");
    }

    /** Every message of the fixture has the same SendingTime. */
    @Test
    void theWaitInTheSocketCountsTowardTheAgeOfAnOrder() {
        session.advanceClock(Duration.ofSeconds(40));

        session.receiveMessage("D", 2, formatOrder("late"));

        assertThatThrownBy(() -> session.getLastDeliveredMessage().requireFresh(Duration.ofSeconds(30)))
                .hasMessageContaining("40 s old");
    }

    @Test
    void aStepOfAClockAgesOrdersOnlyUntilATestRequestIsAnswered() {
        session.advanceClock(Duration.ofSeconds(40));
        session.receiveMessage("0", 2, "");
        String testRequestId = "112=" + SessionFixture.NOW.plusSeconds(40).toEpochMilli();
        session.expectMessages("35=1|" + testRequestId);

        session.receiveMessage("0", 3, testRequestId + "|");
        session.receiveMessage("D", 4, formatOrder("fresh"));

        assertThatCode(() -> session.getLastDeliveredMessage().requireFresh(Duration.ofSeconds(30)))
                .doesNotThrowAnyException();
        session.expectState(5, "fresh");
    }

    /** A resend replaces a lost TestRequest with a gap fill. */
    @Test
    void anUnansweredTestRequestAfterAStepOfAClockIsRepeated() {
        session.advanceClock(Duration.ofSeconds(40));
        session.receiveMessage("0", 2, "");
        session.advanceClock(Duration.ofSeconds(10));
        session.receiveMessage("0", 3, "");
        session.expectMessages("35=1");

        session.advanceClock(Duration.ofSeconds(1));
        session.receiveMessage("0", 4, "");
        String testRequestId = "112=" + SessionFixture.NOW.plusSeconds(51).toEpochMilli();
        session.expectMessages("35=1|" + testRequestId);
        session.receiveMessage("0", 5, testRequestId + "|");
        session.receiveMessage("D", 6, formatOrder("fresh"));

        assertThatCode(() -> session.getLastDeliveredMessage().requireFresh(Duration.ofSeconds(30)))
                .doesNotThrowAnyException();
    }

    @Test
    void anOrderWhoseLookupWasAbandonedIsStillRefusedAfterAGap() {
        session.receiveOrderWithAbandonedLookup(3, "queued");

        session.receiveMessage("4", 2, POSSIBLE_DUPLICATE + "123=Y|36=3|");

        assertThatThrownBy(() -> session.getLastDeliveredMessage().requireAnsweredLookup())
                .hasMessageContaining("did not answer the lookup");
    }

    @Test
    void theWaitBehindAGapCountsTowardTheAgeOfAnOrder() {
        session.receiveMessage("D", 3, formatOrder("late"));
        session.advanceClock(Duration.ofSeconds(40));

        session.receiveMessage("4", 2, POSSIBLE_DUPLICATE + "123=Y|36=3|");

        session.expectDelivered("late");
        assertThatThrownBy(() -> session.getLastDeliveredMessage().requireFresh(Duration.ofSeconds(30)))
                .hasMessageContaining("40 s old");
    }

    /** An engine that counts such a Logout would skip the first message that it has not received. */
    @Test
    void noLogoutOvertakesQueuedMessages() {
        session.sendReport("first");
        session.expectMessages("11=first");
        session.setOutputBlocked(true);
        session.receiveMessage("2", 2, "7=2|16=0|");

        session.receiveMessage("0", 1, "");

        session.expectDisconnectAfter();
    }
}
