package dev.mulberry.simulator.runtime;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.runtime.Zones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The shape of a simulated cluster.
 *
 * @param nodeCounts the number of nodes at each of the one or three sites
 * @param zoneCount the number of zones that each site's nodes take in turn, or 0 for none
 * @param hasNtp whether every node has an NTP server that tells true time
 */
public record ClusterSettings(
        List<Integer> nodeCounts,
        int replicaCount,
        int shardCount,
        boolean hasNtp,
        NodeSettings nodeSettings,
        int zoneCount) {
    /** Three sites of three nodes and one shard, with buffers so small that a few seconds of trading fill them. */
    public static final ClusterSettings DEFAULT =
            new ClusterSettings(List.of(3, 3, 3), 3, 1, false, new NodeSettings(1, 1, 256 << 10, 256));

    /** A retention period of one second, and files so small that a few hundred fills are archived. */
    public static final ClusterSettings SHORT_RETENTION =
            DEFAULT.withNodeSettings(new NodeSettings(1, 1, 128 << 10, 1024, Duration.ofSeconds(1), false));

    public ClusterSettings(
            List<Integer> nodeCounts, int replicaCount, int shardCount, boolean hasNtp, NodeSettings nodeSettings) {
        this(nodeCounts, replicaCount, shardCount, hasNtp, nodeSettings, 0);
    }

    public ClusterSettings withZoneCount(int newZoneCount) {
        return new ClusterSettings(nodeCounts, replicaCount, shardCount, hasNtp, nodeSettings, newZoneCount);
    }

    public ClusterSettings withNodeCounts(Integer... newNodeCounts) {
        return new ClusterSettings(List.of(newNodeCounts), replicaCount, shardCount, hasNtp, nodeSettings, zoneCount);
    }

    public ClusterSettings withReplicaCount(int newReplicaCount) {
        return new ClusterSettings(nodeCounts, newReplicaCount, shardCount, hasNtp, nodeSettings, zoneCount);
    }

    public ClusterSettings withShardCount(int newShardCount) {
        return new ClusterSettings(nodeCounts, replicaCount, newShardCount, hasNtp, nodeSettings, zoneCount);
    }

    public ClusterSettings withNodeSettings(NodeSettings newNodeSettings) {
        return new ClusterSettings(nodeCounts, replicaCount, shardCount, hasNtp, newNodeSettings, zoneCount);
    }

    public int getSiteCount() {
        return nodeCounts.size();
    }

    public boolean hasRetention() {
        return !nodeSettings.historyRetention().isZero();
    }

    /** Returns whether retention may have archived an event with {@code timestamp} by the time of {@code frontier}. */
    public boolean mayArchive(long timestamp, long frontier) {
        return hasRetention()
                && timestamp < frontier - nodeSettings.historyRetention().toNanos();
    }

    public Topology createTopology() {
        Map<Integer, String> zoneNames = new HashMap<>();
        List<Integer> nodeIds = new ArrayList<>();
        for (int site = 0; site < getSiteCount(); site++) {
            for (int number = 1; number <= nodeCounts.get(site); number++) {
                nodeIds.add(NodeId.of(site, number));
                if (zoneCount > 0) {
                    zoneNames.put(NodeId.of(site, number), "zone-" + (1 + (number - 1) % zoneCount));
                }
            }
        }
        return new Topology(getSiteCount(), shardCount, replicaCount, nodeIds, new Zones(zoneNames));
    }
}
