package dev.mulberry.node.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.placement.NodeReport.LedGroup;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.runtime.Zones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A site of 64 shards whose groups perform steps at once, driven by the production monitor and planners. */
final class ModelSite {
    static final class Group {
        final int id;
        final List<Integer> voters;
        final List<Integer> learners = new ArrayList<>();
        int leaderId;
        double bytesPerSecond;
        long appliedBytes;

        Group(int id, int[] initialVoters) {
            this.id = id;
            voters = new ArrayList<>(Arrays.stream(initialVoters).boxed().toList());
            leaderId = initialVoters[0];
        }

        @Override
        public String toString() {
            return "group " + id + " with voters " + voters + ", learners " + learners + " and leader " + leaderId;
        }
    }

    static final long HISTORY_BYTES = 1L << 30;
    private static final double PEAK_BYTES_PER_SECOND = 12e6;
    private static final double LOAD_NOISE = 0.3;

    final List<Group> groups;
    final List<Group> duplicateGroups = new ArrayList<>();
    final Set<Integer> stoppedNodeIds = new HashSet<>();
    final Set<Integer> fullDiskNodeIds = new HashSet<>();
    final Set<Integer> warmingNodeIds = new HashSet<>();
    final Set<Integer> catchingUpNodeIds = new HashSet<>();
    final Set<Integer> saturatedNodeIds = new HashSet<>();
    final Set<Integer> expiredCertificateNodeIds = new HashSet<>();
    final Set<Integer> incompleteNodeIds = new HashSet<>();
    final Map<Integer, Long> spareBytesByNodeId = new TreeMap<>();
    final SiteMonitor monitor = new SiteMonitor(0);
    private final SplittableRandom random = new SplittableRandom(1);

    ReferenceData data = ReferenceData.createInitial(1, SecretHash.hashSecret("an-operator-secret-for-tests"));
    private Topology topology;
    private long nowNanos;

    ModelSite(int nodeCount, int replicaCount) {
        this(new Topology(1, Topology.MAX_SHARD_COUNT, replicaCount, listNodeIds(nodeCount)));
    }

    /** Each character of {@code zoneNames} is the zone of one node. */
    ModelSite(String zoneNames, int replicaCount) {
        this(createTopology(zoneNames, replicaCount));
    }

    private ModelSite(Topology initialTopology) {
        topology = initialTopology;
        groups = Arrays.stream(topology.getGroups())
                .mapToObj(id -> new Group(id, topology.getInitialVoters(0, id)))
                .toList();
    }

    void setNodeCount(int nodeCount) {
        topology = new Topology(1, topology.getShardCount(), topology.getReplicaCount(), listNodeIds(nodeCount));
    }

    void setZones(String zoneNames) {
        topology = createTopology(zoneNames, topology.getReplicaCount());
    }

    private static Topology createTopology(String zoneNames, int replicaCount) {
        List<Integer> nodeIds = listNodeIds(zoneNames.length());
        Zones zones =
                new Zones(nodeIds.stream().collect(Collectors.toMap(id -> id, id -> zoneNames.substring(id - 1, id))));
        return new Topology(1, Topology.MAX_SHARD_COUNT, replicaCount, nodeIds, zones);
    }

    void stopNode(int nodeId) {
        stoppedNodeIds.add(nodeId);
        groups.stream()
                .filter(group -> group.leaderId == nodeId)
                .forEach(group -> group.leaderId = group.voters.stream()
                        .filter(this::isRunning)
                        .findFirst()
                        .orElseThrow());
    }

    void setState(int nodeId, NodeState state) {
        data = data.withSetting("node." + NodeId.formatName(nodeId), state.formatName());
    }

    /** Applies the peak load, of which shard 0 takes {@code hotFraction} in addition to an even share of the rest. */
    void applyPeakLoad(double hotFraction) {
        for (Group group : groups.subList(0, Topology.MAX_SHARD_COUNT)) {
            group.bytesPerSecond = PEAK_BYTES_PER_SECOND
                    * ((1 - hotFraction) / Topology.MAX_SHARD_COUNT + (group.id == 0 ? hotFraction : 0));
        }
    }

