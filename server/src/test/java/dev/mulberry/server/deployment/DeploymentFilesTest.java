package dev.mulberry.server.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.node.control.SecretHash;
import dev.mulberry.server.TestClusters;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.tls.CertificateAuthority;
import dev.mulberry.server.tls.NodeTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
