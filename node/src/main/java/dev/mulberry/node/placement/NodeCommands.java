package dev.mulberry.node.placement;

import dev.mulberry.node.control.Arguments;
import dev.mulberry.node.control.ChangeResult;
import dev.mulberry.node.control.CommandException;
import dev.mulberry.node.control.ControlLoop;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.placement.NodeView.Liveness;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * The operator commands that change a {@link NodeState}. Each returns once the change is committed; the moves follow.
 */
final class NodeCommands {
    /** Throws a {@link CommandException} to refuse a change. {@code data} includes every earlier change. */
    private interface Precondition {
        void check(int nodeId, SiteView site, ReferenceData data);
    }

    /**
     * A group that has just changed its leader looks degraded in one survey, which is no reason to refuse. After an
     * undrain, balancing can cause that in several surveys in a row.
     */
    private static final int ATTEMPT_COUNT = 15;

    private final NodeContext node;
    private final ControlLoop control;
    private final Supplier<CompletableFuture<SiteView>> surveyor;

    NodeCommands(NodeContext node, ControlLoop control, Supplier<CompletableFuture<SiteView>> surveyor) {
        this.node = node;
        this.control = control;
        this.surveyor = surveyor;
    }

    void registerCommands() {
        registerChange("node.add", NodeState.ACTIVE, (nodeId, site, _) -> requireRunning(nodeId, site));
        registerChange("node.drain", NodeState.DRAINING, NodeCommands::requireSafeToStop);
        registerChange("node.undrain", NodeState.ACTIVE, (nodeId, _, data) -> requireNotRemoved(nodeId, data));
        registerChange("node.remove", NodeState.REMOVED, NodeCommands::requireSpareNodes);
        control.registerCommand("node.placement", Scope.SITE_LEADER, rows -> {
            int nodeId = parseNode(rows);
            return surveyor.get().thenApply(site -> NodePlacement.of(site, nodeId));
        });
    }

    static void requireSafeToStop(int nodeId, SiteView site, ReferenceData data) {
        requireNotRemoved(nodeId, data);
        String refusal = "cannot drain " + NodeId.formatName(nodeId) + ": ";
        if (site.leaderlessGroupCount() > 0) {
            throw new CommandException(refusal + site.leaderlessGroupCount() + " groups of its site have no leader");
        }
        IntPredicate isDraining = otherId -> NodeState.readState(data, otherId) == NodeState.DRAINING;
        long groupCount = site.countGroupsAtRisk(nodeId, isDraining);
        if (groupCount > 0) {
            List<String> causes = site.groups().stream()
                    .filter(group -> group.members().isVoter(nodeId))
                    .flatMap(group -> group.members().voters().stream()
                            .filter(voterId -> isDraining.test(voterId)
                                    || !group.upToDateNodeIds().contains(voterId)))
                    .filter(voterId -> voterId != nodeId)
                    .distinct()
                    .sorted()
                    .map(NodeId::formatName)
                    .toList();
            throw new CommandException(refusal + "stopping it would leave " + groupCount + " groups without a majority"
                    + (causes.isEmpty() ? "" : "; draining, down or catching up: " + String.join(", ", causes)));
        }
        IntPredicate isExpired =
                otherId -> otherId != nodeId && site.getNode(otherId).certificateExpired();
        if (site.countGroupsAtRisk(nodeId, isDraining.or(isExpired)) > 0) {
            List<String> names = site.nodes().stream()
                    .map(NodeView::nodeId)
                    .filter(isExpired::test)
                    .map(NodeId::formatName)
                    .toList();
            throw new CommandException(
                    refusal + "the certificate of " + String.join(" and ", names)
                            + " has expired, so a restarted node could not connect to a majority; renew it and restart its node first");
        }
        // Only active nodes admit clients. They can be others than the voters while replicas move.
        int minActiveCount = site.replicaCount() / 2 + 1;
        int activeCount = listOtherActiveNodes(nodeId, site, data).size();
        if (activeCount < minActiveCount) {
            throw new CommandException(
                    refusal + activeCount + " other nodes of its site are running and active, and its clients need "
                            + minActiveCount + "; undrain or add a node first");
        }
    }

