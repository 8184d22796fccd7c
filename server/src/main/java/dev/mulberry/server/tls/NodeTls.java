package dev.mulberry.server.tls;

import static dev.mulberry.transport.HandshakeHandler.buildContext;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.transport.RevokedKeysFile;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.SSLException;

/** A node's TLS 1.3 contexts. Netty uses BoringSSL where its native library loads, and the JDK's TLS elsewhere. */
public record NodeTls(
        SslContext clientListenerContext,
        SslContext inboundPeerContext,
        SslContext outboundPeerContext,
        Instant certificateExpiry,
        String keyHash) {
    /** Without this ALPN name, a node of release 0.6.0 omits its identity from a hello to another site. */
    private static final String PEER_PROTOCOL = "mulberry-peer/4";

    private static final ApplicationProtocolConfig PEER_PROTOCOLS = new ApplicationProtocolConfig(
            ApplicationProtocolConfig.Protocol.ALPN,
            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
            PEER_PROTOCOL);

    /**
     * Reads the certificate and key of {@code node}.
     *
     * @throws ValidityPeriodException if the certificate has expired or is not yet valid
     * @throws ConfigurationException if they are unreadable, revoked, or of another node or cluster
     */
    public static NodeTls read(ClusterConfiguration cluster, NodeConfiguration node) {
        X509Certificate certificate = readVerifiedCertificate(cluster, node);
        File authorityFile = cluster.getAuthorityCertificateFile().toFile();
        File certificateFile = cluster.getCertificateFile(node).toFile();
        File keyFile = cluster.getKeyFile(node).toFile();
        try {
            return new NodeTls(
                    buildContext(SslContextBuilder.forServer(certificateFile, keyFile)),
                    buildContext(SslContextBuilder.forServer(certificateFile, keyFile)
                            .trustManager(authorityFile)
                            .applicationProtocolConfig(PEER_PROTOCOLS)
                            .clientAuth(ClientAuth.REQUIRE)),
                    // A peer is identified by the node name in its certificate, because nodes can share a host.
                    buildContext(SslContextBuilder.forClient()
                            .keyManager(certificateFile, keyFile)
                            .trustManager(authorityFile)
                            .applicationProtocolConfig(PEER_PROTOCOLS)
                            .endpointIdentificationAlgorithm(null)),
                    certificate.getNotAfter().toInstant(),
                    RevokedKeysFile.hashKey(certificate));
        } catch (SSLException | IllegalArgumentException e) {
            throw new ConfigurationException(
                    keyFile + ": not a readable private key for " + certificateFile + ": " + e.getCause(), e);
        }
    }

    private static X509Certificate readVerifiedCertificate(ClusterConfiguration cluster, NodeConfiguration node) {
        Path file = cluster.getCertificateFile(node);
        Path authorityFile = cluster.getAuthorityCertificateFile();
        X509Certificate certificate = CertificateAuthority.readCertificate(file);
        try {
            certificate.verify(
                    CertificateAuthority.readCertificate(authorityFile).getPublicKey());
            certificate.checkValidity();
        } catch (CertificateExpiredException | CertificateNotYetValidException e) {
            throw new ValidityPeriodException(
                    file + ": valid from " + certificate.getNotBefore().toInstant() + " to "
                            + certificate.getNotAfter().toInstant()
                            + ", which excludes this host's time. Correct the clock, or renew the certificate with mulberry init",
                    e);
        } catch (GeneralSecurityException e) {
            throw new ConfigurationException(file + ": not a valid certificate of " + authorityFile + ": " + e, e);
        }
        if (CertificateAuthority.getNodeId(certificate) != node.nodeId()) {
            throw new ConfigurationException(
                    file + ": issued to " + certificate.getSubjectX500Principal() + ", not to " + node.getName());
        }
        if (RevokedKeys.readHashes(cluster).contains(RevokedKeysFile.hashKey(certificate))) {
            throw new ConfigurationException(file + ": its key is listed in " + cluster.getRevokedKeysFile()
                    + "; install the certificate and key that replaced it");
        }
        var _ = CertificateAuthority.readKeyPair(certificate, cluster.getKeyFile(node));
        return certificate;
    }
}
