package dev.mulberry.testbed.attribution;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Delays in the order of their starts. They may overlap. */
final class Timeline {
    static final Timeline EMPTY = new Timeline(List.of());

    private final List<Delay> delays;

    /** The latest end among the delays up to each index, which therefore ascends. */
    private final long[] maxEndsNanos;

    Timeline(List<Delay> unorderedDelays) {
        delays = unorderedDelays.stream()
                .sorted(Comparator.comparingLong(delay -> delay.getEvent().startNs()))
                .toList();
        maxEndsNanos = delays.stream()
                .mapToLong(delay -> delay.getEvent().getEndNanos())
                .toArray();
        Arrays.parallelPrefix(maxEndsNanos, Math::max);
    }

    /** Returns a range of the delays that holds all that overlap the interval. */
    List<Delay> findDelays(long startNanos, long endNanos) {
        int searchResult = Arrays.binarySearch(maxEndsNanos, startNanos);
        int firstIndex = searchResult < 0 ? -searchResult - 1 : searchResult;
        int endIndex = firstIndex;
        while (endIndex < delays.size() && delays.get(endIndex).getEvent().startNs() < endNanos) {
            endIndex++;
        }
        return delays.subList(firstIndex, endIndex);
    }
}
