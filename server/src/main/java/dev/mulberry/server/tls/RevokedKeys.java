package dev.mulberry.server.tls;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.storage.file.DurableFiles;
import dev.mulberry.transport.RevokedKeysFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Set;

/** A cluster's {@link RevokedKeysFile}. */
public final class RevokedKeys {
    private RevokedKeys() {}

    /** Returns no hashes if the file does not exist, and throws {@link ConfigurationException} if it is unreadable. */
    public static Set<String> readHashes(ClusterConfiguration cluster) {
        Path file = cluster.getRevokedKeysFile();
        try {
            return RevokedKeysFile.readHashes(file);
        } catch (IOException e) {
            throw new ConfigurationException(file + ": cannot be read: " + e, e);
        }
    }

    public static void revokeKey(ClusterConfiguration cluster, X509Certificate certificate) throws IOException {
        Path file = cluster.getRevokedKeysFile();
        String hash = RevokedKeysFile.hashKey(certificate);
        if (!readHashes(cluster).contains(hash)) {
            DurableFiles.replaceFile(
                    file, RevokedKeysFile.readText(file) + hash + " " + certificate.getSubjectX500Principal() + "\n");
        }
    }
}
