package dev.mulberry.node.runtime;

import dev.mulberry.protocol.Protocol;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The immutable shape of a cluster: its sites, its shard count and the nodes that currently belong to it, with their
 * zones.
 */
public final class Topology {
    public static final int MAX_SHARD_COUNT = Protocol.MAX_SHARD_COUNT;

    /** The group id of a site's control group. A shard's group id is its shard id. */
    public static final int CONTROL_GROUP = MAX_SHARD_COUNT;

    private static final int LARGE_SITE_CONTROL_VOTER_COUNT = 5;

    private final int siteCount;
    private final int shardCount;
    private final int replicaCount;
    private final List<Integer> nodeIds;
    private final List<List<Integer>> nodeIdsBySite;
    private final Zones zones;

    public Topology(int siteCount, int shardCount, int replicaCount, Collection<Integer> nodeIds) {
        this(siteCount, shardCount, replicaCount, nodeIds, Zones.NONE);
    }

    public Topology(int siteCount, int shardCount, int replicaCount, Collection<Integer> nodeIds, Zones zones) {
        if (siteCount != 1 && siteCount != NodeId.MAX_SITE_COUNT) {
            throw new IllegalArgumentException("a cluster has 1 or 3 sites, not " + siteCount);
        }
        if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
            throw new IllegalArgumentException("a cluster has 1 to " + MAX_SHARD_COUNT + " shards, not " + shardCount);
        }
        if (replicaCount != 1 && replicaCount != 3 && replicaCount != 5) {
            throw new IllegalArgumentException("a shard has 1, 3 or 5 replicas, not " + replicaCount);
        }
        this.siteCount = siteCount;
        this.shardCount = shardCount;
        this.replicaCount = replicaCount;
        this.zones = zones;
        this.nodeIds = nodeIds.stream().distinct().sorted().toList();
        this.nodeIdsBySite = IntStream.range(0, NodeId.MAX_SITE_COUNT)
                .mapToObj(site -> this.nodeIds.stream()
                        .filter(nodeId -> NodeId.getSite(nodeId) == site)
                        .toList())
                .toList();
    }

    public int getSiteCount() {
        return siteCount;
    }

    public int getShardCount() {
        return shardCount;
    }

    public int getReplicaCount() {
        return replicaCount;
    }

    public Zones getZones() {
        return zones;
    }

    /**
     * Returns the most voters that {@code group} has in a site of {@code nodeCount} nodes. Every shard depends on the
     * control group, so in a large site that survives two failures, like the shards that do not have both nodes.
     */
    public int computeMaxVoterCount(int group, int nodeCount) {
        return group == CONTROL_GROUP && replicaCount > 1 && nodeCount >= LARGE_SITE_CONTROL_VOTER_COUNT
                ? LARGE_SITE_CONTROL_VOTER_COUNT
                : replicaCount;
    }

    /**
     * Returns how many voters {@code group} has on {@code siteNodeIds}. It gets no extra voters that would make it
     * depend on one zone.
     */
    public int computeVoterCount(int group, List<Integer> siteNodeIds) {
        int maxCount = computeMaxVoterCount(group, siteNodeIds.size());
        return maxCount > replicaCount
                        && zones.canSurviveZoneLoss(siteNodeIds, replicaCount)
                        && !zones.canSurviveZoneLoss(siteNodeIds, maxCount)
                ? replicaCount
                : maxCount;
    }

    /** Returns the ids of a site's Raft groups: the shards, and then the control group. */
    public int[] getGroups() {
        return IntStream.concat(IntStream.range(0, shardCount), IntStream.of(CONTROL_GROUP))
                .toArray();
    }

    /** Returns the nodes of all sites in ascending order. */
    public List<Integer> getNodeIds() {
        return nodeIds;
    }

    /** Returns the nodes of {@code site} in ascending order. */
    public List<Integer> getNodeIds(int site) {
        return nodeIdsBySite.get(site);
    }

    /**
     * Returns the voters of {@code group} when {@code site} is created with these nodes, the preferred leader first.
     * Consecutive shards start on consecutive nodes of alternating zones, which spreads replicas and leaders evenly.
     * Every second pass over the nodes starts one node later: otherwise a loop count that divides the node count puts
     * all of a node's leaders on one loop.
     */
    public int[] getInitialVoters(int site, int group) {
        List<Integer> siteNodeIds = getNodeIds(site);
        if (siteNodeIds.size() < replicaCount) {
            throw new IllegalArgumentException("site " + NodeId.formatSiteName(site) + " has " + siteNodeIds.size()
                    + " nodes, fewer than the " + replicaCount + " replicas of a shard");
        }
        int firstIndex = group == CONTROL_GROUP ? 0 : group + group / (2 * siteNodeIds.size());
        List<Integer> candidateIds = zones.interleaveZones(siteNodeIds);
        Collections.rotate(candidateIds, -firstIndex);
        return zones.chooseNodes(candidateIds, computeVoterCount(group, siteNodeIds)).stream()
                .mapToInt(Integer::intValue)
                .toArray();
    }
}
