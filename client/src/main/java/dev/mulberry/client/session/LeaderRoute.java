package dev.mulberry.client.session;

import dev.mulberry.protocol.Protocol;
import java.util.ArrayList;
import java.util.List;

/**
 * One node, and the shards that it led when the route was read.
 *
 * @param addressIndex the node's index in the site's addresses
 * @param shardMask one bit for each shard id
 */
public record LeaderRoute(int addressIndex, long shardMask) {
    /**
     * Returns routes that cover each shard exactly once, given the shards that each address claims to lead. Shards that
     * no node or several claim, as during an election, go to one of the routes.
     */
    public static List<LeaderRoute> partitionShards(List<Long> claimedMasks) {
        List<LeaderRoute> routes = new ArrayList<>();
        long remainingMask = -1;
        for (int index = claimedMasks.size() - 1; index >= 0; index--) {
            long mask = index == 0 ? remainingMask : claimedMasks.get(index) & remainingMask;
            remainingMask &= ~mask;
            if (mask != 0) {
                routes.add(new LeaderRoute(index, mask));
            }
        }
        return routes;
    }

    public boolean hasShard(int shard) {
        return Protocol.hasShard(shardMask, shard);
    }
}
