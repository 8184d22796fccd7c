package dev.mulberry.server.tls;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.storage.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The file that lists replaced node keys, one a line: the SHA-256 hash of the public key, and the certificate's subject. */
public final class RevokedKeys {
    private static final Pattern KEY_HASH = Pattern.compile("[0-9a-f]{64}");

    private RevokedKeys() {}

    public static String hashKey(X509Certificate certificate) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256")
                            .digest(certificate.getPublicKey().getEncoded()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("this JDK lacks SHA-256", e);
        }
    }

    /** Returns no hashes if the file does not exist, and throws {@link ConfigurationException} if it is unreadable. */
    public static Set<String> readHashes(ClusterConfiguration cluster) {
        return KEY_HASH.matcher(readText(cluster.getRevokedKeysFile()))
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toUnmodifiableSet());
    }

    public static void revokeKey(ClusterConfiguration cluster, X509Certificate certificate) throws IOException {
        Path file = cluster.getRevokedKeysFile();
        String hash = hashKey(certificate);
        if (!readHashes(cluster).contains(hash)) {
            DurableFiles.replaceFile(file, readText(file) + hash + " " + certificate.getSubjectX500Principal() + "\n");
        }
    }

    private static String readText(Path file) {
        try {
            return Files.readString(file);
        } catch (NoSuchFileException _) {
            return "";
        } catch (IOException e) {
            throw new ConfigurationException(file + ": cannot be read: " + e, e);
        }
    }
}
