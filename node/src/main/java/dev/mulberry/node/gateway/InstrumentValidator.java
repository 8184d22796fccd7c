package dev.mulberry.node.gateway;

import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import org.jspecify.annotations.Nullable;

/** Checks a post, an amend or an order against its instrument's rules. It does not allocate for a valid request. */
final class InstrumentValidator {
    private static final Rejection DELISTED =
            new Rejection(Reason.HALTED, "the instrument is delisted, and never trades again");

    private InstrumentValidator() {}

    /**
     * The {@code price} or {@code quantity} of an amend may be {@link Protocol#UNCHANGED}. Its home then checks the
     * value.
     */
    static @Nullable Rejection checkTerms(ReferenceData data, int instrumentId, long price, long quantity) {
        if (data.isDelisted(instrumentId)) {
            return DELISTED;
        }
        InstrumentRules.Violation violation =
                data.getInstrumentRules(instrumentId).findViolation(price, quantity);
        if (violation == null && data.getRiskRules().violatesRules(instrumentId, price, quantity)) {
            violation = data.getRiskRules().getRules(instrumentId).findViolation(price, quantity);
        }
        return violation == null ? null : new Rejection(violation.reason(), violation.detail());
    }
}
