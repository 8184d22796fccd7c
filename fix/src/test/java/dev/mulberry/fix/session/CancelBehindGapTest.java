package dev.mulberry.fix.session;

import static dev.mulberry.fix.session.SessionFixture.POSSIBLE_DUPLICATE;
import static dev.mulberry.fix.session.SessionFixture.formatOrder;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** MsgSeqNum 2 is missing. A cancel, an order, a mass cancel and a QuoteCancel are queued behind it. */
class CancelBehindGapTest extends SessionTestBase {
    /** A QuoteCancel has no ClOrdID. */
    private static final String[] CANCEL_IDS = {"cancel", "all", ""};

    @BeforeEach
    void queueMessagesBehindGap() {
        session.receiveMessage("F", 3, "11=cancel|41=order|55=BOND|54=1|60=20300102-03:04:05|");
        session.receiveMessage("D", 4, formatOrder("queued"));
        session.receiveMessage("q", 5, "11=all|530=7|60=20300102-03:04:05|");
        session.receiveMessage("Z", 6, "117=quotes|298=4|");
        session.expectMessages("35=2|7=2");
        session.expectDelivered();
    }

    @Test
    void aResetRunsTheCancelsBeforeLaterOrders() {
        session.receiveMessage("A", 1, "98=0|108=30|141=Y|");
        session.receiveMessage("D", 2, formatOrder("later"));

        session.expectMessages("35=A|34=1");
        session.expectState(3, "cancel", "all", "", "later");
    }

    @Test
    void aLogoutByTheGatewayRunsTheCancels() {
        session.receiveMessage("0", 1, "");

        session.expectDisconnectAfter("35=5");
        session.expectDelivered(CANCEL_IDS);
    }

    @Test
    void onlyAReplaceThatPrecedesACancelIsDelivered() {
        session.receiveMessage("G", 7, formatOrder("named") + "41=other|");
        session.receiveMessage("F", 8, "11=last|41=named|55=BOND|54=1|60=20300102-03:04:05|");
        session.receiveMessage("G", 9, formatOrder("unnamed") + "41=third|");

        session.endInput();
        session.receiveMessage("D", 2, POSSIBLE_DUPLICATE + formatOrder("late"));

        session.expectState(2, "cancel", "all", "", "named", "last");
    }

    @Test
    void theGapTimeoutRunsTheCancelsOnce() {
        session.runSeconds(62, /* inputWaiting= */ true);

        session.expectDelivered(CANCEL_IDS);
    }

    @Test
    void theEndOfInputRunsTheCancelsAndConsumesNoSequenceNumber() throws Exception {
        session.endInput();
        session.expectState(2, CANCEL_IDS);
        assertThat(session.getLastDeliveredMessage().isOutOfSequence()).isTrue();

        session.logOn(7, "");
        session.receiveMessage("D", 2, POSSIBLE_DUPLICATE + formatOrder("order"));

        assertThat(session.getLastDeliveredMessage().mayRepeatOtherConnection()).isTrue();
    }
}
