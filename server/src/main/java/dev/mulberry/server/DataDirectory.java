package dev.mulberry.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.deployment.DirectoryAccess;
import dev.mulberry.server.tls.CertificateAuthority;
import dev.mulberry.storage.file.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Exclusive use of a node's data directory.
 *
 * <p>The restart rule makes an old or empty disk safe, but not the disk of another site or cluster, whose log could win
 * an election. So the directory records whose it is, and a node refuses any other.
 */
final class DataDirectory implements Closeable {
    /** Raise it whenever an earlier release would misread a file, or ignore one that it must not. */
    private static final String VERSION_PREFIX = "version=4 ";

    /**
     * Releases 0.1.0 to 0.5.0 wrote version 1, 0.6.0 version 2, and 0.7.0 version 3. Each refuses a later one before it
     * opens any data.
     */
    private static final List<String> ACCEPTED_VERSION_PREFIXES =
            List.of("version=1 ", "version=2 ", "version=3 ", VERSION_PREFIX);

    private final FileChannel lockChannel;

    private DataDirectory(FileChannel lockChannel) {
        this.lockChannel = lockChannel;
    }

    /** Creates the directory if it is missing. The operating system releases the lock when the process ends. */
    static DataDirectory lockDirectory(ClusterConfiguration cluster, NodeConfiguration node) throws IOException {
        Path directory = node.dataDirectory();
        DirectoryAccess.prepareDirectory(directory);
        FileChannel lockChannel = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
        try {
            if (lockChannel.tryLock() == null) {
                throw new ConfigurationException("data directory " + directory + " is in use by another process");
            }
            verifyIdentity(directory, formatIdentity(cluster, node));
        } catch (IOException | RuntimeException e) {
            lockChannel.close();
            throw e;
        }
        DirectoryAccess.startArchiveCheck(directory);
        return new DataDirectory(lockChannel);
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private static String formatIdentity(ClusterConfiguration cluster, NodeConfiguration node) {
        return "node=" + node.getName() + " sites="
                + cluster.topology().getSiteCount() + " shards="
                + cluster.topology().getShardCount() + " "
                + CertificateAuthority.readCertificate(cluster.getAuthorityCertificateFile())
                        .getSubjectX500Principal()
                        .getName();
    }

    /** The identity is stored twice, which tells a damaged file from a directory of another node. */
    private static void verifyIdentity(Path directory, String identity) throws IOException {
        String expected = VERSION_PREFIX + identity;
        List<Path> files = List.of(directory.resolve("identity"), directory.resolve("identity.copy"));
        SequencedMap<Path, String> textsByFile = new LinkedHashMap<>();
        for (Path file : files) {
            if (Files.exists(file)) {
                textsByFile.put(file, Files.readString(file, StandardCharsets.ISO_8859_1));
            }
        }
        List<String> acceptedTexts = ACCEPTED_VERSION_PREFIXES.stream()
                .map(prefix -> prefix + identity)
                .toList();
        if (!textsByFile.isEmpty()
                && textsByFile.values().stream().map(String::strip).noneMatch(acceptedTexts::contains)) {
            Map.Entry<Path, String> actual = textsByFile.firstEntry();
            throw new ConfigurationException(actual.getKey() + " says that the directory belongs to '"
                    + actual.getValue().strip() + "', but this is '" + expected + "'");
        }
        for (Path file : files) {
            if (!(expected + "\n").equals(textsByFile.get(file))) {
                DurableFiles.replaceFile(file, expected + "\n");
            }
        }
    }
}
