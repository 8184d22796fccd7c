package dev.mulberry.server.config;

import static dev.mulberry.server.config.NodeResources.MAX_LOOP_COUNT;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.runtime.Zones;
import dev.mulberry.server.os.CpuAffinity;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.tomlj.Toml;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;

/** Defines the keys, defaults and limits of the cluster file. docs/operating/configuration.md describes them. */
final class ConfigurationReader {
    private static final int MAX_PORT = 65_535;
    private static final int NTP_PORT = 123;
    private static final int MIN_WARM_UP_HEAP_MEBIBYTES = 512;

    private ConfigurationReader() {}

    static ClusterConfiguration readCluster(Path file, boolean ignoresUnknownKeys) {
        Section root = ignoresUnknownKeys ? parseFile(file).withUnknownKeysIgnored() : parseFile(file);
        Section cluster = root.getSection("cluster");
        Section defaults = root.getSection("defaults");
        Section nodeTables = root.getSection("nodes");
        root.rejectUnknownKeys();

        List<NodeConfiguration> nodes = new ArrayList<>();
        for (String name : nodeTables.getKeys()) {
            int nodeId = nodeTables.convertValue(name, () -> NodeId.parseName(name));
            nodes.add(readNode(file, nodeId, nodeTables.getSection(name).withDefaults(defaults)));
        }
        if (nodes.isEmpty()) {
            throw root.createError("nodes", "is required: add a table such as [nodes.a1] for each node");
        }
        nodes.sort(Comparator.comparingInt(NodeConfiguration::nodeId));
        defaults.rejectUnknownKeys();
        rejectSharedResources(nodeTables, nodes);

        Topology topology = readTopology(cluster, nodes, readZones(nodeTables, nodes));
        List<InetSocketAddress> ntpServers = cluster.getStrings("ntp_servers").stream()
                .map(text -> cluster.convertValue("ntp_servers", () -> parseAddress(text, NTP_PORT)))
                .distinct()
                .toList();
        cluster.rejectUnknownKeys();
        return new ClusterConfiguration(file, topology, ntpServers, List.copyOf(nodes));
    }

    static Section parseFile(Path file) {
        // Some editors write a byte order mark, which the parser rejects.
        TomlParseResult result = Toml.parse(ClusterConfiguration.readText(file).replaceFirst("^\\uFEFF", ""));
        if (result.hasErrors()) {
            TomlParseError error = result.errors().getFirst();
            throw new ConfigurationException(
                    file + ":" + error.position().line() + ": invalid TOML: " + error.getMessage());
        }
        return new Section(file.toString(), result);
    }

    private static Topology readTopology(Section cluster, List<NodeConfiguration> nodes, Zones zones) {
        int shardCount = cluster.getInt("shard_count", Topology.MAX_SHARD_COUNT, 1, Topology.MAX_SHARD_COUNT);
        int replicaCount = cluster.getInt("replica_count", 3, 1, 5);
        int siteCount = nodes.getLast().getSite() == 0 ? 1 : NodeId.MAX_SITE_COUNT;
        List<Integer> nodeIds = nodes.stream().map(NodeConfiguration::nodeId).toList();
        Topology topology = cluster.convertValue(
                "replica_count", () -> new Topology(siteCount, shardCount, replicaCount, nodeIds, zones));
        for (int site = 0; site < siteCount; site++) {
            int nodeCount = topology.getNodeIds(site).size();
            if (nodeCount < replicaCount) {
                throw cluster.createError(
                        "replica_count",
                        "is " + replicaCount + ", but site " + NodeId.formatSiteName(site) + " has " + nodeCount
                                + " nodes. A cluster is site a alone or sites a, b and c, each with at least "
                                + replicaCount + " nodes");
            }
        }
        return topology;
    }

