package dev.mulberry.fix.order;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The exposures of the replaced postings of one instrument and side. A site applies a side's cancel before the posting
 * that replaces it, so at any instant it holds only one of them. But it can fill each in turn as they arrive.
 */
final class ExposureSet {
    private final Map<Long, Exposure> exposuresById = new HashMap<>();

    /** For each index of an {@link Exposure}, how many postings have each quantity there. */
    private final List<NavigableMap<Long, Integer>> postingCounts = Stream.<NavigableMap<Long, Integer>>generate(
                    TreeMap::new)
            .limit(Exposure.INDEX_COUNT)
            .toList();

    private long totalQuantity;

    /** A second measurement of a posting can only raise its exposure. */
    void addExposure(long orderId, Exposure exposure) {
        Exposure merged = exposure.merge(exposuresById.getOrDefault(orderId, Exposure.NONE));
        removeExposure(orderId);
        exposuresById.put(orderId, merged);
        adjustCounts(merged, 1);
    }

    void removeExposure(long orderId) {
        Exposure exposure = exposuresById.remove(orderId);
        if (exposure != null) {
            adjustCounts(exposure, -1);
        }
    }

    boolean isEmpty() {
        return exposuresById.isEmpty();
    }

    /** Returns what the sites can fill over time. */
    long getTotalQuantity() {
        return totalQuantity;
    }

    /** Returns what the sites can hold at one instant: the sum of each site's maximum. */
    long computePeakQuantity() {
        return isEmpty()
                ? 0
                : postingCounts.stream().mapToLong(NavigableMap::lastKey).sum();
    }

    private void adjustCounts(Exposure exposure, int increment) {
        totalQuantity += increment * exposure.sumQuantity();
        for (int index = 0; index < Exposure.INDEX_COUNT; index++) {
            long quantity = exposure.getQuantity(index);
            postingCounts.get(index).merge(quantity, increment, Integer::sum);
            postingCounts.get(index).remove(quantity, 0);
        }
    }
}
