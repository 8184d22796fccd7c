package dev.mulberry.testbed.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.server.JavaCommand;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.continuity.RuntimeDirectory;
import dev.mulberry.server.tls.ClusterCredentials;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Writes the cluster file and credentials of a local cluster, with nodes sized to share this machine. */
final class LocalClusterFile {
    static final String HOST = "127.0.0.1";

    /** The client, peer and metrics ports, and one emulator port for each other site. */
    private static final int PORTS_PER_NODE = 5;

    /** More loops make smaller batches and slow each other down; see journal/measurements/one-site-throughput.md. */
    private static final int MAX_CORES_PER_NODE = 5;

    /** The records are deleted with the cluster's directory, but are no part of a data directory. */
    private static final String RUNTIME_DIRECTORY_NAME = "runtime";

    private LocalClusterFile() {}

    static RuntimeDirectory getRuntimeDirectory(ClusterConfiguration cluster, NodeConfiguration node)
            throws IOException {
        return new RuntimeDirectory(
                node.runtimeDirectory().orElse(cluster.file().resolveSibling(RUNTIME_DIRECTORY_NAME)));
    }

    static ClusterConfiguration writeFiles(LocalClusterOptions options, PortReservation ports) throws IOException {
        int basePort = options.basePort() != 0
                ? options.basePort()
                : ports.reserveFreeRange(options.getNodeIds().size() * PORTS_PER_NODE);
        ClusterConfiguration configuration = writeClusterFile(options, basePort, Map.of());
        if (options.generatorCpuCount() > 0) {
            // The number of loops is known only once the settings have been read.
            configuration = writeClusterFile(
                    options,
                    basePort,
                    CpuLayout.assignCpus(
                            configuration.nodes(), CpuLayout.getUsableCpus(), options.generatorCpuCount()));
        }
        ClusterCredentials.createMissingFiles(configuration);
        return configuration;
    }

    private static ClusterConfiguration writeClusterFile(
            LocalClusterOptions options, int basePort, Map<Integer, List<Integer>> cpusByNodeId) throws IOException {
        StringBuilder text = new StringBuilder("""
                [cluster]
                shard_count = %s
                replica_count = %s

                [defaults]
                """.formatted(options.shardCount(), options.replicaCount()));
        computeDefaults(options).forEach((key, value) -> text.append(key + " = " + value + "\n"));
        int port = basePort;
        for (int nodeId : options.getNodeIds()) {
            text.append(formatNode(nodeId, port, options.siteCount()));
            List<Integer> cpus = cpusByNodeId.get(nodeId);
            if (cpus != null) {
                text.append("cpus = " + cpus + "\n");
            }
            port += PORTS_PER_NODE;
        }
        Path file = Files.createDirectories(options.directory()).resolve(ClusterConfiguration.FILE_NAME);
        return ClusterConfiguration.read(Files.writeString(file, text));
    }

    /** Divides the machine evenly among the nodes and one load generator. */
    private static Map<String, String> computeDefaults(LocalClusterOptions options) {
        int shareCount = options.getNodeIds().size() + 1;
        int coreCount = Math.clamp(Runtime.getRuntime().availableProcessors() / shareCount, 1, MAX_CORES_PER_NODE);
        long memoryMebibytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        // A single site runs at several times the rate of one among three, and its state grows with the rate.
        int maxHeapMebibytes = options.siteCount() == 1 && options.generatorCpuCount() > 0 ? 6144 : 2560;
        Map<String, String> defaults = new TreeMap<>(Map.of(
                "host",
                '"' + HOST + '"',
                "data_directory",
                "\"data/{name}\"",
                "cores",
                Integer.toString(coreCount),
                "heap_mib",
                Integer.toString(Math.clamp(memoryMebibytes / 2 / shareCount, 384, maxHeapMebibytes)),
                "log_mib",
                coreCount == 1 ? "64" : "512"));
        // An earlier release refuses the key, which only a node that is started with `mulberry node` needs.
        if (options.initialClassPath().equals(JavaCommand.getCurrentClassPath())) {
            defaults.put("runtime_directory", '"' + RUNTIME_DIRECTORY_NAME + '"');
        }
        defaults.putAll(options.nodeSettings());
        return defaults;
    }

    private static String formatNode(int nodeId, int firstPort, int siteCount) {
        int port = firstPort + 3;
        StringBuilder text =
                new StringBuilder("""

                [nodes.%s]
                client_port = %s
                peer_port = %s
                metrics_port = %s
                """.formatted(NodeId.formatName(nodeId), firstPort, firstPort + 1, firstPort + 2));
        for (int site = 0; site < siteCount; site++) {
            if (site != NodeId.getSite(nodeId)) {
                text.append("peer_address_from.%s = \"%s:%s\"\n".formatted(NodeId.formatSiteName(site), HOST, port++));
            }
        }
        return text.toString();
    }
}
