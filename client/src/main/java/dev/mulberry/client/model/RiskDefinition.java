package dev.mulberry.client.model;

import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.RiskRules;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An update of an instrument's {@link RiskRules}, in their units. A rule that is null keeps its value, and 0 removes
 * it.
 */
public record RiskDefinition(
        @Nullable Long referencePrice,
        @Nullable Long priceBandPercent,
        @Nullable Long maxOrderValue,
        @Nullable PriceType priceType) {
    public static final RiskDefinition UNCHANGED = new RiskDefinition(null, null, null, null);

    public RiskRules updateRules(RiskRules current) {
        return new RiskRules(
                Objects.requireNonNullElse(referencePrice, current.referencePrice()),
                Objects.requireNonNullElse(priceBandPercent, current.priceBandPercent()),
                Objects.requireNonNullElse(maxOrderValue, current.maxOrderValue()),
                Objects.requireNonNullElse(priceType, current.priceType()));
    }
}
