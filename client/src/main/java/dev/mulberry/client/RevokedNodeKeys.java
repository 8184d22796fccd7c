package dev.mulberry.client;

import dev.mulberry.protocol.KeyRevocation;
import dev.mulberry.transport.RevokedKeysFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The node keys that get no secret: those in the file beside the authority's certificate, and those that any node has
 * reported. Thread-safe.
 */
final class RevokedNodeKeys {
    private final Path file;
    private final List<PublicKey> authorityKeys;
    private final Set<String> reportedHashes = ConcurrentHashMap.newKeySet();

    RevokedNodeKeys(Path authorityCertificateFile) throws IOException {
        file = authorityCertificateFile.resolveSibling(RevokedKeysFile.NAME);
        try (InputStream input = Files.newInputStream(authorityCertificateFile)) {
            authorityKeys = CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                    .map(Certificate::getPublicKey)
                    .toList();
        } catch (CertificateException e) {
            throw new IOException("cannot read " + authorityCertificateFile + ": " + e.getMessage(), e);
        }
    }

    /**
     * Ignores {@code revocation} unless the authority has signed it. A leaked key's holder could otherwise revoke all
     * other keys.
     */
    void addRevocation(KeyRevocation revocation) {
        if (!reportedHashes.contains(revocation.keyHash())
                && authorityKeys.stream().anyMatch(revocation::isSignedBy)) {
            reportedHashes.add(revocation.keyHash());
        }
    }

    /** Throws if the key of {@code certificate} is revoked, or the file exists and is unreadable. */
    void requireValidKey(Certificate certificate) throws IOException {
        String keyHash = RevokedKeysFile.hashKey(certificate);
        if (reportedHashes.contains(keyHash)) {
            throw new IOException("the node's key is revoked, as another node has reported");
        }
        Set<String> listedHashes;
        try {
            listedHashes = RevokedKeysFile.readHashes(file);
        } catch (IOException e) {
            throw new IOException("cannot check the node's key against " + file + ": " + e, e);
        }
        if (listedHashes.contains(keyHash)) {
            throw new IOException("the node's key is listed in " + file);
        }
    }
}