    private static NodeConfiguration readNode(Path file, int nodeId, Section section) {
        Path dataDirectory = readPath(file, nodeId, section, "data_directory", "/var/lib/mulberry/{name}");
        Optional<Path> runtimeDirectory =
                section.getString("runtime_directory", "").isEmpty()
                        ? Optional.empty()
                        : Optional.of(readPath(file, nodeId, section, "runtime_directory", ""));
        if (runtimeDirectory.filter(path -> path.startsWith(dataDirectory)).isPresent()) {
            throw section.createError("runtime_directory", "must be outside data_directory, so that no backup has it");
        }
        NodeResources resources = readResources(section);
        NodeConfiguration node = new NodeConfiguration(
                nodeId,
                readZone(section),
                readAddresses(section),
                dataDirectory,
                runtimeDirectory,
                resources,
                readCpus(section, resources.getOrderLoopCount()));
        section.rejectUnknownKeys();
        return node;
    }

    private static Optional<String> readZone(Section section) {
        String zone = section.getString("zone", "").strip().toLowerCase(Locale.ROOT);
        if (!zone.matches("[a-z0-9._-]{0,64}")) {
            throw section.createError("zone", "must be at most 64 letters, digits, dots, hyphens and underscores");
        }
        return zone.isEmpty() ? Optional.empty() : Optional.of(zone);
    }

    /**
     * A node whose zone was forgotten would count as a zone of its own, and could hold a second replica in its true
     * one.
     */
    private static Zones readZones(Section nodeTables, List<NodeConfiguration> nodes) {
        Map<Integer, String> namesByNodeId = new HashMap<>();
        nodes.forEach(node -> node.zone().ifPresent(zone -> namesByNodeId.put(node.nodeId(), zone)));
        for (NodeConfiguration node : nodes) {
            if (node.zone().isEmpty()
                    && namesByNodeId.keySet().stream().anyMatch(nodeId -> NodeId.getSite(nodeId) == node.getSite())) {
                throw nodeTables.createError(node.getName(), "needs a zone, because other nodes of its site have one");
            }
        }
        return new Zones(namesByNodeId);
    }

    private static Path readPath(Path file, int nodeId, Section section, String key, String defaultPath) {
        String text = section.getString(key, defaultPath).replace("{name}", NodeId.formatName(nodeId));
        return section.convertValue(key, () -> file.resolveSibling(text).normalize());
    }

    private static NodeAddresses readAddresses(Section section) {
        String host = readHost(section, "host", section.getRequiredString("host"));
        int peerPort = section.getInt("peer_port", 7401, 1, MAX_PORT);
        Section overrides = section.getSection("peer_address_from");
        Map<Integer, InetSocketAddress> peerAddressesBySite = new HashMap<>();
        for (String siteName : overrides.getKeys()) {
            String address = overrides.getRequiredString(siteName);
            peerAddressesBySite.put(
                    overrides.convertValue(siteName, () -> NodeId.parseSiteName(siteName)),
                    overrides.convertValue(siteName, () -> parseAddress(address, peerPort)));
        }
        return new NodeAddresses(
                host,
                readHost(section, "bind_host", host),
                section.getInt("client_port", 7400, 1, MAX_PORT),
                peerPort,
                readHost(section, "metrics_host", "127.0.0.1"),
                section.getInt("metrics_port", 7402, 1, MAX_PORT),
                Map.copyOf(peerAddressesBySite));
    }

    private static NodeResources readResources(Section section) {
        int cpuCount = readNodeCpus(section).size();
        int coreCount = section.getInt(
                "cores", cpuCount > 0 ? cpuCount : Runtime.getRuntime().availableProcessors(), 1, 1024);
        int heapMebibytes = section.getInt("heap_mib", 2560, 256, 1 << 20);
        boolean canWarmUp = coreCount > 1 && heapMebibytes >= MIN_WARM_UP_HEAP_MEBIBYTES;
        return new NodeResources(
                coreCount,
                readLoopCount(section, "shard_loops", NodeResources.getDefaultShardLoopCount(coreCount), heapMebibytes),
                readLoopCount(
                        section, "gateway_loops", NodeResources.getDefaultGatewayLoopCount(coreCount), heapMebibytes),
                section.getBoolean("fast_failure_detection", false),
                section.getBoolean("memory_holder", true),
                heapMebibytes,
                section.getInt("engine_mib", (int) NodeSettings.computeDefaultEngineSize(heapMebibytes), 64, 1 << 20),
                section.getInt("log_mib", 512, 64, 1 << 20),
                section.getBoolean("log_io_uring", true),
                Duration.ofHours(section.getInt("history_retention_hours", 0, 0, 876_000)),
                section.getBoolean("compress_history", false),
                Duration.ofSeconds(section.getInt("max_warm_up_seconds", canWarmUp ? 90 : 0, 0, 600)),
                section.getStrings("jvm_options"));
    }

