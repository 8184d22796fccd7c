package dev.mulberry.node.shard;

import dev.mulberry.node.replica.ReplicaHost;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/** The loop that owns every shard whose id, modulo the node's number of shard loops, is this loop's number. */
public final class ShardLoop implements Loop {
    private final ReplicaHost host;

    private final List<ShardReplica> shards = new ArrayList<>();
    private final int loopCount;
    private final int site;

    /** Loads the shards' snapshots. Blocks. */
    public ShardLoop(
            NodeContext node, LoopContext loop, ReplicaHost host, Function<Shard, List<ShardService>> serviceFactory)
            throws IOException {
        this.host = host;
        site = node.getSite();

        this.loopCount = node.getSettings().shardLoopCount();
        int shardCount = node.getTopology().getShardCount();
        for (int shardId = Address.getIndex(loop.getAddress()); shardId < shardCount; shardId += loopCount) {
            shards.add(new ShardReplica(shardId, node, loop, host, serviceFactory));
        }
    }

    @Override
    public void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        int schemaId = MessageHeaders.getSchemaId(buffer, offset, length);
        int shardId = Address.getIndex(destination);
        if (schemaId == MessageHeaders.NO_SCHEMA) {
            return;
        }
        if (ReplicaHost.isReplicaSchema(schemaId)) {
            host.onMessage(source, destination, buffer, offset, length);
        } else if (shardId == Address.ALL) {
            for (ShardReplica shard : shards) {
                shard.onServiceMessage(schemaId, source, buffer, offset, length);
            }
        } else if (shardId / loopCount < shards.size()) {
            shards.get(shardId / loopCount).onServiceMessage(schemaId, source, buffer, offset, length);
        }
    }

    @Override
    public void onPeerDisconnected(int nodeId) {
        if (NodeId.getSite(nodeId) == site) {
            host.getBackgroundScheduler().beginFailover();
        }
        host.onPeerDisconnected(nodeId);
        shards.forEach(shard -> shard.onPeerDisconnected(nodeId));
    }

    @Override
    public long poll() {
        return host.poll();
    }
}
