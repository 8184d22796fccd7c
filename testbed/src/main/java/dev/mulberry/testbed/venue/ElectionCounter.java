package dev.mulberry.testbed.venue;

import dev.mulberry.node.control.ClusterStatus;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.NodeStatus;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.testbed.record.Verification.Elections;
import java.util.HashMap;
import java.util.Map;

/** Counts elections from the Raft terms that the nodes report. Each election, won or not, raises its group's term. */
public final class ElectionCounter {
    private record Group(int site, int group) {}

    private record Replica(String node, int group) {}

    private record Sample(Map<Group, Long> terms, Map<Replica, Long> plannedCounts) {}

    private final Operator operator;
    private final Sample initial;

    /** Starts counting now. */
    public ElectionCounter(Operator operator) {
        this.operator = operator;
        initial = readSample(0);
    }

    /** Returns the elections so far among the nodes that {@code site} reaches. */
    public Elections countElections(int site) {
        Sample latest = readSample(site);
        return new Elections(
                sumIncreases(initial.terms(), latest.terms()),
                sumIncreases(initial.plannedCounts(), latest.plannedCounts()));
    }

    private Sample readSample(int site) {
        ClusterStatus status = ControlJson.decodeValue(
                operator.getSession(site).runOperatorCommand("status").join(), ClusterStatus.class);
        Sample sample = new Sample(new HashMap<>(), new HashMap<>());
        for (NodeStatus node : status.nodes()) {
            int nodeSite = NodeId.getSite(NodeId.parseName(node.node()));
            for (NodeStatus.ReplicaRow replica : node.replicas()) {
                sample.terms().merge(new Group(nodeSite, replica.group()), replica.term(), Math::max);
                sample.plannedCounts().put(new Replica(node.node(), replica.group()), replica.plannedElectionCount());
            }
        }
        return sample;
    }

    private static <K> long sumIncreases(Map<K, Long> before, Map<K, Long> after) {
        return after.entrySet().stream()
                .mapToLong(entry -> Math.max(0, entry.getValue() - before.getOrDefault(entry.getKey(), 0L)))
                .sum();
    }
}
