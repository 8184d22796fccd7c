package dev.mulberry.fix.session;

import static dev.mulberry.fix.session.SessionFixture.NOW;
import static dev.mulberry.fix.session.SessionFixture.POSSIBLE_DUPLICATE;
import static dev.mulberry.fix.session.SessionFixture.formatOrder;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.fix.message.FixText;
import org.junit.jupiter.api.Test;

/** A resend may be placed only if its first copy was lost within the same connection. */
class ResendOriginTest extends SessionTestBase {
    private static final String FIRST_SENT_AT_LOGON = "43=Y|122=" + FixText.formatTime(NOW) + "|";

    @Test
    void aResendThatFillsAGapAfterTheLogonIsFromThisConnection() {
        session.receiveMessage("0", 3, "");

        assertThat(mayRepeatOtherConnection(2, FIRST_SENT_AT_LOGON)).isFalse();
    }

    @Test
    void aResendThatFillsTheGapOfTheLogonIsNot() throws Exception {
        session.logOn(3, "");

        assertThat(mayRepeatOtherConnection(2, FIRST_SENT_AT_LOGON)).isTrue();
    }

    @Test
    void aResendThatFillsNoGapIsNot() {
        assertThat(mayRepeatOtherConnection(2, FIRST_SENT_AT_LOGON)).isTrue();
    }

    @Test
    void aResendThatWasFirstSentBeforeTheLogonIsNot() {
        session.receiveMessage("0", 3, "");

        assertThat(mayRepeatOtherConnection(2, POSSIBLE_DUPLICATE)).isTrue();
    }

    @Test
    void aResendOfAPossResendIsNot() {
        session.receiveMessage("0", 3, "");

        assertThat(mayRepeatOtherConnection(2, "97=Y|" + FIRST_SENT_AT_LOGON)).isTrue();
    }

    private boolean mayRepeatOtherConnection(int sequence, String header) {
        session.receiveMessage("D", sequence, header + formatOrder("order"));
        return session.getLastDeliveredMessage().mayRepeatOtherConnection();
    }
}
