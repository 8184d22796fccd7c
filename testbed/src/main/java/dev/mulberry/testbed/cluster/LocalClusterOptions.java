package dev.mulberry.testbed.cluster;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.server.JavaCommand;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The shape of a {@link LocalCluster}.
 *
 * @param directory receives the cluster file, credentials, logs and data
 * @param basePort the first of five consecutive ports per node, or 0 to pick free ones
 * @param maxClockOffset the nodes' clock offsets are spread evenly from minus this to plus this
 * @param generatorCpuCount if positive, the CPUs to reserve for a load generator; each loop then gets a CPU of its own
 *     if there are enough. Only for an otherwise idle machine
 * @param nodeSettings keys of the cluster file's {@code [defaults]} table, with values in TOML syntax
 * @param initialClassPath the class path of each node's first start. A restart uses this JVM's, and can thus be an
 *     upgrade
 */
public record LocalClusterOptions(
        Path directory,
        int siteCount,
        int nodesPerSite,
        int shardCount,
        int replicaCount,
        int basePort,
        Duration roundTrip,
        Duration maxClockOffset,
        int generatorCpuCount,
        Map<String, String> nodeSettings,
        String initialClassPath) {

    public LocalClusterOptions {
        if (siteCount != 1 && siteCount != NodeId.MAX_SITE_COUNT) {
            throw new IllegalArgumentException("a cluster has 1 or 3 sites, not " + siteCount);
        }
        if (nodesPerSite < 1) {
            throw new IllegalArgumentException("a site has at least 1 node, not " + nodesPerSite);
        }
    }

    /** Returns a builder for three sites of three nodes, 70 ms apart, with clocks up to 300 ms off. */
    public static Builder builder(Path directory) {
        return new Builder(directory.toAbsolutePath().normalize());
    }

    /** Returns the ids of all nodes in ascending order. */
    public List<Integer> getNodeIds() {
        return IntStream.range(0, siteCount * nodesPerSite)
                .mapToObj(index -> NodeId.of(index / nodesPerSite, index % nodesPerSite + 1))
                .toList();
    }

    /** Throws {@link IllegalArgumentException} if this cluster does not have the target of {@code fault}. */
    public void validateFault(Fault fault) {
        if (fault.kind().isLinkFault() ? siteCount == 1 : !getNodeIds().contains(NodeId.parseName(fault.target()))) {
            throw new IllegalArgumentException("'" + fault + "' has no target in a cluster of " + siteCount
                    + " site(s) with " + nodesPerSite + " nodes each");
        }
    }

    /** Interleaves the sites, so that each has slow and fast clocks and their medians differ as well. */
    long getClockOffsetMillis(int nodeId) {
        int lastRank = siteCount * nodesPerSite - 1;
        int rank = (NodeId.getNumber(nodeId) - 1) * siteCount + NodeId.getSite(nodeId);
        return lastRank == 0 || rank > lastRank ? 0 : maxClockOffset.toMillis() * (2L * rank - lastRank) / lastRank;
    }

    /** Sets the components of {@link LocalClusterOptions} by name. */
    public static final class Builder {
        private final Path directory;
        private final Map<String, String> nodeSettings = new HashMap<>();
        private int siteCount = 3;
        private int nodesPerSite = 3;
        private int shardCount = Topology.MAX_SHARD_COUNT;
        private int replicaCount = 3;
        private int basePort;
        private int generatorCpuCount;
        private Duration roundTrip = Duration.ofMillis(70);
        private Duration maxClockOffset = Duration.ofMillis(300);
        private String initialClassPath = JavaCommand.getCurrentClassPath();

        private Builder(Path directory) {
            this.directory = directory;
        }

        public Builder siteCount(int siteCount) {
            this.siteCount = siteCount;
            return this;
        }

        public Builder nodesPerSite(int nodesPerSite) {
            this.nodesPerSite = nodesPerSite;
            return this;
        }

        public Builder shardCount(int shardCount) {
            this.shardCount = shardCount;
            return this;
        }

        public Builder replicaCount(int replicaCount) {
            this.replicaCount = replicaCount;
            return this;
        }

        public Builder basePort(int basePort) {
            this.basePort = basePort;
            return this;
        }

        public Builder roundTrip(Duration roundTrip) {
            this.roundTrip = roundTrip;
            return this;
        }

        public Builder maxClockOffset(Duration maxClockOffset) {
            this.maxClockOffset = maxClockOffset;
            return this;
        }

        public Builder generatorCpuCount(int generatorCpuCount) {
            this.generatorCpuCount = generatorCpuCount;
            return this;
        }

        public Builder nodeSetting(String key, String tomlValue) {
            nodeSettings.put(key, tomlValue);
            return this;
        }

        public Builder initialClassPath(String initialClassPath) {
            this.initialClassPath = initialClassPath;
            return this;
        }

        public LocalClusterOptions build() {
            return new LocalClusterOptions(
                    directory,
                    siteCount,
                    nodesPerSite,
                    shardCount,
                    replicaCount,
                    basePort,
                    roundTrip,
                    maxClockOffset,
                    generatorCpuCount,
                    Map.copyOf(nodeSettings),
                    initialClassPath);
        }
    }
}
