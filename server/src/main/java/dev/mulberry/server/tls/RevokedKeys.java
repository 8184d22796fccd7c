package dev.mulberry.server.tls;

import dev.mulberry.protocol.KeyRevocation;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.storage.file.DurableFiles;
import dev.mulberry.transport.RevokedKeysFile;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** A cluster's {@link RevokedKeysFile}. */
public final class RevokedKeys {
    /** Requires the line's end, so that a file that is being copied yields no truncated signature. */
    private static final Pattern SIGNED_LINE = Pattern.compile("([0-9a-f]{64}).* signature=([A-Za-z0-9+/=]{1,200})\\R");

    private RevokedKeys() {}

    /** Returns no hashes if the file does not exist, and throws {@link ConfigurationException} if it is unreadable. */
    public static Set<String> readHashes(ClusterConfiguration cluster) {
        return RevokedKeysFile.parseHashes(readText(cluster));
    }

    /** Returns the lines that have a signature, without verifying it. Throws like {@link #readHashes}. */
    public static List<KeyRevocation> readRevocations(ClusterConfiguration cluster) {
        return SIGNED_LINE
                .matcher(readText(cluster))
                .results()
                .map(line -> new KeyRevocation(line.group(1), line.group(2)))
                .toList();
    }

    /** Signs each line that has a key and no signature: a new one, or one of an earlier release. */
    static void signLines(ClusterConfiguration cluster, CertificateAuthority authority) throws IOException {
        String text = readText(cluster);
        StringBuilder signedText = new StringBuilder();
        for (String line : text.lines().toList()) {
            Set<String> hashes = RevokedKeysFile.parseHashes(line);
            signedText.append(line);
            if (hashes.size() == 1 && !SIGNED_LINE.matcher(line + "\n").find()) {
                signedText
                        .append(" signature=")
                        .append(authority
                                .signRevocation(hashes.iterator().next())
                                .signature());
            }
            signedText.append('\n');
        }
        if (!text.contentEquals(signedText)) {
            DurableFiles.replaceFile(cluster.getRevokedKeysFile(), signedText.toString());
        }
    }

    private static String readText(ClusterConfiguration cluster) {
        Path file = cluster.getRevokedKeysFile();
        try {
            return RevokedKeysFile.readText(file);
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
