package dev.mulberry.server.network;

import dev.mulberry.node.runtime.Topology;
import java.net.InetSocketAddress;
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
}
