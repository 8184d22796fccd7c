package dev.mulberry.node.placement;

import dev.mulberry.node.placement.LoadEstimator.Interval;
import dev.mulberry.node.placement.NodeReport.LedGroup;
import dev.mulberry.node.placement.NodeView.Liveness;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.raft.Configuration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns successive surveys into {@link SiteView}s. It remembers only loads and how long nodes have been up or down. */
final class SiteMonitor {
    /** Lets a restarted node compile its code as a follower, and keeps work away from one that keeps failing. */
    private static final long STABLE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long DOWN_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long LOST_NANOS = TimeUnit.MINUTES.toNanos(15);

    private final int site;
    private final Map<Integer, Long> healthySinceNanos = new HashMap<>();
    private final Map<Integer, Long> linkedSinceNanos = new HashMap<>();
    private final Map<Integer, Long> silentSinceNanos = new HashMap<>();
    private final Map<Integer, LoadEstimator> estimatorsByGroup = new HashMap<>();
    private List<String> problems = List.of();

    SiteMonitor(int site) {
        this.site = site;
    }

    /** Returns what the last survey found wrong with the groups' members, and what an operator should do. */
    List<String> listProblems() {
        return problems;
    }

    /** Records a survey. {@code reports} holds the nodes that answered, by node id. */
    SiteView recordSurvey(Map<Integer, NodeReport> reports, Topology topology, ReferenceData data, long nowNanos) {
        List<NodeView> nodes = topology.getNodeIds(site).stream()
                .map(nodeId -> observeNode(nodeId, NodeState.readState(data, nodeId), reports.get(nodeId), nowNanos))
                .toList();
        Map<Integer, Map.Entry<Integer, LedGroup>> leadersByGroup = new TreeMap<>();
        reports.forEach((nodeId, report) -> {
            for (LedGroup group : report.ledGroups()) {
                leadersByGroup.merge(
                        group.group(),
                        Map.entry(nodeId, group),
                        (first, second) ->
                                first.getValue().term() > second.getValue().term() ? first : second);
            }
        });
        boolean isCatchingUp = reports.values().stream().anyMatch(NodeReport::catchingUp);
        if (!isCatchingUp && reports.values().stream().anyMatch(NodeReport::saturated)) {
            // Waiting would now delay orders more than copying replicas does.
            estimatorsByGroup.values().forEach(LoadEstimator::raiseLongTermLoadToCurrent);
        }
        List<GroupView> groups = leadersByGroup.values().stream()
                .map(leader -> observeGroup(leader.getKey(), leader.getValue(), reports, isCatchingUp, nowNanos))
                .toList();
        SiteView view = new SiteView(topology, nodes, groups, topology.getShardCount() + 1 - groups.size());
        problems = MembershipDiagnosis.listProblems(view, reports);
        return view;
    }

    private NodeView observeNode(int nodeId, NodeState state, @Nullable NodeReport report, long nowNanos) {
        long healthyNanos = measureDuration(healthySinceNanos, nodeId, report != null && report.healthy(), nowNanos);
        long linkedNanos =
                measureDuration(linkedSinceNanos, nodeId, report != null && !report.missingSiteLinks(), nowNanos);
        long silentNanos = measureDuration(silentSinceNanos, nodeId, report == null, nowNanos);
        if (report != null) {
            return new NodeView(
                    nodeId,
                    state,
                    Liveness.RUNNING,
                    Math.min(healthyNanos, linkedNanos) >= STABLE_NANOS,
                    healthyNanos >= STABLE_NANOS,
                    report.servingClients(),
                    report.certificateExpired(),
                    report.diskNearlyFull(),
                    report.shardLoopCount(),
                    report.spareBytes());
        }
        Liveness liveness = silentNanos >= DOWN_NANOS ? Liveness.DOWN : Liveness.SUSPECTED;
        return new NodeView(
                nodeId,
                state,
                silentNanos >= LOST_NANOS ? Liveness.LOST : liveness,
                false,
                false,
                false,
                false,
                false,
                1,
                0);
    }

    private GroupView observeGroup(
            int leaderId, LedGroup group, Map<Integer, NodeReport> reports, boolean isCatchingUp, long nowNanos) {
        LoadEstimator estimator = estimatorsByGroup.computeIfAbsent(group.group(), _ -> new LoadEstimator());
        Interval backlog = Objects.requireNonNull(reports.get(leaderId)).saturated()
                ? Interval.SATURATED_BACKLOG
                : Interval.BACKLOG;
        double load = estimator.estimateLoad(
                leaderId, group.appliedBytes(), nowNanos, isCatchingUp ? backlog : Interval.NORMAL);
        return new GroupView(
                group.group(),
                leaderId,
                new Configuration(group.voters(), group.learners()),
                selectMembers(group, reports, NodeReport::caughtUpGroups),
                selectMembers(group, reports, NodeReport::completeGroups),
                group.upToDateNodeIds(),
                group.successorIds(),
                group.historyBytes(),
                load,
                estimator.getLongTermLoad());
    }

    /** Returns the members that keep up with the leader, and whose own report lists the group. */
    private static List<Integer> selectMembers(
            LedGroup group, Map<Integer, NodeReport> reports, Function<NodeReport, List<Integer>> groupsOfReport) {
        return group.upToDateNodeIds().stream()
                .filter(nodeId -> {
                    NodeReport report = reports.get(nodeId);
                    return report != null && groupsOfReport.apply(report).contains(group.group());
                })
                .toList();
    }

    /** Returns for how long {@code condition} has held for a node without interruption. */
    private static long measureDuration(Map<Integer, Long> sinceNanos, int nodeId, boolean condition, long nowNanos) {
        if (!condition) {
            sinceNanos.remove(nodeId);
            return 0;
        }
        return nowNanos - sinceNanos.computeIfAbsent(nodeId, _ -> nowNanos);
    }
}
