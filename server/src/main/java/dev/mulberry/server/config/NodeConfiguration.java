package dev.mulberry.server.config;

import dev.mulberry.node.runtime.NodeId;
import java.nio.file.Path;
import java.util.Optional;

/**
 * One node's table of the cluster file, with defaults applied.
 *
 * @param zone the name that the node shares with those of its site that can fail together with it
 * @param runtimeDirectory empty if the host chooses it
 */
public record NodeConfiguration(
        int nodeId,
        Optional<String> zone,
        NodeAddresses addresses,
        Path dataDirectory,
        Optional<Path> runtimeDirectory,
        NodeResources resources,
        CpuAssignment cpus) {
    public String getName() {
        return NodeId.formatName(nodeId);
    }

    public int getSite() {
        return NodeId.getSite(nodeId);
    }
}
