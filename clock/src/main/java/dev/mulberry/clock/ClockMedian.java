package dev.mulberry.clock;

import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The median of a group of clocks, of which a minority may be unreachable or wrong. The same rule serves the nodes of a
 * site, the sites of a cluster, and NTP servers.
 *
 * <p>With a majority sampled, the median lies between two of the sampled clocks whatever the others read. Either of the
 * two may be the wrong one, so the result is that whole range, narrowed only by the previous reference time. The loss
 * of a clock therefore does not move the reference. A clock far from the median counts as lost. Otherwise the middle
 * one of (-300, 0, +300) would, by stepping 2 s ahead, move the median to +300 and stop the healthy clock at -300 as
 * well.
 *
 * <p>Invariant: if the uncertainty interval of the previous reference time overlaps the range of the correct clocks, so
 * does that of the result. No minority of wrong clocks can move reference time out of that range.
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
        TimeEstimate median = missingCount == 0 ? findMidpoint(low, high) : narrowRange(low, high, previous);
        // One precise sample must not vouch for the result, since it may itself be the previous reference time.
        long medianUncertaintyNanos = selectBound(inliers, TimeEstimate::uncertaintyNanos, inliers.size() / 2);
        return new TimeEstimate(
                median.monotonicNanos(),
                median.timeNanos(),
                Math.max(median.uncertaintyNanos(), medianUncertaintyNanos));
    }

    private static TimeEstimate findMidpoint(TimeEstimate low, TimeEstimate high) {
        return new TimeEstimate(
                low.monotonicNanos(),
                low.timeNanos() + (high.timeNanos() - low.timeNanos()) / 2,
                Math.max(low.uncertaintyNanos(), high.uncertaintyNanos()));
    }

    private static TimeEstimate narrowRange(TimeEstimate low, TimeEstimate high, @Nullable TimeEstimate previous) {
        return previous == null
                ? TimeEstimate.ofBounds(low.monotonicNanos(), low.getEarliestNanos(), high.getLatestNanos())
                : selectByRank(List.of(low, previous, high), 1);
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
        return TimeEstimate.ofBounds(
                samples.getFirst().monotonicNanos(),
                selectBound(samples, TimeEstimate::getEarliestNanos, rank),
                selectBound(samples, TimeEstimate::getLatestNanos, rank));
    }

    private static long selectBound(List<TimeEstimate> samples, ToLongFunction<TimeEstimate> bound, int rank) {
        return samples.stream().mapToLong(bound).sorted().toArray()[rank];
    }
}
