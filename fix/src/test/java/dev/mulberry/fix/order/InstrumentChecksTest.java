package dev.mulberry.fix.order;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.InstrumentDetails;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TimeInForce;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InstrumentChecksTest {
    @ParameterizedTest
    @CsvSource({"-60, INVALID_PRICE, HALTED", "1, UNAVAILABLE, UNAVAILABLE"})
    void namesAReasonOnlyFromCurrentDetails(
            int detailsAgeSeconds, Reason expectedPriceReason, Reason expectedHaltReason) {
        Instrument bond = new Instrument(0, "BOND", 0);
        Terms terms = new Terms(bond, Side.BUY, /* price= */ 101, 100, 0, TimeInForce.DAY);
        InstrumentChecks checks = new InstrumentChecks();
        checks.recordDetails(new InstrumentDetails(
                bond, new InstrumentRules(/* tickSize= */ 2, 0, 0), /* halted= */ true, /* delisted= */ false));
        Instant arrivalTime = Instant.now().plusSeconds(detailsAgeSeconds);

        assertThatThrownBy(() -> checks.requireValidTerms(terms, arrivalTime))
                .extracting(refusal -> ((RequestRefusal) refusal).getReason())
                .isEqualTo(expectedPriceReason);
        assertThatThrownBy(() -> checks.requireNoHalt(terms, arrivalTime))
                .extracting(refusal -> ((RequestRefusal) refusal).getReason())
                .isEqualTo(expectedHaltReason);
    }
}
