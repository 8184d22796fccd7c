package dev.mulberry.clock;

import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The median of a group of clocks, of which a minority may be unreachable or wrong. The same rule serves the nodes of a
 * site, the sites of a cluster, and NTP servers.
 *
 * <p>With a majority sampled, the median lies between two of the sampled clocks whatever the others read. If those two
 * agree, the result is the point between them that is nearest to the previous reference time, so the loss of a clock
 * does not move the reference. A clock far from the median counts as lost. Otherwise the middle one of (-300, 0, +300)
 * would, by stepping 2 s ahead, move the median to +300 and stop the healthy clock at -300 as well.
 */
final class ClockMedian {
    private final long agreementNanos;

    /** Two clocks agree if their uncertainty intervals are at most {@code agreementNanos} apart. */
    ClockMedian(long agreementNanos) {
        this.agreementNanos = agreementNanos;
    }

    /**
     * Returns the median of {@code groupSize} clocks, or null if {@code samples} holds no majority that agrees. All
     * estimates must be for the same monotonic time.
     */
    @Nullable
    TimeEstimate findMedian(List<TimeEstimate> samples, int groupSize, @Nullable TimeEstimate previous) {
        List<TimeEstimate> inliers = removeOutliers(samples);
        if (inliers.size() <= groupSize / 2) {
            return null;
        }
        int missingCount = groupSize - inliers.size();
        TimeEstimate low = selectByRank(inliers, (groupSize - 1) / 2 - missingCount);
        TimeEstimate high = selectByRank(inliers, groupSize / 2);
        if (isFarBelow(low, high)) {
            return null;
        }
        long timeNanos = missingCount == 0 || previous == null
                ? low.timeNanos() + (high.timeNanos() - low.timeNanos()) / 2
                : Math.clamp(previous.timeNanos(), low.timeNanos(), high.timeNanos());
        // One precise sample must not vouch for the result, since it may itself be the previous reference time.
        long medianUncertaintyNanos = selectBound(inliers, TimeEstimate::uncertaintyNanos, inliers.size() / 2);
        long uncertaintyNanos =
                Math.max(medianUncertaintyNanos, Math.max(low.uncertaintyNanos(), high.uncertaintyNanos()));
        return new TimeEstimate(low.monotonicNanos(), timeNanos, uncertaintyNanos);
    }

    private List<TimeEstimate> removeOutliers(List<TimeEstimate> samples) {
        if (samples.isEmpty()) {
            return samples;
        }
        TimeEstimate low = selectByRank(samples, (samples.size() - 1) / 2);
        TimeEstimate high = selectByRank(samples, samples.size() / 2);
        return samples.stream()
                .filter(sample -> !isFarBelow(sample, low) && !isFarBelow(high, sample))
                .toList();
    }

    private boolean isFarBelow(TimeEstimate first, TimeEstimate second) {
        return second.getEarliestNanos() - first.getLatestNanos() > agreementNanos;
    }

    /** An order statistic is monotonic in each input, so it is bounded by the same statistic of the inputs' bounds. */
    private static TimeEstimate selectByRank(List<TimeEstimate> samples, int rank) {
        long earliestNanos = selectBound(samples, TimeEstimate::getEarliestNanos, rank);
        long uncertaintyNanos = (selectBound(samples, TimeEstimate::getLatestNanos, rank) - earliestNanos) / 2;
        return new TimeEstimate(
                samples.getFirst().monotonicNanos(), earliestNanos + uncertaintyNanos, uncertaintyNanos);
    }

    private static long selectBound(List<TimeEstimate> samples, ToLongFunction<TimeEstimate> bound, int rank) {
        return samples.stream().mapToLong(bound).sorted().toArray()[rank];
    }
}