    private static List<Integer> listOtherActiveNodes(int nodeId, SiteView site, ReferenceData data) {
        return site.nodes().stream()
                .filter(other -> other.nodeId() != nodeId && other.liveness() == Liveness.RUNNING)
                .filter(other -> NodeState.readState(data, other.nodeId()) == NodeState.ACTIVE)
                .map(NodeView::nodeId)
                .toList();
    }

    static void requireSpareNodes(int nodeId, SiteView site, ReferenceData data) {
        String refusal = "cannot remove " + NodeId.formatName(nodeId) + ": ";
        List<Integer> otherIds = listOtherActiveNodes(nodeId, site, data);
        if (otherIds.size() < site.replicaCount()) {
            throw new CommandException(refusal + otherIds.size()
                    + " other nodes of its site are running and active, and a group has " + site.replicaCount()
                    + " replicas; add a node first");
        }
        // The replicas of a node that is down protect against nothing, so they may go to any zone.
        if (!site.getNode(nodeId).isDown()
                && site.zones().canSurviveZoneLoss(site.listRemainingNodeIds(), site.replicaCount())
                && !site.zones().canSurviveZoneLoss(otherIds, site.replicaCount())) {
            throw new CommandException(
                    refusal + "on the other running and active nodes of its site, the loss of one zone would "
                            + "stop shards; add, start or undrain a node in another zone than theirs first");
        }
    }

    private static void requireRunning(int nodeId, SiteView site) {
        if (site.getNode(nodeId).liveness() != Liveness.RUNNING) {
            throw new CommandException(
                    "cannot add " + NodeId.formatName(nodeId) + ": it does not answer; start it first");
        }
    }

    private static void requireNotRemoved(int nodeId, ReferenceData data) {
        if (NodeState.readState(data, nodeId) == NodeState.REMOVED) {
            String name = NodeId.formatName(nodeId);
            throw new CommandException(name + " is removed; `mulberry node add " + name + "` brings it back");
        }
    }

    private void registerChange(String command, NodeState state, Precondition precondition) {
        control.registerAttributedCommand(
                command,
                Scope.SITE_LEADER,
                (operatorId, rows) -> changeState(operatorId, parseNode(rows), state, precondition, ATTEMPT_COUNT));
    }

    private CompletableFuture<ChangeResult> changeState(
            int operatorId, int nodeId, NodeState state, Precondition precondition, int attemptCount) {
        return surveyor.get()
                .thenCompose(site -> control.commitEdit(Scope.SITE_LEADER, operatorId, changes -> {
                    // A command is repeated if its own effect moves the control leader, and must then still succeed.
                    if (state == NodeState.ACTIVE || NodeState.readState(changes.getData(), nodeId) != state) {
                        precondition.check(nodeId, site, changes.getData());
                    }
                    state.writeState(changes, nodeId);
                    return NodeId.formatName(nodeId) + " is " + state.formatName();
                }))
                .exceptionallyCompose(failure -> attemptCount > 1 && failure.getCause() instanceof CommandException
                        ? changeState(operatorId, nodeId, state, precondition, attemptCount - 1)
                        : CompletableFuture.failedFuture(failure));
    }

    private int parseNode(List<Arguments> rows) {
        int nodeId = Arguments.requireOneRow(rows).getNodeId(0);
        if (!node.getTopology().getNodeIds(node.getSite()).contains(nodeId)) {
            throw new CommandException("the cluster file on " + NodeId.formatName(node.getNodeId()) + " does not list "
                    + NodeId.formatName(nodeId) + " in site " + NodeId.formatSiteName(node.getSite()));
        }
        return nodeId;
    }
}
