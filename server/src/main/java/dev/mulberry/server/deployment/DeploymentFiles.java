package dev.mulberry.server.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.continuity.RuntimeDirectory;
import dev.mulberry.server.tls.CertificateAuthority;
import dev.mulberry.server.tls.ClusterCredentials;
import dev.mulberry.server.tls.RevokedKeys;
import dev.mulberry.storage.file.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Turns a cluster file into the operator's directory, which holds the authority's key and the operator's secret, and a
 * subdirectory for each node, which holds no secret but that node's own key.
 */
public final class DeploymentFiles {
    private static final String UNIT_FILE_NAME = "mulberry.service";
    private static final String ADDED_FILE_NAME = "added-node";
    private static final Path INSTALLED_DIRECTORY = Path.of("/etc/mulberry");
    private static final Path SYSTEMD_RUNTIME_ROOT = Path.of("/run");

    private DeploymentFiles() {}

    /** Creates or updates {@code outputDirectory}, keeping its credentials. Returns the configuration found there. */
    public static ClusterConfiguration writeFiles(Path clusterFile, Path outputDirectory) throws IOException {
        ClusterConfiguration requested = ClusterConfiguration.read(clusterFile);
        requireNtpServersIfNew(requested, outputDirectory);
        Path file = DurableFiles.createDirectories(outputDirectory).resolve(ClusterConfiguration.FILE_NAME);
        ClusterConfiguration previous = Files.exists(file) ? ClusterConfiguration.readEarlierCopy(file) : requested;
        List<ClusterConfiguration> earlierRuns = Files.exists(file) ? readEarlierRuns(previous) : List.of();
        earlierRuns.forEach(earlier -> requested.requireSameShape(earlier.topology()));
        for (NodeConfiguration node : requested.nodes()) {
            if (earlierRuns.stream()
                            .anyMatch(earlier -> earlier.findNode(node.nodeId()).isEmpty())
                    || (Files.exists(file) && lacksCredentials(previous, node))) {
                Path directory = DurableFiles.createDirectories(getNodeDirectory(previous, node));
                Files.writeString(directory.resolve(ADDED_FILE_NAME), "This node joins a site that already exists.\n");
            }
        }
        ClusterConfiguration cluster = ClusterConfiguration.read(Files.copy(clusterFile, file, REPLACE_EXISTING));
        for (NodeConfiguration node : cluster.nodes()) {
            revokeDeletedCertificate(cluster, node);
        }
        ClusterCredentials.createMissingFiles(cluster);
        writeNodeDirectories(cluster);
        return cluster;
    }

    /** Replaces the secret of the account {@code operator}, and its hash in each node's directory. */
    public static void rotateOperatorSecret(ClusterConfiguration cluster) throws IOException {
        ClusterCredentials.replaceOperatorSecret(cluster);
        writeNodeDirectories(cluster);
    }

    /** Revokes the key of the node {@code nodeName}, and gives it a new key and certificate. */
    public static void replaceNodeKey(ClusterConfiguration cluster, String nodeName) throws IOException {
        RevokedKeys.revokeKey(
                cluster, CertificateAuthority.readCertificate(cluster.getCertificateFile(cluster.getNode(nodeName))));
        ClusterCredentials.createMissingFiles(cluster);
        writeNodeDirectories(cluster);
    }

    public static Path getNodeDirectory(ClusterConfiguration cluster, NodeConfiguration node) {
        return cluster.file().resolveSibling("nodes").resolve(node.getName());
    }

    /**
     * Returns whether {@code node} was added after the first run. {@code cluster} is the node's copy or the operator's.
     */
    public static boolean isAddedNode(ClusterConfiguration cluster, NodeConfiguration node) {
        return Files.exists(cluster.file().resolveSibling(ADDED_FILE_NAME))
                || Files.exists(getNodeDirectory(cluster, node).resolve(ADDED_FILE_NAME));
    }

    /**
     * The cluster file may already be in {@code outputDirectory}, so it is the authority's certificate that shows an
     * earlier run.
     */
    private static void requireNtpServersIfNew(ClusterConfiguration requested, Path outputDirectory) {
        if (requested.ntpServers().isEmpty()
                && requested.topology().getSiteCount() > 1
                && !Files.exists(outputDirectory.resolve(
                        requested.getAuthorityCertificateFile().getFileName()))
                && !hasSingleHost(requested)) {
            throw new ConfigurationException(requested.file()
                    + ": a new cluster of several sites needs cluster.ntp_servers. Without an outside time source, the nodes"
                    + " cannot tell which site's clock is wrong, so a site can stop filling although every clock is within"
                    + " 300 ms. List three or more NTP servers that every node can reach");
        }
    }

