package dev.mulberry.server.tls;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.KeyRevocation;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.storage.file.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * The private certificate authority of one cluster. It signs no certificates but those of nodes, so any certificate
 * that it signed proves membership, and the certificate's common name is the node's identity.
 */
public final class CertificateAuthority {
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    private static final Duration NODE_VALIDITY = Duration.ofDays(3 * 365);
    private static final Duration RENEWAL_PERIOD = Duration.ofDays(365);

    /** A node whose clock is far behind must still connect, or it could never learn that its clock is wrong. */
    private static final Duration BACKDATING = Duration.ofDays(2);

    private static final String COMMON_NAME_PREFIX = "CN=";
    private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";
    private static final int SERIAL_NUMBER_BITS = 128;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final X500Principal name;
    private final KeyPair keyPair;

    private CertificateAuthority(X500Principal name, KeyPair keyPair) {
        this.name = name;
        this.keyPair = keyPair;
    }

    /**
     * Reads the authority from its two PEM files, or creates both if neither exists. A certificate without a key
     * identifier is signed again with the same name and key, so copies of it that are in use stay valid.
     */
    public static CertificateAuthority openOrCreate(Path certificateFile, Path keyFile) throws IOException {
        if (!Files.exists(certificateFile) && !Files.exists(keyFile)) {
            X500Principal name = new X500Principal(COMMON_NAME_PREFIX + "Mulberry cluster " + UUID.randomUUID());
            new CertificateAuthority(name, writeNewKey(keyFile)).writeOwnCertificate(certificateFile);
        }
        X509Certificate certificate = readCertificate(certificateFile);
        CertificateAuthority authority =
                new CertificateAuthority(certificate.getSubjectX500Principal(), readKeyPair(certificate, keyFile));
        if (certificate.getExtensionValue(Extension.subjectKeyIdentifier.getId()) == null) {
            authority.writeOwnCertificate(certificateFile);
        }
        return authority;
    }

    /** Writes a certificate for {@code key} that names {@code node} and its host. */
    void issueCertificate(NodeConfiguration node, PublicKey key, Path certificateFile) throws IOException {
        issueCertificate(node, key, certificateFile, NODE_VALIDITY);
    }

    void issueCertificate(NodeConfiguration node, PublicKey key, Path certificateFile, Duration validity)
            throws IOException {
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X500Principal subject = new X500Principal(COMMON_NAME_PREFIX + node.getName());
        X509v3CertificateBuilder builder = createBuilder(subject, key, validity)
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, getHostNames(node));
        writeCertificate(builder, certificateFile);
    }

    KeyRevocation signRevocation(String keyHash) throws IOException {
        try {
            return KeyRevocation.signKeyHash(keyHash, keyPair.getPrivate());
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot sign the revocation of key " + keyHash + ": " + e, e);
        }
    }

    /** Compares the encoded names, because an IPv6 address has many spellings. */
    static boolean namesHost(X509Certificate certificate, NodeConfiguration node) {
        byte[] extension = certificate.getExtensionValue(Extension.subjectAlternativeName.getId());
        return extension != null
                && GeneralNames.getInstance(
                                ASN1OctetString.getInstance(extension).getOctets())
                        .equals(getHostNames(node));
    }

    /**
     * Returns whether {@code certificate} is near its expiry or not yet valid, or lacks an extension that strict
     * clients require.
     */
    static boolean needsRenewal(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant().isBefore(Instant.now().plus(RENEWAL_PERIOD))
                || certificate.getNotBefore().toInstant().isAfter(Instant.now())
                || certificate.getExtensionValue(Extension.authorityKeyIdentifier.getId()) == null;
    }

    private static GeneralNames getHostNames(NodeConfiguration node) {
        String host = node.addresses().host();
        return new GeneralNames(
                new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host));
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

    /** Reads the private key of {@code certificate}. The key of another certificate would fail every handshake. */
    static KeyPair readKeyPair(X509Certificate certificate, Path file) {
        try (PEMParser parser =
                new PEMParser(new StringReader(Files.readString(file).replace("\uFEFF", "")))) {
            if (!(parser.readObject() instanceof PrivateKeyInfo keyInfo)) {
                throw new IOException("its first block is not an unencrypted PKCS #8 PRIVATE KEY");
            }
            PrivateKey key =
                    KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(keyInfo.getEncoded()));
            Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            if (!signature.verify(signed)) {
                throw new ConfigurationException(
                        file + ": not the key of the certificate beside it; install both files together");
            }
            return new KeyPair(certificate.getPublicKey(), key);
        } catch (IOException | GeneralSecurityException | DecoderException e) {
            throw new ConfigurationException(file + ": cannot be read as a PEM private key: " + e, e);
        }
    }

    private void writeOwnCertificate(Path file) throws IOException {
        X509v3CertificateBuilder builder = createBuilder(name, keyPair.getPublic(), AUTHORITY_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(true))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        writeCertificate(builder, file);
    }

    /**
     * RFC 5280 requires the key identifiers, and a client that verifies strictly refuses a certificate without them.
     */
    private X509v3CertificateBuilder createBuilder(X500Principal subject, PublicKey key, Duration validity)
            throws IOException {
        Instant now = Instant.now();
        BigInteger serialNumber = new BigInteger(SERIAL_NUMBER_BITS, RANDOM);
        return new JcaX509v3CertificateBuilder(
                        name,
                        serialNumber,
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(validity)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier, false, new SubjectKeyIdentifier(computeKeyIdentifier(key)))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new AuthorityKeyIdentifier(computeKeyIdentifier(keyPair.getPublic())));
    }

    private void writeCertificate(X509v3CertificateBuilder builder, Path file) throws IOException {
        try {
            ContentSigner signer = new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(keyPair.getPrivate());
            DurableFiles.replaceFile(
                    file, formatPem("CERTIFICATE", builder.build(signer).getEncoded()));
        } catch (OperatorCreationException e) {
            throw new IOException("cannot sign " + file + ": " + e, e);
        }
    }

    static KeyPair writeNewKey(Path file) throws IOException {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair generated = generator.generateKeyPair();
            DurableFiles.replacePrivateFile(
                    file, formatPem("PRIVATE KEY", generated.getPrivate().getEncoded()));
            return generated;
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot generate " + file + ": " + e, e);
        }
    }

    private static byte[] computeKeyIdentifier(PublicKey key) {
        return new BcX509ExtensionUtils()
                .createSubjectKeyIdentifier(SubjectPublicKeyInfo.getInstance(key.getEncoded()))
                .getKeyIdentifier();
    }

    private static String formatPem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }
}
