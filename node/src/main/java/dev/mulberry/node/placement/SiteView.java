package dev.mulberry.node.placement;

import dev.mulberry.node.placement.NodeView.Liveness;
import dev.mulberry.node.runtime.Topology;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * The result of one survey of a site.
 *
 * @param groups the groups that have a leader
 */
record SiteView(int replicaCount, List<NodeView> nodes, List<GroupView> groups, int leaderlessGroupCount) {
    SiteView withLongTermLoads() {
        return new SiteView(
                replicaCount,
                nodes,
                groups.stream().map(GroupView::withLongTermLoad).toList(),
                leaderlessGroupCount);
    }

    /** Returns a node. One that the cluster file no longer lists counts as removed. */
    NodeView getNode(int nodeId) {
        return nodes.stream()
                .filter(node -> node.nodeId() == nodeId)
                .findFirst()
                .orElseGet(() ->
                        new NodeView(nodeId, NodeState.REMOVED, Liveness.LOST, false, false, false, false, false, 1));
    }

    int getExpectedVoterCount(GroupView group) {
        return Topology.computeVoterCount(
                group.group(),
                replicaCount,
                nodes.stream().filter(node -> !node.needsEvacuation()).count());
    }

    /** Returns whether one of the group's replicas is being replaced, added or removed. */
    boolean isMoving(GroupView group) {
        return group.members().getMembers().size() > getExpectedVoterCount(group)
                || !group.members().learners().isEmpty();
    }

    boolean lacksVoters(GroupView group) {
        return group.members().voters().size() < getExpectedVoterCount(group);
    }

    /** Returns the site as it will be once each node that is neither down nor {@code excluded} has caught up and takes work. */
    SiteView withRecoveredNodes(Predicate<NodeView> excluded) {
        List<NodeView> recoveredNodes = nodes.stream()
                .map(node -> node.isDown() || excluded.test(node)
                        ? node
                        : new NodeView(
                                node.nodeId(),
                                node.state(),
                                Liveness.RUNNING,
                                true,
                                true,
                                node.servingClients(),
                                node.certificateExpired(),
                                false,
                                node.shardLoopCount()))
                .toList();
        List<GroupView> recoveredGroups = groups.stream()
                .map(group -> new GroupView(
                        group.group(),
                        group.leaderId(),
                        group.members(),
                        group.members().getMembers().stream()
                                .filter(nodeId -> !getNode(nodeId).isDown())
                                .toList(),
                        group.load(),
                        group.longTermLoad()))
                .toList();
        return new SiteView(replicaCount, recoveredNodes, recoveredGroups, leaderlessGroupCount);
    }

    /** Counts the groups of {@code nodeId} that would have no up-to-date majority if it and those nodes stopped. */
    long countGroupsAtRisk(int nodeId, IntPredicate mayAlsoStop) {
        return groups.stream()
                .filter(group -> group.members().isVoter(nodeId))
                .filter(group -> group.getUpToDateVoters().stream()
                                .filter(voterId -> voterId != nodeId && !mayAlsoStop.test(voterId))
                                .count()
                        < group.members().getMajorityCount())
                .count();
    }
}
