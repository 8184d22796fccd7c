package dev.mulberry.server.tls;

import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.protocol.Secrets;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.storage.file.DurableFiles;
import dev.mulberry.transport.RevokedKeysFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;

/** The certificate authority, node certificates and operator secret that lie beside a cluster file. */
public final class ClusterCredentials {
    private ClusterCredentials() {}

    /** Creates those that are missing or outdated and keeps the others, so that it can run again at any time. */
    public static void createMissingFiles(ClusterConfiguration cluster) throws IOException {
        CertificateAuthority authority =
                CertificateAuthority.openOrCreate(cluster.getAuthorityCertificateFile(), cluster.getAuthorityKeyFile());
        for (NodeConfiguration node : cluster.nodes()) {
            updateCertificate(cluster, node, authority);
        }
        RevokedKeys.signLines(cluster, authority);
        if (!Files.exists(cluster.getOperatorHashFile())) {
            replaceOperatorSecret(cluster);
        }
    }

    /** Generates a secret for the account {@code operator}. A node accepts it once it has the new hash file. */
    public static void replaceOperatorSecret(ClusterConfiguration cluster) throws IOException {
        String secret = Secrets.generateSecret();
        DurableFiles.replacePrivateFile(cluster.getOperatorSecretFile(), secret + "\n");
        DurableFiles.replaceFile(
                cluster.getOperatorHashFile(), SecretHash.hashSecret(secret).sha256() + "\n");
    }

    /**
     * A renewal keeps the key, so that old and new certificates work together. A node that changes its host gets a new
     * one.
     */
    private static void updateCertificate(
            ClusterConfiguration cluster, NodeConfiguration node, CertificateAuthority authority) throws IOException {
        Path certificateFile = cluster.getCertificateFile(node);
        Path keyFile = cluster.getKeyFile(node);
        if (Files.exists(certificateFile)) {
            X509Certificate certificate = CertificateAuthority.readCertificate(certificateFile);
            if (Files.exists(keyFile)
                    && CertificateAuthority.namesHost(certificate, node)
                    && !RevokedKeys.readHashes(cluster).contains(RevokedKeysFile.hashKey(certificate))) {
                if (CertificateAuthority.needsRenewal(certificate)) {
                    authority.issueCertificate(node, certificate.getPublicKey(), certificateFile);
                }
                return;
            }
            RevokedKeys.revokeKey(cluster, certificate);
            // The key is written first, so a crash must not leave the old certificate beside it.
            Files.delete(certificateFile);
        }
        authority.issueCertificate(
                node, CertificateAuthority.writeNewKey(keyFile).getPublic(), certificateFile);
    }
}
