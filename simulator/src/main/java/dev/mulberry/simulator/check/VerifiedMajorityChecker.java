package dev.mulberry.simulator.check;

import static dev.mulberry.simulator.runtime.Violation.require;

import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.HostListener;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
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

    private final Map<Integer, Long> startNanosByNodeId = new HashMap<>();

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
        long sinceNanos = getNowNanos() + (node.hasRunningReplacedHost() ? CHECK_INTERVAL.toNanos() : 0);
        listReplicas(node).forEach(replica -> unverifiedSinceNanos.putIfAbsent(replica, sinceNanos));
    }

    @Override
    public void onProcessStarted(SimulatedNode node) {
        startNanosByNodeId.put(node.getId(), getNowNanos());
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
        // The process of a replaced host still answers for its node, at least until the next check.
        cluster.getNodes().stream()
                .filter(SimulatedNode::hasRunningReplacedHost)
                .flatMap(node -> listReplicas(node).stream())
                .forEach(replica -> unverifiedSinceNanos.replace(replica, getNowNanos() + CHECK_INTERVAL.toNanos()));
        List<Replica> recoveredReplicas = new ArrayList<>();
        for (Replica replica : pendingReplicas) {
            SimulatedNode node = cluster.getNode(replica.nodeId());
            if (hasCount(node, ATTESTATION_COUNTER)) {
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
                    recoveredReplicas.stream().filter(this::hasEvidence).toList();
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

    private boolean hasEvidence(Replica replica) {
        SimulatedNode node = cluster.getNode(replica.nodeId());
        long startNanos = startNanosByNodeId.getOrDefault(replica.nodeId(), 0L);
        List<Integer> voterIds =
                node.getRaftGroup(replica.group()).getConfiguration().voters();
        long verifiedCount = voterIds.stream()
                .map(voterId -> new Replica(voterId, replica.group()))
                .filter(voter -> unverifiedSinceNanos.getOrDefault(voter, Long.MAX_VALUE) > startNanos)
                .count();
        // An even number of voters includes the surplus one of a replacement, which may have come after the survey.
        int requiredCount = hasCount(node, WITNESS_COUNTER) ? 1 : Math.ceilDiv(voterIds.size(), 2);
        return hasCount(node, ATTESTATION_COUNTER) || verifiedCount >= requiredCount;
    }

    private static boolean hasCount(SimulatedNode node, String counterName) {
        return node.getNode().getContext().getCounters().getCounter(counterName).sum() > 0;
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
