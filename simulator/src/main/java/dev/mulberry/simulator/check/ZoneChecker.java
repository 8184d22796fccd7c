package dev.mulberry.simulator.check;

import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.raft.RaftStatus;
import dev.mulberry.simulator.runtime.SimulatedNode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Checks that the groups of a healed site keep a majority without any one zone. */
public final class ZoneChecker {
    private ZoneChecker() {}

    /**
     * The site must have three zones. While a node is out of service, its zone may be unavailable, and nothing is
     * required.
     */
    public static Optional<String> findDependentGroup(
            List<SimulatedNode> siteNodes, Map<Integer, String> zonesByNodeId) {
        for (SimulatedNode node : siteNodes) {
            if (!node.getNode()
                    .getContext()
                    .getSiteState()
                    .getOutOfServiceNodeIds()
                    .isEmpty()) {
                return Optional.empty();
            }
            for (ReplicaStatus status : node.getNode().getReplicaStatuses().getStatuses()) {
                List<String> zones = status.raft().configuration().voters().stream()
                        .map(voterId -> zonesByNodeId.getOrDefault(voterId, ""))
                        .toList();
                if (status.raft().role() == RaftStatus.RoleName.LEADER
                        && zones.stream().anyMatch(zone -> 2 * Collections.frequency(zones, zone) >= zones.size())) {
                    return Optional.of(
                            "group " + status.group() + " of " + node.getName() + " has its voters in " + zones);
                }
            }
        }
        return Optional.empty();
    }
}
