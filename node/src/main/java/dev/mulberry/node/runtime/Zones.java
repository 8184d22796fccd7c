package dev.mulberry.node.runtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Says which nodes of a site can fail together. A node without a zone fails alone. */
public record Zones(Map<Integer, String> namesByNodeId) {
    public static final Zones NONE = new Zones(Map.of());

    public Zones {
        namesByNodeId = Map.copyOf(namesByNodeId);
    }

    public Optional<String> findZone(int nodeId) {
        return Optional.ofNullable(namesByNodeId.get(nodeId));
    }

    /** Counts the {@code nodeIds} other than {@code nodeId} that are in its zone. */
    public int countNeighbors(int nodeId, Collection<Integer> nodeIds) {
        String zone = namesByNodeId.get(nodeId);
        if (zone == null) {
            return 0;
        }
        int neighborCount = 0;
        for (Integer otherId : nodeIds) {
            neighborCount += otherId != nodeId && zone.equals(namesByNodeId.get(otherId)) ? 1 : 0;
        }
        return neighborCount;
    }

    /** Returns a zone whose loss leaves {@code voterIds} without a majority. */
    public Optional<String> findCriticalZone(List<Integer> voterIds) {
        return voterIds.stream()
                .filter(voterId -> 2 * (countNeighbors(voterId, voterIds) + 1) >= voterIds.size())
                .flatMap(voterId -> findZone(voterId).stream())
                .findFirst();
    }

    /** Returns whether {@code nodeIds} include {@code voterCount} nodes that keep a majority without any one zone. */
    public boolean canSurviveZoneLoss(List<Integer> nodeIds, int voterCount) {
        return nodeIds.size() >= voterCount
                && findCriticalZone(chooseNodes(nodeIds, voterCount)).isEmpty();
    }

    /**
     * Returns the earliest {@code nodeCount} of {@code nodeIds} that are spread over the zones as evenly as possible.
     */
    List<Integer> chooseNodes(List<Integer> nodeIds, int nodeCount) {
        return interleaveZones(nodeIds).subList(0, nodeCount);
    }

    /** Orders {@code nodeIds} with the first node of each zone first, then the second of each, and so on. */
    List<Integer> interleaveZones(List<Integer> nodeIds) {
        List<Integer> orderedIds = new ArrayList<>(nodeIds);
        orderedIds.sort(
                Comparator.comparingInt(nodeId -> countNeighbors(nodeId, nodeIds.subList(0, nodeIds.indexOf(nodeId)))));
        return orderedIds;
    }
}
