package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Post;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ReasonCheckTest extends CheckFixture {
    @ParameterizedTest
    @EnumSource(names = {"INVALID_PRICE", "REQUEST_ID_REUSED", "HALTED", "UNKNOWN_TARGET", "SITE_RETIRED"})
    void detectsImpossibleRefusalOfOrder(Reason reason) {
        builder.rejectRequest(builder.sendOrder(SITE_B, 5), reason);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.REFUSAL_REASON_IS_POSSIBLE);
    }

    @ParameterizedTest
    @CsvSource({"2, 40, false, true", "2, 40, true, false", "2, 60, false, false", "0, 40, false, false"})
    void acceptsSiteRetiredOnlyForAnAmendThatUndoesAReductionAtARetiredHome(
            int home, long reducedQuantity, boolean isReductionFinal, boolean expectedPossible) {
        Post post = builder.addPosting(home, 100);
        if (isReductionFinal) {
            builder.addAmend(home, post, reducedQuantity, reducedQuantity);
        } else {
            builder.sendRequest(builder.dealer, home, Amend.ofQuantity(++builder.nowNanos, post, reducedQuantity));
        }
        builder.retireSite(
                builder.addUnshippedOrderReport(SITE_C, builder.sendOrder(SITE_C, 5), ReportType.RESTING, 0));
        Amend amend = builder.sendRequest(builder.dealer, SITE_B, Amend.ofQuantity(++builder.nowNanos, post, 50));
        builder.dealerReason = Reason.SITE_RETIRED;
        builder.addDealerReport(
                SITE_A, ReportType.REJECTED, amend.requestId(), post.requestId(), 0, Protocol.UNKNOWN_QUANTITY);

        assertThat(builder.findViolatedRules().contains(Rule.REFUSAL_REASON_IS_POSSIBLE))
                .isNotEqualTo(expectedPossible);
    }
}
