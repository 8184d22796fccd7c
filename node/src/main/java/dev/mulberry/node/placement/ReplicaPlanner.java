package dev.mulberry.node.placement;

import dev.mulberry.node.placement.LoadTable.Move;
import dev.mulberry.node.placement.NodeView.Liveness;
import dev.mulberry.node.placement.codec.Action;
import dev.mulberry.node.runtime.Zones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Plans one round of replica moves. A move adds a learner, promotes it once it holds the log and the history, and only
 * then removes a voter, so a group never has fewer copies than before. A group with too few voters keeps them all. Only
 * the successor of a voter that is down is promoted before it has the history, and only while a running voter has that.
 * Voters are spread over the zones first, and balanced by load only among equally good zones.
 */
final class ReplicaPlanner {
    /** Limits the disk and network bandwidth that copying takes from orders. */
    private static final int MAX_MOVE_COUNT = 4;

    private static final double TOLERANCE = 0.2;

    private final SiteView site;
    private final LoadTable loads;
    private final List<GroupView> unmovedGroups = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();

    /** By node, the size of the histories that it is copying. */
    private final Map<Integer, Long> incomingBytesByNodeId = new HashMap<>();

    private ReplicaPlanner(SiteView site) {
        this.site = site;
        loads = new LoadTable(site);
        for (GroupView group : site.groups()) {
            group.members().getMembers().forEach(nodeId -> loads.addGroup(group, nodeId));
            group.members().learners().forEach(nodeId -> reserveSpace(group, nodeId));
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
            reserveSpace(move.group(), move.targetId());
            unmovedGroups.remove(move.group());
            steps.add(move.group().createStep(Action.ADD_LEARNER, move.targetId()));
        }
    }

    private void reserveSpace(GroupView group, int nodeId) {
        incomingBytesByNodeId.merge(nodeId, group.historyBytes(), Long::sum);
    }

    /** Balancing is optional, so it waits until all loads are known and leaves degraded groups alone. */
    private Optional<Move> pickBalancingMove(List<Move> candidates) {
        if (site.leaderlessGroupCount() > 0) {
            return Optional.empty();
        }
        List<Move> healthyMoves =
                candidates.stream().filter(move -> isHealthy(move.group())).toList();
        return healthyMoves.stream()
                .filter(move -> computeNeighborIncrease(move) < 0)
                .findFirst()
                .or(() -> loads.pickMove(healthyMoves.stream(), TOLERANCE));
    }

