package dev.mulberry.engine.policy;

/** The ingredients of {@link ForecastPolicy}. Each can be disabled to measure its gain; see journal/decisions/rebalancing.md. */
public enum ForecastFeature {
    /** Split a new posting by each site's demand. */
    SPLIT(1),
    /** Send quota to a site that holds much less than its part, before it asks. */
    PUSH(1 << 1),
    /** Do not queue for quota that its holder will sell before a request arrives. */
    DISCOUNT(1 << 2),
    /** Also request what this site will sell while the request is on its way. */
    MARGIN(1 << 3),
    /** At most one transfer per book and direction per one-way delay. */
    RATE_LIMIT(1 << 4),
    /** Queue short orders and request quota from peers. */
    GATHERING(1 << 5),
    /** After refusing an order, fetch quota for the next ones. */
    PREFETCH(1 << 6),
    /** In a book that trades in blocks, keep a new posting whole, and park no holding that could fill a block. */
    BLOCKS(1 << 7);

    private final int bit;

    ForecastFeature(int bit) {
        this.bit = bit;
    }

    /** Returns the feature's bit in {@code PolicySettings.disabledFeatures}. */
    public int getBit() {
        return bit;
    }
}
