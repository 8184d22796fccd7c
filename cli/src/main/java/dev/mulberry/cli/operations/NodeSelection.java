package dev.mulberry.cli.operations;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that run on a node's own host. */
final class NodeSelection {
    @Option(names = "--config", paramLabel = "FILE", description = "The cluster file. Default: ${DEFAULT-VALUE}.")
    private Path clusterFile = Path.of("/etc/mulberry", ClusterConfiguration.FILE_NAME);

    // Not marked as required, because picocli would then demand it before each subcommand of "node" as well.
    @Option(names = "--name", paramLabel = "NODE", description = "The node, such as a1. Required.")
    private @Nullable String nodeName;

    ClusterConfiguration readCluster() {
        return ClusterConfiguration.read(clusterFile);
    }

    NodeConfiguration getNode(ClusterConfiguration cluster) {
        if (nodeName == null) {
            throw new IllegalArgumentException("--name is required, for example --name a1");
        }
        return cluster.getNode(nodeName);
    }
}
