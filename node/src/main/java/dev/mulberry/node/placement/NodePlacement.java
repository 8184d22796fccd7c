package dev.mulberry.node.placement;

/**
 * The result of the {@code node.placement} command, with which an operator follows a drain, an addition or a removal.
 *
 * @param running whether the node answered
 * @param leaderlessGroupCount the site's groups that the other counts cannot include
 * @param atRiskGroupCount the groups that would have no up-to-date majority if the node stopped now
 * @param settled whether the node takes work and the site has nothing left to move
 */
public record NodePlacement(
        NodeState state,
        boolean running,
        boolean servingClients,
        long replicaCount,
        long leaderCount,
        long leaderlessGroupCount,
        long atRiskGroupCount,
        boolean settled) {

    static NodePlacement of(SiteView site, int nodeId) {
        NodeView node = site.getNode(nodeId);
        boolean groupsSettled = site.groups().stream()
                .allMatch(group -> !site.isMoving(group)
                        && (!group.members().isMember(nodeId)
                                || group.upToDateNodeIds().contains(nodeId)));
        long replicaCount = site.groups().stream()
                .filter(group -> group.members().isMember(nodeId))
                .count();
        // A full disk may be freed only later in a rolling restart, so only a new node awaits the moves that it blocks.
        SiteView recoveredSite = site.withRecoveredNodes(other -> other.diskNearlyFull() && replicaCount > 0);
        return new NodePlacement(
                node.state(),
                node.liveness() == NodeView.Liveness.RUNNING,
                node.servingClients(),
                replicaCount,
                site.groups().stream()
                        .filter(group -> group.leaderId() == nodeId)
                        .count(),
                site.leaderlessGroupCount(),
                site.countGroupsAtRisk(nodeId, _ -> false),
                node.acceptsWork()
                        && site.leaderlessGroupCount() == 0
                        && groupsSettled
                        && ReplicaPlanner.planSteps(recoveredSite).isEmpty()
                        && PlacementService.planSteps(site).isEmpty());
    }

    /** Returns whether the node could stop now without an election, a client failover or the loss of a majority. */
    public boolean canStop() {
        return !servingClients && leaderCount == 0 && leaderlessGroupCount == 0 && atRiskGroupCount == 0;
    }
}
