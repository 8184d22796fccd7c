package dev.mulberry.server.network;

import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Counters;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Transport;
import dev.mulberry.server.loop.LoopCounts;
import dev.mulberry.server.loop.LoopThread;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** One loop's links to the loops of other nodes. Owned by that loop's thread. */
final class PeerTransport implements Transport {
    private static final int CHECK_INTERVAL_MILLIS = 250;

    /** Assumed until a peer's hello arrives. Its first loop of each role passes messages on to the others. */
    private static final LoopCounts UNKNOWN_LOOP_COUNTS = new LoopCounts(1, 1);

    private final PeerNetwork network;
    private final LoopThread thread;
    private final Counters counters;
    private final LongAdder droppedMessages;
    private final LoopCounts[] loopCountsByNodeId = new LoopCounts[NodeId.LIMIT];
    private final Int2ObjectHashMap<PeerLink> linksByAddress = new Int2ObjectHashMap<>();

    PeerTransport(PeerNetwork network, LoopThread thread, Counters counters) {
        this.network = network;
        this.thread = thread;
        this.counters = counters;
        droppedMessages = counters.getCounter("peer_messages_dropped");
        Arrays.fill(loopCountsByNodeId, UNKNOWN_LOOP_COUNTS);
        var _ = thread.getEventLoop()
                .scheduleWithFixedDelay(
                        () -> thread.execute(this::checkLinks), 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public boolean send(int source, int destination, DirectBuffer buffer, int offset, int length) {
        int nodeId = Address.getNodeId(destination);
        int loopAddress =
                Address.of(nodeId, Address.getRole(destination), loopCountsByNodeId[nodeId].getLoopNumber(destination));
        PeerLink link = getLink(Address.isBulk(destination) ? Address.toBulk(loopAddress) : loopAddress);
        boolean accepted = link.sendMessage(source, destination, buffer, offset, length);
        if (!accepted) {
            droppedMessages.increment();
        }
        return accepted;
    }

    LoopThread getThread() {
        return thread;
    }

    Counters getCounters() {
        return counters;
    }

    PeerLink getLink(int loopAddress) {
        PeerLink link = linksByAddress.get(loopAddress);
        if (link == null) {
            link = new PeerLink(this, loopAddress);
            linksByAddress.put(loopAddress, link);
        }
        return link;
    }

    void setLoopCounts(int nodeId, LoopCounts loopCounts) {
        loopCountsByNodeId[nodeId] = loopCounts;
    }

    boolean isKeyRevoked(String keyHash) {
        return network.isKeyRevoked(keyHash);
    }

    void openConnection(PeerLink link) {
        network.openConnection(this, link);
    }

    private void checkLinks() {
        List<Integer> nodeIds = network.getTopology().getNodeIds();
        for (PeerLink link : linksByAddress.values()) {
            link.checkConnections(nodeIds.contains(Address.getNodeId(link.getRemoteAddress())));
        }
        for (int nodeId : nodeIds) {
            if (nodeId > Address.getNodeId(thread.getAddress())) {
                connectInAdvance(nodeId);
            }
        }
    }

    /** Keeps open the links that a failover or a burst of events starts to use, so that it waits for no handshake. */
    private void connectInAdvance(int nodeId) {
        boolean sameSite = NodeId.getSite(nodeId) == Address.getSite(thread.getAddress());
        boolean fromShardLoop = Address.getRole(thread.getAddress()) == LoopRole.SHARD;
        for (int loopAddress : loopCountsByNodeId[nodeId].getLoopAddresses(nodeId)) {
            boolean toShardLoop = Address.getRole(loopAddress) == LoopRole.SHARD;
            if (sameSite ? (fromShardLoop || toShardLoop) : (fromShardLoop && toShardLoop)) {
                getLink(loopAddress).ensureConnection();
                if (!sameSite) {
                    getLink(Address.toBulk(loopAddress)).ensureConnection();
                }
            }
        }
    }
}
