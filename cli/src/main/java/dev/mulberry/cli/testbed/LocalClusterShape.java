package dev.mulberry.cli.testbed;

import dev.mulberry.testbed.cluster.LocalClusterOptions;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options of every command that starts a cluster on this machine. */
final class LocalClusterShape {
    @Option(names = "--sites", paramLabel = "1|3", description = "Default: ${DEFAULT-VALUE}.")
    private int siteCount = 3;

    @Option(
            names = "--nodes-per-site",
            paramLabel = "N",
            description = "With fewer than 3, each shard has one replica per site. Default: ${DEFAULT-VALUE}.")
    private int nodesPerSite = 3;

    @Option(names = "--shards", paramLabel = "N", description = "1 to 64. Default: ${DEFAULT-VALUE}.")
    private int shardCount = 64;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of five ports per node. Default: free ports.")
    private int basePort;

    @Option(names = "--node-setting", paramLabel = "KEY=VALUE", description = "A setting of all nodes: cores=2.")
    private Map<String, String> nodeSettings = new HashMap<>();

    LocalClusterOptions.Builder createBuilder(Path directory) {
        LocalClusterOptions.Builder builder = LocalClusterOptions.builder(directory)
                .siteCount(siteCount)
                .nodesPerSite(nodesPerSite)
                .replicaCount(nodesPerSite < 3 ? 1 : 3)
                .shardCount(shardCount)
                .basePort(basePort);
        nodeSettings.forEach(builder::nodeSetting);
        return builder;
    }
}
