package dev.mulberry.server.tls;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.server.config.NodeConfiguration;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.CertificateBuilder.KeyUsage;
import io.netty.pkitesting.X509Bundle;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.UUID;
import java.util.concurrent.Callable;

/**
 * The private certificate authority of one cluster. It signs node certificates and nothing else, so any certificate
 * that it signed proves membership, and the certificate's common name is the node's identity.
 */
public final class CertificateAuthority {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    private static final Duration NODE_VALIDITY = Duration.ofDays(3 * 365);
    private static final Duration RENEWAL_PERIOD = Duration.ofDays(365);

    /** A node whose clock is far behind must still connect, or it could never learn that its clock is wrong. */
    private static final Duration BACKDATING = Duration.ofDays(2);

    private static final String COMMON_NAME_PREFIX = "CN=";

    private final X509Bundle bundle;

    private CertificateAuthority(X509Bundle bundle) {
        this.bundle = bundle;
    }

    /** Reads the authority from its two PEM files, or creates both if neither exists. */
    public static CertificateAuthority openOrCreate(Path certificateFile, Path keyFile) throws IOException {
        if (Files.exists(certificateFile) || Files.exists(keyFile)) {
            X509Certificate certificate = readCertificate(certificateFile);
            KeyPair keyPair = new KeyPair(certificate.getPublicKey(), readPrivateKey(keyFile));
            return new CertificateAuthority(X509Bundle.fromRootCertificateAuthority(certificate, keyPair));
        }
        CertificateBuilder builder = createBuilder("Mulberry cluster " + UUID.randomUUID(), AUTHORITY_VALIDITY)
                .setIsCertificateAuthority(true)
                .setKeyUsage(true, KeyUsage.keyCertSign);
        return new CertificateAuthority(writeBundle(builder::buildSelfSigned, certificateFile, keyFile));
    }

    /** Writes a new key and a certificate that names {@code node} and its host. */
    public void issueCertificate(NodeConfiguration node, Path certificateFile, Path keyFile) throws IOException {
        CertificateBuilder builder = createBuilder(node.getName(), NODE_VALIDITY)
                .setKeyUsage(true, KeyUsage.digitalSignature)
                .addExtendedKeyUsageServerAuth()
                .addExtendedKeyUsageClientAuth();
        String host = node.addresses().host();
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            builder.addSanIpAddress(host);
        } else {
            builder.addSanDnsName(host);
        }
        writeBundle(() -> builder.buildIssuedBy(bundle), certificateFile, keyFile);
    }

    /** Returns whether {@code certificateFile} exists, names the host of {@code node} and is far from its expiry. */
    static boolean isCurrent(NodeConfiguration node, Path certificateFile) throws IOException {
        if (!Files.exists(certificateFile)) {
            return false;
        }
        X509Certificate certificate = readCertificate(certificateFile);
        try {
            return certificate.getNotAfter().toInstant().isAfter(Instant.now().plus(RENEWAL_PERIOD))
                    && certificate.getSubjectAlternativeNames().stream()
                            .anyMatch(name -> name.contains(node.addresses().host()));
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot read the host names of " + certificateFile, e);
        }
    }

    /** Returns the node that a certificate of this kind identifies. The caller has verified its signature. */
    public static int getNodeId(X509Certificate certificate) {
        return NodeId.parseName(certificate.getSubjectX500Principal().getName().replace(COMMON_NAME_PREFIX, ""));
    }

    public static X509Certificate readCertificate(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigurationException(file + ": cannot be read as a PEM certificate: " + e, e);
        }
    }

    private static PrivateKey readPrivateKey(Path file) {
        try {
            byte[] encoded =
                    Base64.getMimeDecoder().decode(Files.readString(file).replaceAll("-----.*-----", ""));
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded));
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigurationException(file + ": cannot be read as a PEM private key: " + e, e);
        }
    }

    private static CertificateBuilder createBuilder(String commonName, Duration validity) {
        Instant now = Instant.now();
        return new CertificateBuilder()
                .ecp256()
                .subject(COMMON_NAME_PREFIX + commonName)
                .notBefore(now.minus(BACKDATING))
                .notAfter(now.plus(validity));
    }

    private static X509Bundle writeBundle(Callable<X509Bundle> signer, Path certificateFile, Path keyFile)
            throws IOException {
        X509Bundle signed;
        try {
            signed = signer.call();
        } catch (Exception e) {
            throw new IOException("cannot sign " + certificateFile + ": " + e, e);
        }
        PrivateFiles.createFile(keyFile, signed.getPrivateKeyPEM());
        Files.writeString(certificateFile, signed.getCertificatePEM());
        return signed;
    }
}
