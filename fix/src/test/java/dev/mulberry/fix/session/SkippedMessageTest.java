package dev.mulberry.fix.session;

import static dev.mulberry.fix.session.SessionFixture.formatOrder;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An engine that stores no messages answers a ResendRequest with one gap fill, which also covers those that arrived.
 */
class SkippedMessageTest extends SessionTestBase {
    private static final String GAP_FILL = "43=Y|123=Y|";
    private static final String RESEND_REQUEST = "35=2|7=2";

    @ParameterizedTest
    @ValueSource(strings = {GAP_FILL, ""})
    void receivedRequestsReachTheApplicationInSequence(String resetFields) {
        session.receiveMessage("F", 3, "11=cancel|41=order|55=BOND|54=1|60=20300102-03:04:05|");
        session.receiveMessage("q", 5, "11=all|530=7|60=20300102-03:04:05|");
        session.receiveMessage("D", 6, formatOrder("later"));

        session.receiveMessage("4", 2, resetFields + "36=6|");

        session.expectMessages(RESEND_REQUEST);
        session.expectState(7, "cancel", "all", "later");
    }

    @Test
    void aSkippedOrderIsRefused() {
        session.receiveMessage("D", 3, formatOrder("skipped"));

        session.receiveMessage("4", 2, GAP_FILL + "36=4|");

        session.expectDelivered("skipped");
        assertThatThrownBy(() -> session.getLastDeliveredMessage().requireFresh(Duration.ofSeconds(30)))
                .hasMessageContaining("a SequenceReset skipped MsgSeqNum 3");
    }

    @Test
    void skippedSessionMessagesHaveNoEffect() {
        session.receiveMessage("1", 3, "112=probe|");
        session.receiveMessage("4", 4, GAP_FILL + "36=100|");

        session.receiveMessage("4", 2, GAP_FILL + "36=5|");

        session.expectMessages(RESEND_REQUEST);
        session.expectState(5);
    }
}
