package dev.mulberry.server.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.server.TestClusters;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.tls.CertificateAuthority;
import dev.mulberry.server.tls.NodeTls;
import dev.mulberry.server.tls.RevokedKeys;
import dev.mulberry.server.tls.ValidityPeriodException;
import dev.mulberry.transport.RevokedKeysFile;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.Extension;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeploymentFilesTest {
    @TempDir
    private Path directory;

    private Path clusterFile;
    private Path output;
    private ClusterConfiguration cluster;

    @BeforeEach
    void writeDeployment() throws IOException {
        clusterFile = TestClusters.writeClusterFile(directory, "a1", "a2", "a3");
        output = directory.resolve("output");
        cluster = DeploymentFiles.writeFiles(clusterFile, output);
    }

    @Test
    void givesANodeNoSecretButItsOwnKey() {
        assertThat(output.resolve("nodes/a2").toFile().list())
                .containsExactlyInAnyOrder(
                        "cluster.toml", "ca.pem", "a2.pem", "a2.key", "operator.hash", "mulberry.service");
        assertThat(output.resolve("nodes/a2/mulberry.service")).content().contains("--name a2");
        assertThat(new SecretHash(cluster.readOperatorHash()).matchesSecret(cluster.readOperatorSecret()))
                .isTrue();
    }

    @Test
    void replacesCopiesOfAnEarlierReleaseThatHaveARemovedKey() throws IOException {
        String currentText = Files.readString(clusterFile);
        String earlierText = currentText.replace("[nodes.a1]", "[nodes.a1]\nbackground_apply = true");
        List<Path> copies = List.of(output.resolve("cluster.toml"), output.resolve("nodes/a2/cluster.toml"));
        for (Path copy : copies) {
            Files.writeString(copy, earlierText);
        }
        assertThatThrownBy(() -> DeploymentFiles.writeFiles(copies.getFirst(), output))
                .hasMessageContaining("background_apply is not a known key");

        DeploymentFiles.writeFiles(clusterFile, output);

        assertThat(copies).allSatisfy(copy -> assertThat(copy).hasContent(currentText));
    }

    @Test
    void letsOnlyTheOwnerReadSecrets() throws IOException {
        for (String name : List.of("ca.key", "operator.secret", "a1.key", "nodes/a1/a1.key")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(output.resolve(name))))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void addsANodeWithoutChangingExistingCredentials() throws IOException {
        String authority = Files.readString(output.resolve("ca.pem"));
        String key = Files.readString(output.resolve("nodes/a1/a1.key"));
        String secret = cluster.readOperatorSecret();

        DeploymentFiles.writeFiles(TestClusters.writeClusterFile(directory, "a1", "a2", "a3", "a4"), output);

        ClusterConfiguration installed = ClusterConfiguration.read(output.resolve("nodes/a4/cluster.toml"));
        assertThat(NodeTls.read(installed, installed.getNode("a4"))).isNotNull();
        assertThat(installed.getAuthorityCertificateFile()).hasContent(authority);
        assertThat(output.resolve("nodes/a1/a1.key")).hasContent(key);
        assertThat(cluster.readOperatorSecret()).isEqualTo(secret);
    }

    @Test
    void reissuesTheCertificateOfANodeWhoseHostChanged() throws Exception {
        Files.writeString(clusterFile, Files.readString(clusterFile).replace("127.0.0.1", "localhost"));

        DeploymentFiles.writeFiles(clusterFile, output);

        assertThat(CertificateAuthority.readCertificate(output.resolve("nodes/a1/a1.pem"))
                        .getSubjectAlternativeNames())
                .containsExactly(List.of(2, "localhost"));
    }

    @ParameterizedTest
    @CsvSource({"2001:DB8::1, 2001:db8:0:0:0:0:0:1", "[::1], 0:0:0:0:0:0:0:1", "A1.example.com., a1.example.com"})
    void issuesOneUsableCertificateForEachSpellingOfAHost(String host, String expectedName) throws Exception {
        Files.writeString(clusterFile, Files.readString(clusterFile).replace("127.0.0.1", host));
        DeploymentFiles.writeFiles(clusterFile, output);
        X509Certificate certificate = CertificateAuthority.readCertificate(output.resolve("a1.pem"));

        DeploymentFiles.writeFiles(clusterFile, output);

        assertThat(certificate.getSubjectAlternativeNames().iterator().next().get(1))
                .isEqualTo(expectedName);
        assertThat(CertificateAuthority.readCertificate(output.resolve("a1.pem")))
                .isEqualTo(certificate);
    }

    @ParameterizedTest
    @ValueSource(strings = {"option", "host", "a1.key", "a1.pem"})
    void revokesAReplacedKeyAtEveryNode(String cause) throws IOException {
        Path oldFile = Files.copy(output.resolve("a1.pem"), directory.resolve("old.pem"));
        switch (cause) {
            case "option" -> DeploymentFiles.replaceNodeKey(cluster, "a1");
            case "host" ->
                Files.writeString(clusterFile, Files.readString(clusterFile).replace("a1]", "a1]\nhost = 'localhost'"));
            default -> Files.delete(output.resolve(cause));
        }

        DeploymentFiles.writeFiles(clusterFile, output);

        assertThat(RevokedKeys.readHashes(ClusterConfiguration.read(output.resolve("nodes/a3/cluster.toml"))))
                .containsExactly(RevokedKeysFile.hashKey(CertificateAuthority.readCertificate(oldFile)));
        assertThat(RevokedKeys.readRevocations(ClusterConfiguration.read(output.resolve("nodes/a3/cluster.toml"))))
                .singleElement()
                .matches(revocation -> revocation.isSignedBy(
                        CertificateAuthority.readCertificate(cluster.getAuthorityCertificateFile())
                                .getPublicKey()));
        assertThat(NodeTls.read(cluster, cluster.getNode("a1"))).isNotNull();
        Files.copy(oldFile, output.resolve("a1.pem"), StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(() -> NodeTls.read(cluster, cluster.getNode("a1"))).hasMessageContaining("revoked-keys");
    }

    @ParameterizedTest
    @ValueSource(ints = {-10, 10})
    void blamesTheClockForAValidityPeriodAndRenewsWithTheSameKey(int startDayOffset) throws Exception {
        X509Bundle authority = installAuthority();
        Instant start = Instant.now().plus(Duration.ofDays(startDayOffset));
        X509Bundle node = new CertificateBuilder()
                .subject("CN=a1")
                .addSanIpAddress("127.0.0.1")
                .notBefore(start)
                .notAfter(start.plus(Duration.ofDays(1)))
                .buildIssuedBy(authority);
        Files.writeString(output.resolve("a1.pem"), node.getCertificatePEM());
        Files.writeString(output.resolve("a1.key"), node.getPrivateKeyPEM());
        assertThatThrownBy(() -> NodeTls.read(cluster, cluster.getNode("a1")))
                .isInstanceOf(ValidityPeriodException.class)
                .hasMessageContaining("Correct the clock");

        DeploymentFiles.writeFiles(clusterFile, output);

        assertThat(NodeTls.read(cluster, cluster.getNode("a1")).certificateExpiry())
                .isAfter(Instant.now().plus(Duration.ofDays(1000)));
        assertThat(output.resolve("a1.key")).hasContent(node.getPrivateKeyPEM());
        assertThat(cluster.getRevokedKeysFile()).doesNotExist();
    }

    @Test
    void renewsACertificateThatWasIssuedWithAFastClock() throws Exception {
        X509Bundle authority = installAuthority();
        Instant start = Instant.now().plus(Duration.ofDays(10));
        X509Bundle node = new CertificateBuilder()
                .subject("CN=a1")
                .addSanIpAddress("127.0.0.1")
                .notBefore(start)
                .notAfter(start.plus(Duration.ofDays(1000)))
                .addExtensionOctetString(
                        Extension.authorityKeyIdentifier.getId(),
                        false,
                        new AuthorityKeyIdentifier(new byte[20]).getEncoded())
                .buildIssuedBy(authority);
        Files.writeString(output.resolve("a1.pem"), node.getCertificatePEM());
        Files.writeString(output.resolve("a1.key"), node.getPrivateKeyPEM());

        DeploymentFiles.writeFiles(clusterFile, output);

        assertThat(CertificateAuthority.readCertificate(output.resolve("a1.pem"))
                        .getNotBefore()
                        .toInstant())
                .isBefore(Instant.now());
    }

    @Test
    void refusesToChangeTheShardCount() throws IOException {
        Files.writeString(clusterFile, "cluster.shard_count = 8\n" + Files.readString(clusterFile));

        assertThatThrownBy(() -> DeploymentFiles.writeFiles(clusterFile, output))
                .hasMessageContaining("shard_count 64");
    }

    @Test
    void namesACertificateThatWasInstalledForAnotherNode() throws IOException {
        Files.copy(output.resolve("a2.pem"), output.resolve("a1.pem"), StandardCopyOption.REPLACE_EXISTING);

        assertThatThrownBy(() -> NodeTls.read(cluster, cluster.getNode("a1")))
                .hasMessageContaining("issued to CN=a2, not to a1");
    }

    @Test
    void namesAKeyThatDoesNotMatchItsCertificate() throws IOException {
        Files.copy(output.resolve("a2.key"), output.resolve("a1.key"), StandardCopyOption.REPLACE_EXISTING);

        assertThatThrownBy(() -> NodeTls.read(cluster, cluster.getNode("a1")))
                .hasMessageContaining("a1.key: not the key of the certificate");
    }

    @Test
    void addsKeyIdentifiersWithoutInvalidatingTheInstalledAuthority() throws Exception {
        X509Bundle installed = installAuthority();
        Files.delete(output.resolve("a1.pem"));

        DeploymentFiles.writeFiles(clusterFile, output);

        X509Certificate authority = CertificateAuthority.readCertificate(output.resolve("ca.pem"));
        X509Certificate node = CertificateAuthority.readCertificate(output.resolve("a1.pem"));
        assertThat(authority.getNonCriticalExtensionOIDs()).contains(Extension.subjectKeyIdentifier.getId());
        assertThat(node.getNonCriticalExtensionOIDs()).contains(Extension.authorityKeyIdentifier.getId());
        for (X509Certificate trusted : List.of(authority, installed.getCertificate())) {
            PKIXParameters parameters = new PKIXParameters(Set.of(new TrustAnchor(trusted, null)));
            parameters.setRevocationEnabled(false);
            CertPathValidator.getInstance("PKIX")
                    .validate(CertificateFactory.getInstance("X.509").generateCertPath(List.of(node)), parameters);
        }
    }

    @Test
    void givesEveryNodeTheHashOfARotatedOperatorSecret() throws IOException {
        String previousSecret = cluster.readOperatorSecret();

        DeploymentFiles.rotateOperatorSecret(cluster);

        assertThat(cluster.readOperatorSecret()).isNotEqualTo(previousSecret);
        assertThat(output.resolve("nodes/a3/operator.hash"))
                .hasContent(SecretHash.hashSecret(cluster.readOperatorSecret()).sha256());
    }

    @Test
    void resolvesARelativeDataDirectoryOnTheNodesHost() throws IOException {
        Files.writeString(
                clusterFile, "cluster.replica_count = 1\n[nodes.a1]\nhost = 'localhost'\ndata_directory = 'data%1'\n");

        DeploymentFiles.writeFiles(clusterFile, directory.resolve("other"));

        assertThat(directory.resolve("other/nodes/a1/mulberry.service"))
                .content()
                .contains("ReadWritePaths=\"/etc/mulberry/data%%1\"");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "# default | RuntimeDirectory=\"mulberry\"",
                "runtime_directory = '/run/venue/{name}' | RuntimeDirectory=\"venue/a1\"",
                "runtime_directory = '/dev/shm/venue' | ReadWritePaths=\"-/dev/shm/venue\""
            })
    void unitKeepsTheRuntimeDirectoryAcrossAStop(String setting, String expectedLine) throws IOException {
        Files.writeString(clusterFile, "cluster.replica_count = 1\n[nodes.a1]\nhost = 'localhost'\n" + setting);

        DeploymentFiles.writeFiles(clusterFile, directory.resolve("other"));

        assertThat(Files.readAllLines(directory.resolve("other/nodes/a1/mulberry.service")))
                .contains(expectedLine, "RuntimeDirectoryPreserve=yes", "RuntimeDirectoryMode=0700");
    }

    private X509Bundle installAuthority() throws Exception {
        X509Bundle installed = new CertificateBuilder()
                .subject("CN=Mulberry cluster 1")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        Files.writeString(output.resolve("ca.pem"), installed.getCertificatePEM());
        Files.writeString(output.resolve("ca.key"), installed.getPrivateKeyPEM());
        return installed;
    }
}
