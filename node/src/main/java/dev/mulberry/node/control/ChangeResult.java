package dev.mulberry.node.control;

import java.util.List;

/**
 * The result of a command that edits reference data.
 *
 * @param pendingNodes the nodes that have not reported the change as applied; each applies it once it is reachable
 */
public record ChangeResult(String summary, List<String> pendingNodes) {}
