package dev.mulberry.audit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.Reason;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReasonCheckTest extends CheckFixture {
    @ParameterizedTest
    @EnumSource(names = {"INVALID_PRICE", "REQUEST_ID_REUSED", "HALTED", "UNKNOWN_TARGET", "SITE_RETIRED"})
    void detectsImpossibleRefusalOfOrder(Reason reason) {
        builder.rejectRequest(builder.sendOrder(SITE_B, 5), reason);

        assertThat(builder.findViolatedRules()).containsExactly(Rule.REFUSAL_REASON_IS_POSSIBLE);
    }
}
