package dev.mulberry.fix.order;

import dev.mulberry.client.model.PostingQuota;
import dev.mulberry.protocol.Protocol;
import java.util.Arrays;
import java.util.List;

/** The quantity of a replaced quote side that other sites can still fill. Immutable. */
final class Exposure {
    /** The index of the quantity whose site is unknown. It follows the indexes of the sites. */
    private static final int UNLOCATED_INDEX = Protocol.MAX_SITE_COUNT;

    static final int INDEX_COUNT = UNLOCATED_INDEX + 1;

    static final Exposure NONE = ofUnlocatedQuantity(0);

    private final long[] quantities;

    private Exposure(long[] quantities) {
        this.quantities = quantities;
    }

    /** Returns what {@code pendingSites}, which lack the posting's cancel, hold or can obtain of it. */
    static Exposure of(PostingQuota quota, List<Integer> pendingSites, int localSite, int siteCount) {
        long[] quantities = new long[INDEX_COUNT];
        for (int site : pendingSites) {
            quantities[site] = quota.shares().get(site) + quota.reserves().get(site);
            quantities[UNLOCATED_INDEX] = quota.inFlight();
        }
        if (pendingSites.size() == siteCount - 1) {
            // The other sites can reclaim this one's reserve only together.
            quantities[localSite] = quota.reserves().get(localSite);
        }
        return new Exposure(quantities);
    }

    static Exposure ofUnlocatedQuantity(long quantity) {
        long[] quantities = new long[INDEX_COUNT];
        quantities[UNLOCATED_INDEX] = quantity;
        return new Exposure(quantities);
    }

    /** Returns the higher quantity at each index. */
    Exposure merge(Exposure other) {
        long[] merged = new long[quantities.length];
        Arrays.setAll(merged, index -> Math.max(quantities[index], other.quantities[index]));
        return new Exposure(merged);
    }

    long sumQuantity() {
        return Arrays.stream(quantities).sum();
    }

    long getQuantity(int index) {
        return quantities[index];
    }
}
