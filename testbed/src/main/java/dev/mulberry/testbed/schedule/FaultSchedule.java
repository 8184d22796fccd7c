package dev.mulberry.testbed.schedule;

import dev.mulberry.csv.CsvFile;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.cluster.Fault;
import dev.mulberry.testbed.cluster.LinkDirection;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The faults of a run in time order, and what they imply for the checks and measurements. */
public record FaultSchedule(List<TimedFault> faults) {
    public static final FaultSchedule EMPTY = new FaultSchedule(List.of());

    private static final long MAX_TIME_MILLIS = Duration.ofDays(1).toMillis();

    /** A fault and its time since the open. One with a negative time is applied between the set-up and the open. */
    public record TimedFault(long timeMillis, Fault fault) {}

    /** An interval in which neither peer hears {@code site}; it ends at {@code Long.MAX_VALUE} if never healed. */
    public record Isolation(int site, long startMillis, long endMillis) {}

    /** Reads {@code faults.csv} and checks that {@code cluster} has each target. */
    public static FaultSchedule read(Path file, LocalClusterOptions cluster) throws IOException {
        List<TimedFault> faults = new ArrayList<>();
        CsvFile.readRows(file, List.of("time_ms", "fault", "target"), List.of("value"), row -> {
            long timeMillis = row.getLong("time_ms");
            if (timeMillis < -MAX_TIME_MILLIS || timeMillis > MAX_TIME_MILLIS) {
                throw new IllegalArgumentException(
                        "time_ms " + timeMillis + " is more than a day from the open, which is 0");
            }
            Fault fault = Fault.parse(
                    row.getRequiredText("fault"),
                    row.getRequiredText("target"),
                    row.hasValue("value") ? Long.toString(row.getLong("value")) : "");
            cluster.validateFault(fault);
            faults.add(new TimedFault(timeMillis, fault));
        });
        if (faults.isEmpty()) {
            throw new IllegalArgumentException(file + " has no faults");
        }
        faults.sort(Comparator.comparingLong(TimedFault::timeMillis));
        return new FaultSchedule(List.copyOf(faults));
    }

    /**
     * Returns the sites that the schedule loses: those that end with a majority of some shard's replicas possibly down,
     * and those whose disks were all wiped or rolled back together.
     */
    public Set<Integer> findLostSites(LocalClusterOptions cluster) {
        Set<Integer> lostSites = new TreeSet<>();
        Set<Integer> stoppedNodes = new HashSet<>();
        Set<Integer> rolledBackNodes = new HashSet<>();
        int replicaCount = Math.min(cluster.replicaCount(), cluster.nodesPerSite());
        for (TimedFault timedFault : faults) {
            Fault fault = timedFault.fault();
            switch (fault.kind()) {
                case KILL, REBOOT -> stoppedNodes.add(NodeId.parseName(fault.target()));
                case WIPE, RESTORE_DISK -> {
                    rolledBackNodes.add(NodeId.parseName(fault.target()));
                    stoppedNodes.addAll(rolledBackNodes);
                    lostSites.addAll(findSitesWithAtLeast(replicaCount, rolledBackNodes));
                }
                case RESTART -> {
                    stoppedNodes.remove(NodeId.parseName(fault.target()));
                    rolledBackNodes.retainAll(stoppedNodes);
                }
                default -> {}
            }
        }
        lostSites.addAll(findSitesWithAtLeast(replicaCount / 2 + 1, stoppedNodes));
        return lostSites;
    }

    /** Returns the first interval in which a site is partitioned from both peers. */
    public Optional<Isolation> findFirstIsolation() {
        return IntStream.range(0, Protocol.MAX_SITE_COUNT)
                .mapToObj(this::findFirstIsolation)
                .flatMap(Optional::stream)
                .min(Comparator.comparingLong(Isolation::startMillis));
    }

    private static List<Integer> findSitesWithAtLeast(int nodeCount, Set<Integer> nodeIds) {
        return IntStream.range(0, Protocol.MAX_SITE_COUNT)
                .filter(site -> nodeIds.stream()
                                .filter(nodeId -> NodeId.getSite(nodeId) == site)
                                .count()
                        >= nodeCount)
                .boxed()
                .toList();
    }

    private Optional<Isolation> findFirstIsolation(int site) {
        List<LinkDirection> outgoingDirections = IntStream.range(0, Protocol.MAX_SITE_COUNT)
                .filter(peer -> peer != site)
                .mapToObj(peer -> new LinkDirection(site, peer))
                .toList();
        Set<LinkDirection> cutDirections = new HashSet<>();
        TimedFault start = null;
        for (TimedFault timedFault : faults) {
            if (timedFault.fault().kind() == Fault.Kind.PARTITION) {
                cutDirections.addAll(timedFault.fault().getLinkDirections());
            } else {
                cutDirections.removeAll(timedFault.fault().getLinkDirections());
            }
            boolean isIsolated = cutDirections.containsAll(outgoingDirections);
            if (start == null && isIsolated) {
                start = timedFault;
            } else if (start != null && !isIsolated) {
                return Optional.of(new Isolation(site, start.timeMillis(), timedFault.timeMillis()));
            }
        }
        return Optional.ofNullable(start).map(cut -> new Isolation(site, cut.timeMillis(), Long.MAX_VALUE));
    }
}
