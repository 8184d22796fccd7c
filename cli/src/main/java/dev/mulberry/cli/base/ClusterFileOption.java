package dev.mulberry.cli.base;

import dev.mulberry.server.config.ClusterConfiguration;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names a cluster, for the commands that run on any host. */
public final class ClusterFileOption {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            defaultValue = "${env:MULBERRY_CONFIG:-.mulberry/cluster/cluster.toml}",
            description = "The cluster file, also from MULBERRY_CONFIG. Default: ${DEFAULT-VALUE}.")
    private Path clusterFile = Path.of("");

    public ClusterConfiguration readCluster() {
        return ClusterConfiguration.read(clusterFile);
    }
}
