package dev.mulberry.node.placement;

import dev.mulberry.node.placement.NodeReport.LedGroup;
import dev.mulberry.node.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds groups that serve orders, but whose members do not give the promised durability. */
final class MembershipDiagnosis {
    private MembershipDiagnosis() {}

    static List<String> listProblems(SiteView site, Map<Integer, NodeReport> reportsByNodeId) {
        List<String> problems = new ArrayList<>();
        long smallGroupCount = site.groups().stream()
                .filter(group -> group.members().voters().size() < site.replicaCount())
                .count();
        if (smallGroupCount > 0) {
            problems.add(smallGroupCount + " groups of its site have fewer voters than replica_count "
                    + site.replicaCount() + ". They grow once that many nodes are in service.");
        }
        long blockedGroupCount = site.groups().stream()
                .filter(group -> lacksSpaceToMove(site, group))
                .count();
        if (blockedGroupCount > 0) {
            problems.add(
                    blockedGroupCount
                            + " shards of its site need a new replica, but no other node has the disk space for their history. Add space or a node.");
        }
        problems.addAll(listZoneProblems(site));
        Map<Integer, GroupView> groupsById =
                site.groups().stream().collect(Collectors.toMap(GroupView::group, group -> group));
        reportsByNodeId.forEach((nodeId, report) -> {
            for (LedGroup led : report.ledGroups()) {
                GroupView other = Objects.requireNonNull(groupsById.get(led.group()));
                // A deposed leader of the same group counts its successor as a member.
                if (!other.members().isMember(nodeId)
                        && !led.voters().contains(other.leaderId())
                        && !led.learners().contains(other.leaderId())) {
                    problems.add(
                            "shard " + led.group() + " of its site has two independent groups, "
                                    + formatNames(other.members().voters())
                                    + " and " + formatNames(led.voters())
                                    + ". Stop all nodes that were removed from the site or bootstrapped after its creation, and start them on empty data directories.");
                }
            }
        });
        return problems;
    }

    private static boolean lacksSpaceToMove(SiteView site, GroupView group) {
        List<NodeView> targets = site.nodes().stream()
                .filter(node -> node.state() == NodeState.ACTIVE
                        && node.liveness() == NodeView.Liveness.RUNNING
                        && !group.members().isMember(node.nodeId()))
                .toList();
        boolean needsReplica = site.lacksVoters(group)
                || group.members().voters().stream().map(site::getNode).anyMatch(NodeView::needsEvacuation);
        return needsReplica
                && !site.isMoving(group)
                && !targets.isEmpty()
                && targets.stream().noneMatch(node -> node.hasSpaceFor(group, 0));
    }

    /** A site with fewer than three zones always depends on one, which is then no news. */
    private static List<String> listZoneProblems(SiteView site) {
        List<Integer> nodeIds = site.nodes().stream().map(NodeView::nodeId).toList();
        if (!site.zones().canSurviveZoneLoss(nodeIds, site.replicaCount())) {
            return List.of();
        }
        Map<String, Long> groupCountsByZone = site.groups().stream()
                .filter(group -> !site.isMoving(group) && !site.lacksVoters(group))
                .flatMap(group -> site.zones().findCriticalZone(group.members().voters()).stream())
                .collect(Collectors.groupingBy(zone -> zone, TreeMap::new, Collectors.counting()));
        return groupCountsByZone.entrySet().stream()
                .map(entry -> entry.getValue() + " groups of its site would stop if zone " + entry.getKey()
                        + " failed. Their replicas move once the other zones have running nodes in service.")
                .toList();
    }

    private static List<String> formatNames(List<Integer> nodeIds) {
        return nodeIds.stream().sorted().map(NodeId::formatName).toList();
    }
}
