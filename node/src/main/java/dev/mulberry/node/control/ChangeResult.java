package dev.mulberry.node.control;

import dev.mulberry.node.runtime.NodeId;
import java.util.List;

/**
 * The result of a command that edits reference data.
 *
 * @param pendingNodes the nodes that have not reported the change as applied; each applies it once it is reachable
 * @param pendingSites the active sites at which a shard may still trade without the change
 */
public record ChangeResult(String summary, List<String> pendingNodes, List<String> pendingSites) {
    /** Creates a result that knows nothing of shards, so that the site of each pending node is pending. */
    public ChangeResult(String summary, List<String> pendingNodes) {
        this(summary, pendingNodes, listSites(pendingNodes));
    }

    private static List<String> listSites(List<String> nodeNames) {
        return nodeNames.stream()
                .map(name -> NodeId.formatSiteName(NodeId.getSite(NodeId.parseName(name))))
                .distinct()
                .toList();
    }
}
