package dev.mulberry.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.protocol.InstrumentRules.Violation;
import org.junit.jupiter.api.Test;

class RiskRulesTest {
    private static final RiskRules RULES =
            new RiskRules(Prices.parse("100"), Prices.parse("2.5"), 1_000_000, PriceType.PERCENT);

    @Test
    void bandIncludesItsEnds() {
        assertThat(RULES.findViolation(Prices.parse("97.5"), 1)).isNull();
        assertThat(RULES.findViolation(Prices.parse("102.5"), 1)).isNull();
        assertThat(RULES.findViolation(Prices.parse("102.5") + 1, 1)).isNotNull();
        assertThat(RULES.findViolation(Prices.parse("97.5") - 1, 1))
                .isEqualTo(new Violation(
                        Reason.PRICE_OUT_OF_BAND,
                        "price 97.49999999 is outside the instrument's band of 97.5 to 102.5, which is 2.5% around"
                                + " the reference price 100"));
    }

    @Test
    void valueMayEqualTheMaximum() {
        assertThat(RULES.findViolation(Prices.parse("100"), 1_000_000)).isNull();
        assertThat(RULES.findViolation(Prices.parse("100.00000001"), 1_000_000))
                .isEqualTo(new Violation(
                        Reason.ORDER_VALUE_LIMIT,
                        "value 1000000.0001 (quantity 1000000 at 100.00000001 percent) exceeds the instrument's"
                                + " maximum order value 1000000"));
    }

    @Test
    void unchangedTermsAndABandWithoutAReferencePricePass() {
        assertThat(RULES.findViolation(Protocol.UNCHANGED, Long.MAX_VALUE)).isNull();
        assertThat(RULES.withReferencePrice(0).findViolation(Long.MAX_VALUE, Protocol.UNCHANGED))
                .isNull();
    }

    @Test
    void widestBandOfTheHighestPriceDoesNotOverflow() {
        RiskRules rules = new RiskRules(Long.MAX_VALUE - 1, RiskRules.MAX_PRICE_BAND_PERCENT, 0, PriceType.UNIT);

        assertThat(rules.findViolation(1, 1)).isNull();
        assertThat(rules.findViolation(Long.MAX_VALUE, 1)).isNull();
    }
}
