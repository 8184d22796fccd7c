package dev.mulberry.fix.session;

import static dev.mulberry.fix.session.SessionFixture.POSSIBLE_DUPLICATE;
import static dev.mulberry.fix.session.SessionFixture.formatOrder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.fix.message.FixText;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No size or timestamp blocks a session or skips a check. */
class UnusualMessageTest extends SessionTestBase {
    private static final String OVERSIZED_ORDER = formatOrder("large") + "58=" + "x".repeat(200_000) + "|";
    private static final String OVERSIZE_REJECT = "35=3|372=D|371=9|58=the message exceeds 65536 bytes|45=";

    @Test
    void anOversizedMessageIsRejectedAndUsesUpItsSequenceNumber() {
        session.receiveMessage("D", 2, OVERSIZED_ORDER);
        session.receiveMessage("D", 3, formatOrder("next"));

        session.expectMessages(OVERSIZE_REJECT + 2);
        session.expectState(4, "next");
    }

    @Test
    void oversizedMessagesInAndBehindAGapAreRejectedInSequence() {
        session.receiveMessage("D", 3, OVERSIZED_ORDER);
        session.receiveMessage("D", 4, formatOrder("next"));
        session.receiveMessage("D", 2, POSSIBLE_DUPLICATE + OVERSIZED_ORDER);

        session.expectMessages("35=2|7=2", OVERSIZE_REJECT + 2, OVERSIZE_REJECT + 3);
        session.expectState(5, "next");
    }

    @ParameterizedTest
    @CsvSource({
        "20300102-03:02:60.500,PT1M4.5S",
        "20300102-03:03:00,PT1M5S",
        "20300102-03:03:00.000001,PT1M4.999999S",
        "20300102-03:03:00.000000001999,PT1M4.999999999S",
        "20300102-04:00:00,PT0S"
    })
    void origSendingTimeGivesTheAge(String time, Duration expectedAge) {
        session.receiveMessage("D", 2, "122=" + time + "|" + formatOrder("order"));

        assertThat(session.getLastDeliveredMessage().computeAge()).isEqualTo(expectedAge);
    }

    @Test
    void aFutureOrigSendingTimeDoesNotOffsetAWaitBehindAGap() {
        session.receiveMessage("D", 3, "122=20300102-04:00:00|" + formatOrder("order"));
        session.advanceClock(Duration.ofSeconds(40));
        session.receiveMessage("0", 2, "");

        assertThatThrownBy(() -> session.getLastDeliveredMessage().requireFresh(Duration.ofSeconds(30)))
                .hasMessageContaining("40 s old");
    }

    @ParameterizedTest
    @ValueSource(strings = {"20161231-23:59:61", "20161231-24:00:00.000", "20160231-12:00:00", "20161301-12:00:00.500"})
    void anInvalidTimestampIsRejected(String time) {
        session.receiveMessage("D", 2, "43=Y|122=" + time + "|" + formatOrder("resent"));
        session.receiveBytes(
                FixText.frameBody("35=D|34=3|49=account|52=" + time + "|56=MULBERRY|" + formatOrder("new")));

        session.expectMessages("35=3|45=2|371=122|373=6", "35=3|45=3|371=52|373=6");
        session.expectState(4);
    }

    @Test
    void aSendingTimeInAnOldLeapSecondEndsTheSession() {
        session.receiveBytes(
                FixText.frameBody("35=D|34=2|49=account|52=20161231-23:59:60.500|56=MULBERRY|" + formatOrder("old")));

        session.expectDisconnectAfter("35=3|371=52|373=10", "35=5");
        session.expectDelivered();
    }
}
