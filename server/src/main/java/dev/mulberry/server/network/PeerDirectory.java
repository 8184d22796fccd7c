package dev.mulberry.server.network;

import dev.mulberry.node.runtime.Topology;
import dev.mulberry.protocol.KeyRevocation;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;

/** The nodes with which a node may exchange messages. Thread-safe; the answers can change while the node runs. */
public interface PeerDirectory {
    Topology getTopology();

    /** Resolves the peer address of {@code nodeId}. May block. */
    Optional<InetSocketAddress> findPeerAddress(int nodeId);

    /** Returns the client addresses of the other sites, in the format of {@code LogonAccepted.otherSites}. */
    default String getOtherSiteAddresses() {
        return "";
    }

    /** Returns whether the key with {@code keyHash} has been replaced, so that its holder is no peer. */
    default boolean isKeyRevoked(String keyHash) {
        return false;
    }

    /** Returns the signed revocations. A later result only appends to an earlier one. */
    default List<KeyRevocation> getKeyRevocations() {
        return List.of();
    }
}
