package dev.mulberry.protocol;

import org.jspecify.annotations.Nullable;

/**
 * What the price and quantity of each new posting, amend and order of an instrument must meet. A value of 0 is no rule.
 *
 * @param tickSize every price is a multiple of it; scaled like a price
 * @param lotSize every quantity is a multiple of it
 * @param minQuantity the smallest quantity of a posting or an order
 * @param minFillQuantity the smallest fill, and the smallest remainder that a fill or an amend leaves of a posting
 */
public record InstrumentRules(long tickSize, int lotSize, long minQuantity, int minFillQuantity) {
    public static final InstrumentRules NONE = new InstrumentRules(0, 0, 0);

    /** Creates rules without a minimum fill quantity. */
    public InstrumentRules(long tickSize, int lotSize, long minQuantity) {
        this(tickSize, lotSize, minQuantity, 0);
    }

    public InstrumentRules withMinFillQuantity(int quantity) {
        return new InstrumentRules(tickSize, lotSize, minQuantity, quantity);
    }

    /** Why terms are refused. {@code detail} states the value and the rule. */
    public record Violation(Reason reason, String detail) {}

    /**
     * Does not allocate for valid terms. The {@code price} or {@code quantity} of an amend may be
     * {@link Protocol#UNCHANGED}.
     */
    public @Nullable Violation findViolation(long price, long quantity) {
        if (tickSize != 0 && price % tickSize != 0) {
            return new Violation(
                    Reason.INVALID_PRICE,
                    "price " + Prices.format(price) + " is not a multiple of the instrument's tick size "
                            + Prices.format(tickSize));
        }
        if (lotSize != 0 && quantity % lotSize != 0) {
            return new Violation(
                    Reason.INVALID_QUANTITY,
                    "quantity " + quantity + " is not a multiple of the instrument's lot size " + lotSize);
        }
        if (quantity != Protocol.UNCHANGED && quantity < minQuantity) {
            return new Violation(
                    Reason.INVALID_QUANTITY,
                    "quantity " + quantity + " is below the instrument's minimum quantity " + minQuantity);
        }
        if (quantity != Protocol.UNCHANGED && quantity < minFillQuantity) {
            return new Violation(
                    Reason.INVALID_QUANTITY,
                    "quantity " + quantity + " is below the instrument's minimum fill quantity " + minFillQuantity);
        }
        return null;
    }

    @Override
    public String toString() {
        return "tick_size " + Prices.format(tickSize) + ", lot_size " + lotSize + ", min_quantity " + minQuantity
                + ", min_fill_quantity " + minFillQuantity;
    }
}
