package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.HostListener;
import dev.mulberry.simulator.runtime.ReplacedHost;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * No group leads from a majority of unverified disks. A replica must recover before it leads, so the rule is that it
 * recovers only if its node was attested, if it has a witness, or if most voters had a verified disk at some time since
 * its process started. The checker derives which disks are verified from the faults, not from the nodes' records.
 */
public final class VerifiedMajorityChecker implements HostListener {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
    private static final String ATTESTATION_COUNTER = "placement_steps_attest_disk";
    private static final String WITNESS_COUNTER = "witnessed_recoveries";

    private record Replica(int nodeId, int group) {}

    private final Cluster cluster;

    /** A replica without an entry has a verified disk. */
    private final Map<Replica, Long> unverifiedSinceNanos = new HashMap<>();

    /** The replicas whose disks were verified when their host was replaced, until its process ends. */
    private final Map<ReplacedHost, List<Replica>> verifiedReplicasByHost = new LinkedHashMap<>();

    /** The last time at which the process of a replaced host may have answered for a replica from a verified disk. */
    private final Map<Replica, Long> replacedAnswerNanos = new HashMap<>();

    private final Map<Integer, Long> startNanosByNodeId = new HashMap<>();
    private final Map<Integer, Integer> usedWitnessCountsByNodeId = new HashMap<>();
    private final Map<Replica, List<Integer>> voterIdsAtStart = new HashMap<>();

    /** The replicas of running processes that have not been seen recovered. */
    private final List<Replica> pendingReplicas = new ArrayList<>();

    public VerifiedMajorityChecker(Cluster cluster) {
        this.cluster = cluster;
        scheduleCheck();
    }

    @Override
    public void onBootstrap(SimulatedNode node) {
        listReplicas(node).forEach(unverifiedSinceNanos::remove);
    }

    @Override
    public void onContinuityLost(SimulatedNode node) {
        listReplicas(node).forEach(replica -> unverifiedSinceNanos.putIfAbsent(replica, getNowNanos()));
    }

    @Override
    public void onHostReplaced(SimulatedNode node, ReplacedHost host) {
        verifiedReplicasByHost.put(
                host,
                listReplicas(node).stream()
                        .filter(replica -> !unverifiedSinceNanos.containsKey(replica))
                        .toList());
    }

    @Override
    public void onProcessStarted(SimulatedNode node) {
        startNanosByNodeId.put(node.getId(), getNowNanos());
        usedWitnessCountsByNodeId.remove(node.getId());
        listReplicas(node).forEach(replica -> voterIdsAtStart.put(replica, getVoterIds(replica)));
        pendingReplicas.addAll(listReplicas(node));
    }

    @Override
    public void onProcessEnding(SimulatedNode node) {
        checkRecoveries();
        pendingReplicas.removeAll(listReplicas(node));
    }

    private void scheduleCheck() {
        cluster.getScheduler().schedule(CHECK_INTERVAL, () -> {
            checkRecoveries();
            scheduleCheck();
        });
    }

    private void checkRecoveries() {
        verifiedReplicasByHost.forEach((host, replicas) -> {
            if (host.hasResumed()) {
                replicas.forEach(replica -> replacedAnswerNanos.put(replica, getNowNanos()));
            }
        });
        verifiedReplicasByHost.keySet().removeIf(host -> !host.isRunning());
        List<Replica> recoveredReplicas = new ArrayList<>();
        for (Replica replica : pendingReplicas) {
            SimulatedNode node = cluster.getNode(replica.nodeId());
            if (getCount(replica, ATTESTATION_COUNTER) > 0) {
                unverifiedSinceNanos.remove(replica);
            }
            if (node.getRaftGroup(replica.group()).isRecovered()) {
                recoveredReplicas.add(replica);
            }
        }
        pendingReplicas.removeAll(recoveredReplicas);
        // One recovery can be the evidence for another.
        while (!recoveredReplicas.isEmpty()) {
            List<Replica> justifiedReplicas =
                    recoveredReplicas.stream().filter(this::hasVerifiedMajority).toList();
            if (justifiedReplicas.isEmpty()) {
                // The replica that started first is the one that had to do without the others.
                justifiedReplicas = recoveredReplicas.stream()
                        .filter(this::hasUnusedWitness)
                        .limit(1)
                        .toList();
                justifiedReplicas.forEach(
                        replica -> usedWitnessCountsByNodeId.merge(replica.nodeId(), 1, Integer::sum));
            }
            Replica first = recoveredReplicas.getFirst();
            require(
                    !justifiedReplicas.isEmpty(),
                    "group %s recovered on %s from a majority of unverified disks",
                    first.group(),
                    cluster.getNode(first.nodeId()));
            justifiedReplicas.forEach(unverifiedSinceNanos::remove);
            recoveredReplicas.removeAll(justifiedReplicas);
        }
    }

    private boolean hasVerifiedMajority(Replica replica) {
        List<Integer> voterIds = getVoterIds(replica);
        // A voter that joined after the replica's start may have come after its survey, which then needed one disk
        // less.
        int requiredCount = voterIds.equals(voterIdsAtStart.get(replica))
                ? voterIds.size() / 2 + 1
                : Math.ceilDiv(voterIds.size(), 2);
        return getCount(replica, ATTESTATION_COUNTER) > 0
                || listVerifiedVoterIds(replica).size() >= requiredCount;
    }

    /** A node counts the witnesses of all its groups together, so each count justifies one recovery. */
    private boolean hasUnusedWitness(Replica replica) {
        return getCount(replica, WITNESS_COUNTER) > usedWitnessCountsByNodeId.getOrDefault(replica.nodeId(), 0)
                && listVerifiedVoterIds(replica).stream().anyMatch(voterId -> voterId != replica.nodeId());
    }

    private List<Integer> listVerifiedVoterIds(Replica replica) {
        long startNanos = startNanosByNodeId.getOrDefault(replica.nodeId(), 0L);
        return getVoterIds(replica).stream()
                .filter(voterId -> wasVerifiedAfter(new Replica(voterId, replica.group()), startNanos))
                .toList();
    }

    private boolean wasVerifiedAfter(Replica replica, long startNanos) {
        return unverifiedSinceNanos.getOrDefault(replica, Long.MAX_VALUE) > startNanos
                || replacedAnswerNanos.getOrDefault(replica, Long.MIN_VALUE) > startNanos;
    }

    private List<Integer> getVoterIds(Replica replica) {
        return cluster.getNode(replica.nodeId())
                .getRaftGroup(replica.group())
                .getConfiguration()
                .voters();
    }

    private long getCount(Replica replica, String counterName) {
        SimulatedNode node = cluster.getNode(replica.nodeId());
        return node.getNode().getContext().getCounters().getCounter(counterName).sum();
    }

    private static List<Replica> listReplicas(SimulatedNode node) {
        return Arrays.stream(node.getGroups())
                .mapToObj(group -> new Replica(node.getId(), group))
                .toList();
    }

    private long getNowNanos() {
        return cluster.getScheduler().getNowNanos();
    }
}
