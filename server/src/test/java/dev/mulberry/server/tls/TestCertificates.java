package dev.mulberry.server.tls;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Issues certificates that {@code mulberry init} never does. */
public final class TestCertificates {
    private TestCertificates() {}

    /** Replaces the certificate of {@code node} by one that expired a day ago. */
    public static void expireCertificate(ClusterConfiguration cluster, NodeConfiguration node) throws IOException {
        Path file = cluster.getCertificateFile(node);
        CertificateAuthority.openOrCreate(cluster.getAuthorityCertificateFile(), cluster.getAuthorityKeyFile())
                .issueCertificate(
                        node, CertificateAuthority.readCertificate(file).getPublicKey(), file, Duration.ofDays(-1));
    }
}
