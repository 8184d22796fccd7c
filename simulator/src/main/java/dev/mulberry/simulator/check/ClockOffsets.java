package dev.mulberry.simulator.check;

import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The offsets from true time that the nodes' clocks have had. A rule allows for those, and not for the largest legal one. */
final class ClockOffsets {
    /** Includes 0, the offset of an NTP server. */
    record Range(long minNanos, long maxNanos) {
        static final Range ZERO = new Range(0, 0);

        Range merge(Range other) {
            return new Range(Math.min(minNanos, other.minNanos), Math.max(maxNanos, other.maxNanos));
        }
    }

    private final NavigableMap<Long, Range> rangesByStartNanos = new TreeMap<>(Map.of(Long.MIN_VALUE, Range.ZERO));
    private final Scheduler scheduler;
    private final Supplier<List<SimulatedNode>> nodes;

    ClockOffsets(Scheduler scheduler, Supplier<List<SimulatedNode>> nodes) {
        this.scheduler = scheduler;
        this.nodes = nodes;
    }

    /** Limits each offset to {@link TimestampChecker#MAX_ERROR_NANOS}, because no node may use a clock beyond that. */
    void sampleClocks() {
        long minNanos = 0;
        long maxNanos = 0;
        for (SimulatedNode node : nodes.get()) {
            long offsetNanos = Math.clamp(
                    node.getClock().getOffsetNanos(),
                    -TimestampChecker.MAX_ERROR_NANOS,
                    TimestampChecker.MAX_ERROR_NANOS);
            minNanos = Math.min(minNanos, offsetNanos);
            maxNanos = Math.max(maxNanos, offsetNanos);
        }
        Range range = new Range(minNanos, maxNanos);
        if (!range.equals(rangesByStartNanos.lastEntry().getValue())) {
            rangesByStartNanos.merge(scheduler.getWallNanos(), range, Range::merge);
        }
    }

    Range computeRangeSince(long trueWallNanos) {
        sampleClocks();
        return rangesByStartNanos.tailMap(rangesByStartNanos.floorKey(trueWallNanos)).values().stream()
                .reduce(Range.ZERO, Range::merge);
    }
}