    private static int readLoopCount(Section section, String key, int defaultCount, int heapMebibytes) {
        int maxCount = heapMebibytes / NodeSettings.MIN_HEAP_MEBIBYTES_PER_LOOP;
        int loopCount = section.getInt(key, Math.min(maxCount, defaultCount), 1, MAX_LOOP_COUNT);
        if (loopCount > maxCount) {
            throw section.createError(
                    key,
                    "must be at most " + maxCount + " with heap_mib = " + heapMebibytes + ", because each loop needs "
                            + NodeSettings.MIN_HEAP_MEBIBYTES_PER_LOOP + " MiB");
        }
        return loopCount;
    }

    private static CpuAssignment readCpus(Section section, int loopCount) {
        List<Integer> loopCpus = section.getIndexes("loop_cpus", CpuAffinity.MAX_CPU_COUNT);
        if (!loopCpus.isEmpty()
                && (loopCpus.size() != loopCount || Set.copyOf(loopCpus).size() != loopCount)) {
            throw section.createError(
                    "loop_cpus",
                    "must list " + loopCount + " different CPUs, one for each shard and gateway loop, not " + loopCpus);
        }
        CpuAssignment assignment = new CpuAssignment(
                loopCpus,
                section.getIndexes("log_writer_cpus", CpuAffinity.MAX_CPU_COUNT),
                section.getIndexes("background_cpus", CpuAffinity.MAX_CPU_COUNT));
        List<Integer> cpus = readNodeCpus(section);
        if (!cpus.isEmpty() && !assignment.isEmpty()) {
            throw section.createError("cpus", "cannot be combined with loop_cpus, log_writer_cpus or background_cpus");
        }
        return cpus.isEmpty() ? assignment : CpuAssignment.divideCpus(cpus, loopCount);
    }

    private static List<Integer> readNodeCpus(Section section) {
        return section.getIndexes("cpus", CpuAffinity.MAX_CPU_COUNT).stream()
                .distinct()
                .toList();
    }

    private static String readHost(Section section, String key, String defaultHost) {
        String host = section.getString(key, defaultHost).toLowerCase(Locale.ROOT);
        try {
            var _ = new URI("tcp", host, "/", null);
        } catch (URISyntaxException _) {
            throw section.createError(key, "must be a host name or IP address without a port, not '" + host + "'");
        }
        // Certificates and TLS clients name a host without the brackets of a URL and without the root's dot.
        return host.replaceAll("^\\[|]$|\\.$", "");
    }

    private static InetSocketAddress parseAddress(String text, int defaultPort) {
        URI uri = URI.create("tcp://" + text);
        if (uri.getHost() == null || !text.equals(uri.getAuthority())) {
            throw new IllegalArgumentException("'" + text + "' must have the form host or host:port");
        }
        return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort() < 0 ? defaultPort : uri.getPort());
    }

    private static void rejectSharedResources(Section nodeTables, List<NodeConfiguration> nodes) {
        Map<String, String> nodeNamesByResource = new HashMap<>();
        for (NodeConfiguration node : nodes) {
            NodeAddresses addresses = node.addresses();
            for (String resource : List.of(
                    "port " + addresses.clientPort(),
                    "port " + addresses.peerPort(),
                    "port " + addresses.metricsPort(),
                    "data_directory " + node.dataDirectory())) {
                String qualifiedResource = resource + " on host " + addresses.host();
                String otherName = nodeNamesByResource.put(qualifiedResource, node.getName());
                if (otherName != null) {
                    throw nodeTables.createError(
                            node.getName(), "uses " + qualifiedResource + ", which " + otherName + " already uses");
                }
            }
        }
    }
}
