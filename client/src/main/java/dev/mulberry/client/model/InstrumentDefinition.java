package dev.mulberry.client.model;

import dev.mulberry.protocol.InstrumentRules;
import org.jspecify.annotations.Nullable;

/**
 * An instrument to create, or whose {@link InstrumentRules} to update. A rule that is null keeps its value, and 0
 * removes it.
 */
public record InstrumentDefinition(
        String symbol,
        @Nullable Long tickSize,
        @Nullable Long lotSize,
        @Nullable Long minQuantity,
        @Nullable Long minFillQuantity,
        RiskDefinition risk) {
    /** Creates a definition that keeps the risk rules. */
    public InstrumentDefinition(
            String symbol,
            @Nullable Long tickSize,
            @Nullable Long lotSize,
            @Nullable Long minQuantity,
            @Nullable Long minFillQuantity) {
        this(symbol, tickSize, lotSize, minQuantity, minFillQuantity, RiskDefinition.UNCHANGED);
    }

    /** Creates a definition that keeps all but the risk rules. */
    public InstrumentDefinition(String symbol, RiskDefinition risk) {
        this(symbol, null, null, null, null, risk);
    }
    /** Creates a definition that keeps the minimum fill quantity. */
    public InstrumentDefinition(
            String symbol, @Nullable Long tickSize, @Nullable Long lotSize, @Nullable Long minQuantity) {
        this(symbol, tickSize, lotSize, minQuantity, null);
    }

    public boolean hasRules() {
        return tickSize != null
                || lotSize != null
                || minQuantity != null
                || minFillQuantity != null
                || !risk.equals(RiskDefinition.UNCHANGED);
    }

    public InstrumentRules updateRules(InstrumentRules current) {
        return new InstrumentRules(
                tickSize == null ? current.tickSize() : tickSize,
                lotSize == null ? current.lotSize() : Math.toIntExact(lotSize),
                minQuantity == null ? current.minQuantity() : minQuantity,
                minFillQuantity == null ? current.minFillQuantity() : Math.toIntExact(minFillQuantity));
    }
}
