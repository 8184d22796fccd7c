package dev.mulberry.server.config;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.transport.RevokedKeysFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A validated cluster file. Certificates and the operator's secret have fixed names in the same directory.
 *
 * @param file the absolute path of the file
 * @param ntpServers the unresolved addresses that define reference time; if empty, the sites' clocks define it
 * @param nodes the nodes of all sites in ascending order of id
 */
public record ClusterConfiguration(
        Path file, Topology topology, List<InetSocketAddress> ntpServers, List<NodeConfiguration> nodes) {
    public static final String FILE_NAME = "cluster.toml";

    /**
     * Reads and validates {@code file}.
     *
     * @throws ConfigurationException if it is missing or invalid
     */
    public static ClusterConfiguration read(Path file) {
        return ConfigurationReader.readCluster(file.toAbsolutePath().normalize(), /* ignoresUnknownKeys= */ false);
    }

    /**
     * Like {@link #read}, for a copy that an earlier release has validated, and whose keys this one may have removed.
     */
    public static ClusterConfiguration readEarlierCopy(Path file) {
        return ConfigurationReader.readCluster(file.toAbsolutePath().normalize(), /* ignoresUnknownKeys= */ true);
    }

    /** Throws unless this file differs from the {@code existing} cluster's in its nodes alone. */
    public void requireSameShape(Topology existing) {
        if (topology.getSiteCount() != existing.getSiteCount()
                || topology.getShardCount() != existing.getShardCount()
                || topology.getReplicaCount() != existing.getReplicaCount()) {
            throw new ConfigurationException(file + ": the cluster was created with " + existing.getSiteCount()
                    + " site(s), shard_count " + existing.getShardCount() + " and replica_count "
                    + existing.getReplicaCount() + ", which cannot change");
        }
    }

    public Optional<NodeConfiguration> findNode(int nodeId) {
        return nodes.stream().filter(node -> node.nodeId() == nodeId).findFirst();
    }

    public NodeConfiguration getNode(String name) {
        return findNode(NodeId.parseName(name))
                .orElseThrow(() -> new ConfigurationException(file + " has no node " + name + "; its nodes are "
                        + nodes.stream().map(NodeConfiguration::getName).toList()));
    }

    /** Returns the addresses at which the nodes of {@code site} accept clients. */
    public List<InetSocketAddress> getClientAddresses(int site) {
        return nodes.stream()
                .filter(node -> node.getSite() == site)
                .map(node -> node.addresses().getClientAddress())
                .toList();
    }

    /** Returns the PEM certificate of the cluster's certificate authority, which nodes and clients trust. */
    public Path getAuthorityCertificateFile() {
        return file.resolveSibling("ca.pem");
    }

    /** Returns the private key that signs node certificates. No running node needs it. */
    public Path getAuthorityKeyFile() {
        return file.resolveSibling("ca.key");
    }

    public Path getCertificateFile(NodeConfiguration node) {
        return file.resolveSibling(node.getName() + ".pem");
    }

    public Path getKeyFile(NodeConfiguration node) {
        return file.resolveSibling(node.getName() + ".key");
    }

    /** Returns the list of node keys that have been replaced. It does not exist until one has. */
    public Path getRevokedKeysFile() {
        return file.resolveSibling(RevokedKeysFile.NAME);
    }

    /** Returns the file with the secret of the operator account. No running node needs it. */
    public Path getOperatorSecretFile() {
        return file.resolveSibling("operator.secret");
    }

    /** Returns the file with the hash against which nodes check the operator's secret. */
    public Path getOperatorHashFile() {
        return file.resolveSibling("operator.hash");
    }

    public String readOperatorSecret() {
        return readText(getOperatorSecretFile()).strip();
    }

    public String readOperatorHash() {
        return readText(getOperatorHashFile()).strip();
    }

    static String readText(Path file) {
        if (!Files.isRegularFile(file)) {
            throw new ConfigurationException(file + ": no such file");
        }
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new ConfigurationException(file + ": cannot be read as UTF-8 text: " + e, e);
        }
    }
}
