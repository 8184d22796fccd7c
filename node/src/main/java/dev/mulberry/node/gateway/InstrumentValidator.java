package dev.mulberry.node.gateway;

import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import org.jspecify.annotations.Nullable;

/** Checks a post, an amend or an order against its instrument's rules. It does not allocate for a valid request. */
final class InstrumentValidator {
    private static final Rejection DELISTED =
            new Rejection(Reason.HALTED, "the instrument is delisted, and never trades again");

    private InstrumentValidator() {}

    /** The {@code price} or {@code quantity} of an amend may be {@link Protocol#UNCHANGED}. */
    static @Nullable Rejection checkTerms(ReferenceData data, int instrumentId, long price, long quantity) {
        if (data.isDelisted(instrumentId)) {
            return DELISTED;
        }
        InstrumentRules rules = data.getInstrumentRules(instrumentId);
        if (rules.tickSize() != 0 && price % rules.tickSize() != 0) {
            return new Rejection(
                    Reason.INVALID_PRICE,
                    "price " + Prices.format(price) + " is not a multiple of the instrument's tick size "
                            + Prices.format(rules.tickSize()));
        }
        if (rules.lotSize() != 0 && quantity % rules.lotSize() != 0) {
            return new Rejection(
                    Reason.INVALID_QUANTITY,
                    "quantity " + quantity + " is not a multiple of the instrument's lot size " + rules.lotSize());
        }
        if (quantity != Protocol.UNCHANGED && quantity < rules.minQuantity()) {
            return new Rejection(
                    Reason.INVALID_QUANTITY,
                    "quantity " + quantity + " is below the instrument's minimum quantity " + rules.minQuantity());
        }
        return null;
    }
}
