package dev.mulberry.server;

import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.protocol.KeyRevocation;
import dev.mulberry.protocol.SiteAddresses;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.network.PeerDirectory;
import dev.mulberry.server.tls.RevokedKeys;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the cluster's nodes, their addresses, revoked keys and the operator's secret, which change without a restart.
 */
final class ClusterFileWatcher implements PeerDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterFileWatcher.class);
    private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");
    private static final int ADVERTISED_NODES_PER_SITE = 3;

    private final int localNodeId;
    private volatile ClusterConfiguration cluster;
    private volatile String otherSiteAddresses;
    private final Set<String> revokedKeyHashes = ConcurrentHashMap.newKeySet();
    private volatile List<KeyRevocation> keyRevocations = List.of();
    private boolean isRevokedKeysFileReadable = true;
    private long modificationTimeMillis;
    private long hashModificationTimeMillis;

    ClusterFileWatcher(ClusterConfiguration cluster, int localNodeId) {
        this.cluster = cluster;
        this.localNodeId = localNodeId;
        otherSiteAddresses = formatOtherSiteAddresses();
        reloadRevokedKeys();
    }

    @Override
    public Topology getTopology() {
        return cluster.topology();
    }

    @Override
    public Optional<InetSocketAddress> findPeerAddress(int nodeId) {
        return cluster.findNode(nodeId).map(node -> node.addresses().getPeerAddress(NodeId.getSite(localNodeId)));
    }

    @Override
    public boolean isKeyRevoked(String keyHash) {
        return revokedKeyHashes.contains(keyHash);
    }

    @Override
    public List<KeyRevocation> getKeyRevocations() {
        return keyRevocations;
    }

    @Override
    public String getOtherSiteAddresses() {
        return otherSiteAddresses;
    }

    /** Each node lists different nodes, which spreads a failed site's cancels. */
    private String formatOtherSiteAddresses() {
        Map<Integer, List<InetSocketAddress>> addressesBySite = new TreeMap<>();
        for (NodeConfiguration node : cluster.nodes()) {
            addressesBySite
                    .computeIfAbsent(NodeId.getSite(node.nodeId()), _ -> new ArrayList<>())
                    .add(InetSocketAddress.createUnresolved(
                            node.addresses().host(), node.addresses().clientPort()));
        }
        addressesBySite.remove(NodeId.getSite(localNodeId));
        addressesBySite.values().forEach(addresses -> Collections.rotate(addresses, localNodeId));
        return SiteAddresses.formatSites(addressesBySite.values().stream()
                .map(addresses ->
                        addresses.stream().limit(ADVERTISED_NODES_PER_SITE).toList())
                .toList());
    }

    /** Only adds keys, so that a file that is being copied readmits none. */
    void reloadRevokedKeys() {
        try {
            if (revokedKeyHashes.addAll(RevokedKeys.readHashes(cluster))) {
                LOGGER.info("the number of revoked node keys is now {}", revokedKeyHashes.size());
            }
            keyRevocations = Stream.concat(keyRevocations.stream(), RevokedKeys.readRevocations(cluster).stream())
                    .distinct()
                    .toList();
            isRevokedKeysFileReadable = true;
        } catch (ConfigurationException e) {
            if (isRevokedKeysFileReadable) {
                LOGGER.error("keeping the previous revoked keys: {}", e.getMessage());
            }
            isRevokedKeysFileReadable = false;
        }
    }

    /**
     * Reads the file if it was modified or became readable, and returns whether the nodes or their zones changed.
     * Ignores an invalid file.
     */
    boolean reloadFile() {
        long previousTimeMillis = modificationTimeMillis;
        modificationTimeMillis =
                Files.isReadable(cluster.file()) ? cluster.file().toFile().lastModified() : 0;
        if (modificationTimeMillis == previousTimeMillis) {
            return false;
        }
        Topology previous = cluster.topology();
        try {
            ClusterConfiguration candidate = ClusterConfiguration.read(cluster.file());
            candidate.requireSameShape(previous);
            var _ = candidate.getNode(NodeId.formatName(localNodeId));
            cluster = candidate;
            otherSiteAddresses = formatOtherSiteAddresses();
        } catch (ConfigurationException e) {
            LOGGER.error("keeping the previous configuration: {}", e.getMessage());
        }
        boolean changed = !previous.getNodeIds().equals(getTopology().getNodeIds())
                || !previous.getZones().equals(getTopology().getZones());
        if (changed) {
            LOGGER.info(
                    "the nodes are now {}",
                    cluster.nodes().stream()
                            .map(node -> node.getName()
                                    + node.zone().map(zone -> " in " + zone).orElse(""))
                            .toList());
        }
        return changed;
    }

    /**
     * Returns the hash of the operator's secret, or nothing while its file is unmodified, missing or partly written.
     */
    Optional<SecretHash> reloadOperatorHash() {
        long timeMillis = cluster.getOperatorHashFile().toFile().lastModified();
        if (timeMillis == hashModificationTimeMillis) {
            return Optional.empty();
        }
        try {
            String hash = cluster.readOperatorHash();
            if (!SHA_256.matcher(hash).matches()) {
                return Optional.empty();
            }
            hashModificationTimeMillis = timeMillis;
            return Optional.of(new SecretHash(hash));
        } catch (ConfigurationException e) {
            return Optional.empty();
        }
    }
}
