package dev.mulberry.engine.policy;

import dev.mulberry.engine.command.PolicyKind;
import dev.mulberry.engine.site.Controls;

/**
 * The ingredients of {@link ForecastPolicy}. Each can be disabled to measure its gain; see
 * journal/decisions/rebalancing.md.
 */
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
    /** In a book that trades in blocks, keep a new posting whole at one site. */
    BLOCKS(1 << 7),
    /** An order that must wait claims the fills of one central book, and takes no part of one earlier. */
    WHOLE_FILLS(1 << 8),
    /**
     * Where orders are large beside the postings, each site keeps a quarter of every posting in its share. Disabling it
     * parks {@code park_percent} of them too: more can then be reclaimed in a cut, and fewer fills are local. Do that
     * if recovery matters more than a round trip per order; see journal/decisions/size-aware-parking.md.
     */
    SIZE_AWARE_PARKING(1 << 9);

    private final int bit;

    ForecastFeature(int bit) {
        this.bit = bit;
    }

    /** Returns the feature's bit in {@code PolicySettings.disabledFeatures}. */
    public int getBit() {
        return bit;
    }

    /** Returns whether the shard runs {@link ForecastPolicy} with this feature, under rules that have it. */
    boolean isEnabled(Controls controls, int firstRulesVersion) {
        return controls.getRulesVersion() >= firstRulesVersion
                && controls.getPolicyKind() == PolicyKind.FORECAST
                && (controls.getDisabledFeatures() & bit) == 0;
    }
}
