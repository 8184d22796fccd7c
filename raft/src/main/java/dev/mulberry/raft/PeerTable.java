package dev.mulberry.raft;

import org.agrona.collections.Int2ObjectHashMap;

/** What a replica remembers of each other node. The two that it last used are found without a lookup. */
final class PeerTable {
    static final long NEVER = Long.MIN_VALUE;
    static final long UNKNOWN_EPOCH = -1;

    /** The fields of {@link PeerLiveness} and of {@link RestartFence}, in one cache line. */
    static final class Peer {
        final int nodeId;
        long heardNanos = NEVER;
        long crashNanos = NEVER;

        /** A reset that this replica saw while it did not lead, and so did not expect to hear the peer. */
        long resetNanos = NEVER;

        long recoveryEpoch = UNKNOWN_EPOCH;

        Peer(int nodeId) {
            this.nodeId = nodeId;
        }
    }

    private final Int2ObjectHashMap<Peer> peersByNodeId = new Int2ObjectHashMap<>();
    private Peer newerPeer = new Peer(RaftGroup.NO_NODE);
    private Peer olderPeer = newerPeer;

    Peer getPeer(int nodeId) {
        if (newerPeer.nodeId == nodeId) {
            return newerPeer;
        }
        if (olderPeer.nodeId == nodeId) {
            return olderPeer;
        }
        olderPeer = newerPeer;
        newerPeer = peersByNodeId.computeIfAbsent(nodeId, Peer::new);
        return newerPeer;
    }
}