    private static boolean hasSingleHost(ClusterConfiguration cluster) {
        List<String> hosts = cluster.nodes().stream()
                .map(node -> node.addresses().host())
                .distinct()
                .toList();
        return hosts.size() == 1
                || cluster.nodes().stream()
                        .map(node -> node.addresses().getClientAddress())
                        .allMatch(address ->
                                !address.isUnresolved() && address.getAddress().isLoopbackAddress());
    }

    /** The operator may have edited the file of {@code output} itself. Each node's copy still shows the last run. */
    private static List<ClusterConfiguration> readEarlierRuns(ClusterConfiguration output) {
        return Stream.concat(
                        Stream.of(output),
                        output.nodes().stream()
                                .map(node -> getNodeDirectory(output, node).resolve(ClusterConfiguration.FILE_NAME))
                                .filter(Files::exists)
                                .map(ClusterConfiguration::readEarlierCopy))
                .toList();
    }

    /**
     * Returns whether an earlier run finished its credentials, of which the operator's hash is the last, without
     * {@code node}.
     */
    private static boolean lacksCredentials(ClusterConfiguration output, NodeConfiguration node) {
        return Files.exists(output.getOperatorHashFile())
                && Stream.of(output.getCertificateFile(node), output.getKeyFile(node), getNodeDirectory(output, node))
                        .noneMatch(Files::exists);
    }

    /** A certificate that the operator deleted is replaced, and only its copy for the node still shows its key. */
    private static void revokeDeletedCertificate(ClusterConfiguration cluster, NodeConfiguration node)
            throws IOException {
        Path file = cluster.getCertificateFile(node);
        Path copy = getNodeDirectory(cluster, node).resolve(file.getFileName());
        if (!Files.exists(file) && Files.exists(copy)) {
            RevokedKeys.revokeKey(cluster, CertificateAuthority.readCertificate(copy));
        }
    }

    private static void writeNodeDirectories(ClusterConfiguration cluster) throws IOException {
        for (NodeConfiguration node : cluster.nodes()) {
            writeNodeDirectory(cluster, node);
        }
    }

    private static void writeNodeDirectory(ClusterConfiguration cluster, NodeConfiguration node) throws IOException {
        Path directory = DurableFiles.createDirectories(getNodeDirectory(cluster, node));
        for (Path file : List.of(
                cluster.file(),
                cluster.getAuthorityCertificateFile(),
                cluster.getOperatorHashFile(),
                cluster.getCertificateFile(node))) {
            Files.copy(file, directory.resolve(file.getFileName()), REPLACE_EXISTING);
        }
        Path revokedKeysFile = cluster.getRevokedKeysFile();
        if (Files.exists(revokedKeysFile)) {
            Files.copy(revokedKeysFile, directory.resolve(revokedKeysFile.getFileName()), REPLACE_EXISTING);
        }
        Path keyFile = directory.resolve(cluster.getKeyFile(node).getFileName());
        Files.deleteIfExists(keyFile);
        DurableFiles.createPrivateFile(keyFile, Files.readString(cluster.getKeyFile(node)));
        Files.writeString(directory.resolve(UNIT_FILE_NAME), formatUnit(cluster, node));
    }

    private static String formatUnit(ClusterConfiguration cluster, NodeConfiguration node) throws IOException {
        Path runtimeDirectory =
                getInstalledPath(cluster, node.runtimeDirectory().orElse(RuntimeDirectory.SERVICE_PATH));
        // systemd creates only directories below /run.
        String runtimeSetting = runtimeDirectory.startsWith(SYSTEMD_RUNTIME_ROOT)
                ? "RuntimeDirectory=\"" + escapeSpecifiers(SYSTEMD_RUNTIME_ROOT.relativize(runtimeDirectory)) + "\""
                : "ReadWritePaths=\"-" + escapeSpecifiers(runtimeDirectory) + "\"";
        try (InputStream template = Objects.requireNonNull(DeploymentFiles.class.getResourceAsStream(UNIT_FILE_NAME))) {
            return new String(template.readAllBytes(), UTF_8)
                    .replace("{name}", node.getName())
                    .replace("{runtime_setting}", runtimeSetting)
                    .replace("{data_directory}", escapeSpecifiers(getInstalledPath(cluster, node.dataDirectory())));
        }
    }

    /** A relative path starts at the cluster file, which is elsewhere on the node's host. */
    private static Path getInstalledPath(ClusterConfiguration cluster, Path path) {
        Path localDirectory = Objects.requireNonNull(
                cluster.file().toAbsolutePath().normalize().getParent());
        return path.startsWith(localDirectory) ? INSTALLED_DIRECTORY.resolve(localDirectory.relativize(path)) : path;
    }

    private static String escapeSpecifiers(Path path) {
        return path.toString().replace("%", "%%");
    }
}