    private boolean isHealthy(GroupView group) {
        return group.members().voters().stream()
                .allMatch(voterId -> group.completeNodeIds().contains(voterId)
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
                .filter(node -> node.hasSpaceFor(group, incomingBytesByNodeId.getOrDefault(node.nodeId(), 0L)))
                .map(node -> new Move(group, pickDepartingVoter(group, List.of(node.nodeId())), node.nodeId()))
                .filter(this::keepsZonesApart)
                .min(Comparator.comparing((Move move) -> !isRepair(move))
                        .thenComparingInt(this::computeNeighborIncrease)
                        .thenComparingDouble(move -> loads.getLoad(move.targetId()) - loads.getLoad(move.sourceId())));
    }

    /** A repair waits for a node of the best zone, unless the group is short of a running voter. */
    private boolean keepsZonesApart(Move move) {
        GroupView group = move.group();
        if (!isRepair(move)) {
            return computeNeighborIncrease(move) <= 0;
        }
        if (group.members().voters().size() < site.replicaCount()
                || site.getNode(move.sourceId()).isDown()) {
            return true;
        }
        List<Integer> stayingIds = listStayingVoters(group);
        int neighborCount = site.zones().countNeighbors(move.targetId(), stayingIds);
        return site.listRemainingNodeIds().stream()
                .filter(nodeId -> !stayingIds.contains(nodeId))
                .allMatch(nodeId -> site.zones().countNeighbors(nodeId, stayingIds) >= neighborCount);
    }

    /**
     * Returns how many more of the group's voters share the target's zone than shared the source's. A repair counts
     * only the former.
     */
    private int computeNeighborIncrease(Move move) {
        List<Integer> stayingIds = new ArrayList<>(listStayingVoters(move.group()));
        if (isRepair(move)) {
            return site.zones().countNeighbors(move.targetId(), stayingIds);
        }
        stayingIds.remove(Integer.valueOf(move.sourceId()));
        return site.zones().countNeighbors(move.targetId(), stayingIds)
                - site.zones().countNeighbors(move.sourceId(), stayingIds);
    }

    /** A growing group keeps a removed voter that still runs, until it has grown. */
    private List<Integer> listStayingVoters(GroupView group) {
        boolean isGrowing = site.lacksVoters(group);
        return group.members().voters().stream()
                .filter(voterId -> !site.getNode(voterId).needsEvacuation()
                        || (isGrowing && !site.getNode(voterId).isDown()))
                .toList();
    }

    private void continueMove(GroupView group, int learnerId) {
        NodeView learner = site.getNode(learnerId);
        boolean isComplete = group.completeNodeIds().contains(learnerId);
        boolean lacksSpace = learner.spareBytes() < 0 && group.isShard() && !isComplete;
        if (learner.needsEvacuation()
                || learner.liveness() == Liveness.DOWN
                || learner.state() == NodeState.DRAINING
                || lacksSpace) {
            loads.removeGroup(group, learnerId);
            steps.add(group.createStep(Action.REMOVE_MEMBER, learnerId));
            return;
        }
        int departingId = pickDepartingVoter(group, List.of(learnerId));
        loads.removeGroup(group, departingId);
        boolean isDepartingDown = site.getNode(departingId).needsEvacuation()
                && !group.followingNodeIds().contains(departingId);
        boolean mayFetchHistoryAsVoter = isDepartingDown
                && site.getNode(departingId).isDown()
                && !site.lacksVoters(group)
                && mayAbandonCopy(group, departingId)
                && group.followingNodeIds().contains(learnerId);
        if (!isComplete && !mayFetchHistoryAsVoter) {
            return;
        }
        // A surplus voter lets one more failure stop the group: that of any node if the departing voter is down, and
        // that of the zone if it shares the learner's. So the removal then follows the promotion at once.
        boolean isRemovalUrgent = !site.lacksVoters(group)
                && (isDepartingDown || site.zones().countNeighbors(learnerId, List.of(departingId)) > 0);
        if (isRemovalUrgent && departingId == group.leaderId() && transferLeadership(group)) {
            return;
        }
        steps.add(group.createStep(Action.PROMOTE_LEARNER, learnerId));
        if (isRemovalUrgent && departingId != group.leaderId()) {
            steps.add(group.createStep(Action.REMOVE_MEMBER, departingId));
        }
    }

    private void finishMove(GroupView group) {
        int departingId = pickDepartingVoter(group, List.of());
        loads.removeGroup(group, departingId);
        if (!keepsHistoryCopies(group, departingId)) {
            return;
        }
        if (departingId == group.leaderId()) {
            var _ = transferLeadership(group);
        } else {
            steps.add(group.createStep(Action.REMOVE_MEMBER, departingId));
        }
    }

    /**
     * A complete copy leaves only if all that run and stay are complete. Any other leaves only if one is, because it
     * may hold what they lack.
     */
    private boolean keepsHistoryCopies(GroupView group, int departingId) {
        List<Integer> completeIds = group.getCompleteVoters();
        return completeIds.contains(departingId)
                ? completeIds.containsAll(group.followingNodeIds()) && completeIds.size() > 1
                : mayAbandonCopy(group, departingId);
    }

    /**
     * While a site lacks history, no voter can show that it has all that a silent one has. That one then leaves only if
     * the operator has removed it.
     */
    private boolean mayAbandonCopy(GroupView group, int departingId) {
        NodeView departing = site.getNode(departingId);
        boolean isDeclaredLost = departing.isDown() && departing.state() == NodeState.REMOVED;
        return !(isDeclaredLost ? group.getUpToDateVoters() : group.getCompleteVoters()).isEmpty();
    }

    /** Returns false if no other voter can lead. */
    private boolean transferLeadership(GroupView group) {
        // The newest voter is listed last. Handing over to it moves the leadership along with the replica.
        Optional<Integer> successorId =
                site.listSuccessorIds(group).reversed().stream().findFirst();
        successorId.ifPresent(voterId -> steps.add(group.createStep(Action.TRANSFER_LEADERSHIP, voterId)));
        return successorId.isPresent();
    }

    /**
     * Picks a voter that must leave, or else one of the zone that has the most once {@code joiningIds} are voters, or
     * else one that lags, or else the one on the busiest node.
     */
    private int pickDepartingVoter(GroupView group, List<Integer> joiningIds) {
        List<Integer> futureIds = Stream.concat(listStayingVoters(group).stream(), joiningIds.stream())
                .toList();
        List<Integer> allIds = Stream.concat(group.members().voters().stream(), joiningIds.stream())
                .toList();
        return group.members().voters().stream()
                .max(Comparator.comparing((Integer voterId) -> !awaitsSuccessorInZone(voterId, futureIds))
                        .thenComparing(voterId -> site.getNode(voterId).needsEvacuation())
                        .thenComparingInt(voterId -> site.zones().countNeighbors(voterId, allIds))
                        .thenComparing(voterId -> !group.upToDateNodeIds().contains(voterId))
                        .thenComparingDouble(loads::getLoad)
                        .thenComparing(voterId -> voterId != group.leaderId()))
                .orElseThrow();
    }

    /**
     * A removed voter that still runs stays while {@code futureIds} need its zone, and another node there can take
     * over.
     */
    private boolean awaitsSuccessorInZone(int voterId, List<Integer> futureIds) {
        NodeView voter = site.getNode(voterId);
        Zones zones = site.zones();
        int neighborCount = zones.countNeighbors(voterId, futureIds);
        return voter.needsEvacuation()
                && !voter.isDown()
                && zones.findCriticalZone(futureIds).isPresent()
                && futureIds.stream().anyMatch(otherId -> zones.countNeighbors(otherId, futureIds) > neighborCount)
                && zones.countNeighbors(voterId, site.listRemainingNodeIds()) > neighborCount;
    }
}
