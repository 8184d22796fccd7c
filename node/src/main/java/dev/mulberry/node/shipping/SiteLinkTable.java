package dev.mulberry.node.shipping;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** The link statuses of the shards that a node leads. Shard loops publish them, and any thread may read. */
public final class SiteLinkTable {
    private final Map<Integer, List<SiteLinkStatus>> statusesByShard = new ConcurrentSkipListMap<>();

    /** Returns one status for each led shard and other site, in ascending order of shard id. */
    public List<SiteLinkStatus> getStatuses() {
        return statusesByShard.values().stream().flatMap(List::stream).toList();
    }

    void publishStatuses(int shardId, List<SiteLinkStatus> statuses) {
        statusesByShard.put(shardId, statuses);
    }
}
