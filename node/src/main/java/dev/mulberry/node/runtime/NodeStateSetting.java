package dev.mulberry.node.runtime;

/** The setting in the reference data that says whether a node is drained or removed. */
public final class NodeStateSetting {
    /** Precedes the node's name in the setting's key. */
    public static final String KEY_PREFIX = "node.";

    private NodeStateSetting() {}

    public static String formatKey(int nodeId) {
        return KEY_PREFIX + NodeId.formatName(nodeId);
    }

    /**
     * Returns whether an operator has removed {@code nodeId}, by a command or from the cluster file of {@code context}.
     */
    public static boolean isRemoved(NodeContext context, int nodeId) {
        return "removed".equals(context.getReferenceData().getSettings().get(formatKey(nodeId)))
                || !context.getTopology().getNodeIds().contains(nodeId);
    }
}
