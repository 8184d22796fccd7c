package dev.mulberry.engine.site;

import dev.mulberry.protocol.RiskRules;

/** The prices of an instrument that differ from {@code referencePrice} by at most {@code maxDeviation}. */
public record PriceBand(long referencePrice, long maxDeviation) {
    public static final int FIRST_RULES_VERSION = 7;

    public static final PriceBand NONE = new PriceBand(0, Long.MAX_VALUE);

    public static PriceBand of(RiskRules rules) {
        return rules.hasPriceBand() ? new PriceBand(rules.referencePrice(), rules.computeMaxDeviation()) : NONE;
    }

    public boolean excludesPrice(long price) {
        return RiskRules.isOutOfBand(price, referencePrice, maxDeviation);
    }
}
