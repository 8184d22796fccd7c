package dev.mulberry.testbed.bench;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.testbed.record.Observations.AppliedFault;
import dev.mulberry.testbed.record.Observations.ClusterUsage;
import dev.mulberry.testbed.schedule.FaultSchedule;
import dev.mulberry.testbed.venue.RunClock;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a run loads. The defaults describe one that someone else operates: the benchmark cannot inject
 * faults into it or see its processes, and must assume that a site which stops answering was destroyed on purpose.
 */
@FunctionalInterface
interface BenchmarkTarget {
    ClusterConfiguration getConfiguration();

    default FaultSchedule getFaultSchedule() {
        return FaultSchedule.EMPTY;
    }

    /**
     * Applies each fault at its time. Once that is done and {@code endMillis} has passed, ends partitions and pauses.
     */
    default List<AppliedFault> applyFaults(RunClock clock, long endMillis) throws InterruptedException {
        return List.of();
    }

    /** Returns the sites that the fault schedule destroys. */
    default Set<Integer> getLostSites() {
        return Set.of();
    }

    default NodeHistograms scrapeHistograms() {
        return new NodeHistograms();
    }

    default @Nullable ClusterUsage measureUsage(NodeHistograms initialHistograms, RunClock clock, long endMillis)
            throws InterruptedException {
        return null;
    }

    /** Describes the node exits, and those of the unavailable sites, that no fault explains. */
    default List<String> findFailures(Map<Integer, String> failuresBySite) {
        return List.of();
    }

    /** Lets every thread of the nodes run on any of {@code cpus}, once latency no longer counts. */
    default void releaseCpus(List<Integer> cpus) {}
}