    /** Runs one round of planning per second, and returns the steps. */
    List<Step> runForSeconds(int seconds) {
        return runForSeconds(seconds, 1);
    }

    List<Step> runForSeconds(int seconds, int secondsPerRound) {
        List<Step> allSteps = new ArrayList<>();
        for (int second = 0; second < seconds; second++) {
            nowNanos += TimeUnit.SECONDS.toNanos(1);
            groups.forEach(group -> group.appliedBytes +=
                    (long) (group.bytesPerSecond * random.nextDouble(1 - LOAD_NOISE, 1 + LOAD_NOISE)));
            if (second % secondsPerRound == 0) {
                List<Step> steps = PlacementService.planSteps(surveySite());
                steps.forEach(this::performStep);
                allSteps.addAll(steps);
            }
        }
        return allSteps;
    }

    SiteView surveySite() {
        Map<Integer, NodeReport> reports = new TreeMap<>();
        List<Integer> groupIds = groups.stream().map(group -> group.id).toList();
        topology.getNodeIds().stream().filter(this::isRunning).forEach(nodeId -> {
            List<LedGroup> ledGroups = Stream.concat(groups.stream(), duplicateGroups.stream())
                    .filter(group -> group.leaderId == nodeId)
                    .map(this::describeGroup)
                    .toList();
            reports.put(
                    nodeId,
                    new NodeReport(
                            !fullDiskNodeIds.contains(nodeId),
                            fullDiskNodeIds.contains(nodeId),
                            false,
                            true,
                            catchingUpNodeIds.contains(nodeId),
                            saturatedNodeIds.contains(nodeId),
                            expiredCertificateNodeIds.contains(nodeId),
                            2,
                            spareBytesByNodeId.getOrDefault(nodeId, Long.MAX_VALUE),
                            groupIds,
                            incompleteNodeIds.contains(nodeId) ? List.of(Topology.CONTROL_GROUP) : groupIds,
                            ledGroups));
        });
        return monitor.recordSurvey(reports, topology, data, nowNanos);
    }

    List<NodePlacement> getPlacements() {
        SiteView site = surveySite();
        return topology.getNodeIds().stream()
                .map(nodeId -> NodePlacement.of(site, nodeId))
                .toList();
    }

    private LedGroup describeGroup(Group group) {
        List<Integer> upToDateNodeIds = Stream.concat(group.voters.stream(), group.learners.stream())
                .filter(this::isRunning)
                .toList();
        List<Integer> successorIds = group.voters.stream()
                .filter(nodeId -> !warmingNodeIds.contains(nodeId))
                .toList();
        return new LedGroup(
                group.id,
                1,
                group.voters,
                group.learners,
                upToDateNodeIds,
                successorIds,
                group.appliedBytes,
                HISTORY_BYTES);
    }

    private void performStep(Step step) {
        Group group = groups.get(step.group());
        List<Integer> subject = List.of(step.subjectId());
        assertThat(step.executorId()).isEqualTo(group.leaderId);
        int minVoterCount = Math.min(group.voters.size(), topology.getReplicaCount());
        group.learners.removeAll(subject);
        switch (step.action()) {
            case TRANSFER_LEADERSHIP ->
                group.leaderId = warmingNodeIds.contains(step.subjectId()) ? group.leaderId : step.subjectId();
            case ADD_LEARNER -> group.learners.addAll(subject);
            case PROMOTE_LEARNER -> group.voters.addAll(subject);
            case REMOVE_MEMBER -> group.voters.removeAll(subject);
            default -> throw new AssertionError("unexpected " + step);
        }
        assertThat(group.voters).contains(group.leaderId).hasSizeGreaterThanOrEqualTo(minVoterCount);
    }

    private boolean isRunning(int nodeId) {
        return !stoppedNodeIds.contains(nodeId);
    }

    private static List<Integer> listNodeIds(int nodeCount) {
        return IntStream.rangeClosed(1, nodeCount).boxed().toList();
    }
}
