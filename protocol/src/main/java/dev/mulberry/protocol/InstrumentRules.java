package dev.mulberry.protocol;

/**
 * What the price and quantity of each new posting, amend and order of an instrument must meet. A value of 0 is no rule.
 *
 * @param tickSize every price is a multiple of it; scaled like a price
 * @param lotSize every quantity is a multiple of it
 * @param minQuantity the smallest quantity of a posting or an order
 */
public record InstrumentRules(long tickSize, int lotSize, long minQuantity) {
    public static final InstrumentRules NONE = new InstrumentRules(0, 0, 0);

    @Override
    public String toString() {
        return "tick_size " + Prices.format(tickSize) + ", lot_size " + lotSize + ", min_quantity " + minQuantity;
    }
}
