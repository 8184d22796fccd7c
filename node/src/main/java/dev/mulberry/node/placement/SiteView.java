package dev.mulberry.node.placement;

import dev.mulberry.node.placement.NodeView.Liveness;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.runtime.Zones;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * The result of one survey of a site.
 *
 * @param groups the groups that have a leader
 */
record SiteView(Topology topology, List<NodeView> nodes, List<GroupView> groups, int leaderlessGroupCount) {
    int replicaCount() {
        return topology.getReplicaCount();
    }

    Zones zones() {
        return topology.getZones();
    }

    /** Returns the nodes that are neither removed nor lost. */
    List<Integer> listRemainingNodeIds() {
        return nodes.stream()
                .filter(node -> !node.needsEvacuation())
                .map(NodeView::nodeId)
                .toList();
    }

    SiteView withLongTermLoads() {
        return new SiteView(
                topology,
                nodes,
                groups.stream().map(GroupView::withLongTermLoad).toList(),
                leaderlessGroupCount);
    }

    /** Returns a node. One that the cluster file no longer lists counts as removed. */
    NodeView getNode(int nodeId) {
        for (NodeView node : nodes) {
            if (node.nodeId() == nodeId) {
                return node;
            }
        }
        return new NodeView(nodeId, NodeState.REMOVED, Liveness.LOST, false, false, false, false, false, 1, 0);
    }

    int getExpectedVoterCount(GroupView group) {
        return group.isShard()
                ? replicaCount()
                : topology.computeVoterCount(group.group(), listVoterCandidateIds(group));
    }

    /**
     * Returns the nodes on which {@code group} could have its voters now. A group that counted on any other would stop
     * growing at an even number of voters, which is less available than the odd number below. One that has grown keeps
     * its silent members, like a shard.
     */
    private List<Integer> listVoterCandidateIds(GroupView group) {
        boolean hasGrown = group.members().voters().size() > replicaCount();
        return nodes.stream()
                .filter(node -> group.members().isMember(node.nodeId())
                        ? !node.needsEvacuation() && (hasGrown || !node.isDown())
                        : node.acceptsRepair())
                .map(NodeView::nodeId)
                .toList();
    }

    /** Returns whether one of the group's replicas is being replaced, added or removed. */
    boolean isMoving(GroupView group) {
        return group.members().getMembers().size() > getExpectedVoterCount(group)
                || !group.members().learners().isEmpty();
    }

    /** Returns the voters that could take over the leadership of {@code group}, the oldest first. */
    List<Integer> listSuccessorIds(GroupView group) {
        return group.getUpToDateVoters().stream()
                .filter(voterId -> voterId != group.leaderId()
                        && group.successorIds().contains(voterId)
                        && getNode(voterId).acceptsWork())
                .toList();
    }

    boolean lacksVoters(GroupView group) {
        return group.members().voters().size() < getExpectedVoterCount(group);
    }

    /**
     * Returns the site as it will be once each node that is neither down nor {@code excluded} has caught up and takes
     * work.
     */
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
                                node.shardLoopCount(),
                                node.diskNearlyFull() ? Long.MAX_VALUE : node.spareBytes()))
                .toList();
        List<GroupView> recoveredGroups = groups.stream()
                .map(group -> {
                    List<Integer> runningIds = group.members().getMembers().stream()
                            .filter(nodeId -> !getNode(nodeId).isDown())
                            .toList();
                    return new GroupView(
                            group.group(),
                            group.leaderId(),
                            group.members(),
                            runningIds,
                            runningIds,
                            group.followingNodeIds(),
                            runningIds,
                            group.historyBytes(),
                            group.load(),
                            group.longTermLoad());
                })
                .toList();
        return new SiteView(topology, recoveredNodes, recoveredGroups, leaderlessGroupCount);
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
