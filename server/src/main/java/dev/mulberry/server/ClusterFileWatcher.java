package dev.mulberry.server;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.network.PeerDirectory;
import java.net.InetSocketAddress;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the cluster file's list of nodes and their addresses, so that nodes come and go without a restart. */
final class ClusterFileWatcher implements PeerDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFileWatcher.class);

    private final int localNodeId;
    private volatile ClusterConfiguration cluster;
    private long modificationTimeMillis;

    ClusterFileWatcher(ClusterConfiguration cluster, int localNodeId) {
        this.cluster = cluster;
        this.localNodeId = localNodeId;
    }

    @Override
    public Topology getTopology() {
        return cluster.topology();
    }

    @Override
    public Optional<InetSocketAddress> findPeerAddress(int nodeId) {
        return cluster.findNode(nodeId).map(node -> node.addresses().getPeerAddress(NodeId.getSite(localNodeId)));
    }

    /** Reads the file if it was modified, and returns whether the set of nodes changed. Ignores an invalid file. */
    boolean reloadFile() {
        long previousTimeMillis = modificationTimeMillis;
        modificationTimeMillis = cluster.file().toFile().lastModified();
        if (modificationTimeMillis == previousTimeMillis) {
            return false;
        }
        Topology previous = cluster.topology();
        try {
            ClusterConfiguration candidate = ClusterConfiguration.read(cluster.file());
            candidate.requireSameShape(previous);
            var _ = candidate.getNode(NodeId.formatName(localNodeId));
            cluster = candidate;
        } catch (ConfigurationException e) {
            LOGGER.error("keeping the previous configuration: {}", e.getMessage());
        }
        boolean changed = !previous.getNodeIds().equals(getTopology().getNodeIds());
        if (changed) {
            LOGGER.info(
                    "the nodes are now {}",
                    cluster.nodes().stream().map(NodeConfiguration::getName).toList());
        }
        return changed;
    }
}
