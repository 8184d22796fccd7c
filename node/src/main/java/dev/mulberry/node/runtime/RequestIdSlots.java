package dev.mulberry.node.runtime;

import dev.mulberry.protocol.Protocol;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives the logons of an account different residues for their request ids, without asking another node. The cluster's
 * nodes divide the residues, and each assigns its own in rotation. Thread-safe.
 */
final class RequestIdSlots {
    private final Map<Integer, Integer> logonCountsByAccountId = new ConcurrentHashMap<>();

    int assignSlot(int accountId, int nodeId, List<Integer> nodeIds) {
        int slotsPerNode = Math.max(1, Protocol.REQUEST_ID_SLOT_COUNT / nodeIds.size());
        int rotationIndex = Math.floorMod(logonCountsByAccountId.merge(accountId, 1, Integer::sum), slotsPerNode);
        return Math.floorMod(nodeIds.indexOf(nodeId) * slotsPerNode + rotationIndex, Protocol.REQUEST_ID_SLOT_COUNT);
    }
}
