package dev.mulberry.clock;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The lower bounds on reference time that other nodes' probes carry. A probe can only be late, so its bound needs no
 * round trip, and shows a suspension with frozen clocks as soon as it arrives.
 */
final class ProbeBounds {
    private final Map<Integer, TimeEstimate> boundsByNode = new HashMap<>();
    private final long lifetimeNanos;

    ProbeBounds(long lifetimeNanos) {
        this.lifetimeNanos = lifetimeNanos;
    }

    void putBound(int nodeId, TimeEstimate bound) {
        boundsByNode.put(nodeId, bound);
    }

    void removeBound(int nodeId) {
        boundsByNode.remove(nodeId);
    }

    /**
     * Returns the latest time that most nodes of the site of {@code localNodeId}, or most sites, have reached, or 0.
     */
    long findMajorityBound(List<List<Integer>> nodeIdsBySite, int localNodeId, long nowNanos) {
        long localBoundNanos = 0;
        LongStream.Builder siteBounds = LongStream.builder();
        for (List<Integer> nodeIds : nodeIdsBySite) {
            long boundNanos = findLowerMedian(nodeIds.stream().mapToLong(nodeId -> getBound(nodeId, nowNanos)));
            siteBounds.add(boundNanos);
            if (nodeIds.contains(localNodeId)) {
                localBoundNanos = boundNanos;
            }
        }
        return Math.max(localBoundNanos, findLowerMedian(siteBounds.build()));
    }

    private long getBound(int nodeId, long nowNanos) {
        TimeEstimate bound = boundsByNode.get(nodeId);
        return bound == null || nowNanos - bound.monotonicNanos() > lifetimeNanos
                ? 0
                : bound.advanceTo(nowNanos).getEarliestNanos();
    }

    private static long findLowerMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}
