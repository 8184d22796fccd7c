package dev.mulberry.node.placement;

import dev.mulberry.node.placement.LoadTable.Move;
import dev.mulberry.node.placement.NodeView.Liveness;
import dev.mulberry.node.placement.codec.Action;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Plans one round of replica moves. A move adds a learner, promotes it once it holds the log and the history, and only
 * then removes a voter, so a group never has fewer copies than before. A group with too few voters keeps them all.
 */
final class ReplicaPlanner {
    /** Limits the disk and network bandwidth that copying takes from orders. */
    private static final int MAX_MOVE_COUNT = 4;

    private static final double TOLERANCE = 0.2;

    private final SiteView site;
    private final LoadTable loads;
    private final List<GroupView> unmovedGroups = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();

    private ReplicaPlanner(SiteView site) {
        this.site = site;
        loads = new LoadTable(site);
        for (GroupView group : site.groups()) {
            group.members().getMembers().forEach(nodeId -> loads.addGroup(group, nodeId));
        }
    }

    static List<Step> planSteps(SiteView surveyedSite) {
        SiteView site = surveyedSite.withLongTermLoads();
        ReplicaPlanner planner = new ReplicaPlanner(site);
        for (GroupView group : site.groups()) {
            if (!site.isMoving(group)) {
                planner.unmovedGroups.add(group);
            } else if (group.members().learners().isEmpty()) {
                planner.finishMove(group);
            } else {
                planner.continueMove(group, group.members().learners().getFirst());
            }
        }
        planner.startMoves();
        return planner.steps;
    }

    private void startMoves() {
        while (site.groups().size() - unmovedGroups.size() < MAX_MOVE_COUNT) {
            List<Move> candidates = unmovedGroups.stream()
                    .flatMap(group -> findBestMove(group).stream())
                    .toList();
            Optional<Move> picked =
                    candidates.stream().filter(this::isRepair).findFirst().or(() -> pickBalancingMove(candidates));
            if (picked.isEmpty()) {
                return;
            }
            Move move = picked.get();
            loads.recordMove(move);
            unmovedGroups.remove(move.group());
            steps.add(move.group().createStep(Action.ADD_LEARNER, move.targetId()));
        }
    }

    /** Balancing is optional, so it waits until all loads are known and leaves degraded groups alone. */
    private Optional<Move> pickBalancingMove(List<Move> candidates) {
        return site.leaderlessGroupCount() > 0
                ? Optional.empty()
                : loads.pickMove(candidates.stream().filter(move -> isHealthy(move.group())), TOLERANCE);
    }

    private boolean isHealthy(GroupView group) {
        return group.members().voters().stream()
                .allMatch(voterId -> group.upToDateNodeIds().contains(voterId)
                        && site.getNode(voterId).acceptsWork());
    }

    private boolean isRepair(Move move) {
        return site.getNode(move.sourceId()).needsEvacuation() || site.lacksVoters(move.group());
    }

    /** A node that cannot lead is the target only of a repair that has no other. */
    private Optional<Move> findBestMove(GroupView group) {
        return findBestMove(group, NodeView::acceptsWork)
                .or(() -> findBestMove(group, NodeView::acceptsRepair).filter(this::isRepair));
    }

    private Optional<Move> findBestMove(GroupView group, Predicate<NodeView> targetFilter) {
        return site.nodes().stream()
                .filter(node -> targetFilter.test(node) && !group.members().isMember(node.nodeId()))
                .map(NodeView::nodeId)
                .min(Comparator.comparingDouble(loads::getLoad))
                .map(targetId -> new Move(group, pickDepartingVoter(group), targetId));
    }

    private void continueMove(GroupView group, int learnerId) {
        NodeView learner = site.getNode(learnerId);
        if (learner.needsEvacuation() || learner.liveness() == Liveness.DOWN || learner.state() == NodeState.DRAINING) {
            loads.removeGroup(group, learnerId);
            steps.add(group.createStep(Action.REMOVE_MEMBER, learnerId));
            return;
        }
        int departingId = pickDepartingVoter(group);
        loads.removeGroup(group, departingId);
        if (group.upToDateNodeIds().contains(learnerId)) {
            steps.add(group.createStep(Action.PROMOTE_LEARNER, learnerId));
            if (!site.lacksVoters(group)
                    && site.getNode(departingId).needsEvacuation()
                    && !group.upToDateNodeIds().contains(departingId)) {
                // While a group has a surplus voter that is down, a second failure stops it.
                steps.add(group.createStep(Action.REMOVE_MEMBER, departingId));
            }
        }
    }

    private void finishMove(GroupView group) {
        int departingId = pickDepartingVoter(group);
        loads.removeGroup(group, departingId);
        if (departingId != group.leaderId()) {
            steps.add(group.createStep(Action.REMOVE_MEMBER, departingId));
            return;
        }
        // The newest voter is listed last. Handing over to it moves the leadership along with the replica.
        group.getUpToDateVoters().reversed().stream()
                .filter(voterId ->
                        voterId != departingId && site.getNode(voterId).acceptsWork())
                .findFirst()
                .ifPresent(voterId -> steps.add(group.createStep(Action.TRANSFER_LEADERSHIP, voterId)));
    }

    /** Picks a voter that must leave, or else one that lags, or else the one on the busiest node. */
    private int pickDepartingVoter(GroupView group) {
        return group.members().voters().stream()
                .max(Comparator.comparing(
                                (Integer voterId) -> site.getNode(voterId).needsEvacuation())
                        .thenComparing(voterId -> !group.upToDateNodeIds().contains(voterId))
                        .thenComparingDouble(loads::getLoad)
                        .thenComparing(voterId -> voterId != group.leaderId()))
                .orElseThrow();
    }
}
