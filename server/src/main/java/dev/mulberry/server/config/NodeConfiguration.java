package dev.mulberry.server.config;

import dev.mulberry.node.runtime.NodeId;
import java.nio.file.Path;

/** One node's table of the cluster file, with defaults applied. */
public record NodeConfiguration(
        int nodeId, NodeAddresses addresses, Path dataDirectory, NodeResources resources, CpuAssignment cpus) {
    public String getName() {
        return NodeId.formatName(nodeId);
    }

    public int getSite() {
        return NodeId.getSite(nodeId);
    }
}
