package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Order;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import org.junit.jupiter.api.Test;

class AnswerCheckTest extends CheckFixture {
    @Test
    void acceptsTargetClosedOnlyForTargetThatWasLogged() {
        Order refusedOrder = builder.sendOrder(SITE_B, 5);
        builder.rejectRequest(refusedOrder, Reason.OUTCOME_UNKNOWN);
        cancelWithReason(order, Reason.TARGET_CLOSED, Protocol.UNKNOWN_QUANTITY);
        cancelWithReason(order, Reason.OUTCOME_UNKNOWN, Protocol.UNKNOWN_QUANTITY);
        builder.addEventWithoutReport(
                SITE_A, "POSTED", /* accountId= */ 3, refusedOrder.requestId(), RecordBuilder.PRICE);
        cancelWithReason(refusedOrder, Reason.UNKNOWN_TARGET, 0);
        assertThat(builder.findViolatedRules()).isEmpty();

        cancelWithReason(refusedOrder, Reason.TARGET_CLOSED, Protocol.UNKNOWN_QUANTITY);
        assertThat(builder.findViolatedRules()).containsExactly(Rule.CANCEL_REASON_IS_TRUE);
    }

    @Test
    void detectsAmendRejectedBeforeItsPostingClosed() {
        rejectAmend(Reason.TARGET_CLOSED);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.AMEND_REASON_IS_TRUE);
    }

    @Test
    void detectsUnknownTargetWithoutTotalForAnOrderThatRan() {
        cancelWithReason(order, Reason.UNKNOWN_TARGET, Protocol.UNKNOWN_QUANTITY);
        assertThat(builder.findViolatedRules()).containsExactly(Rule.CANCEL_REASON_IS_TRUE);
    }
}
