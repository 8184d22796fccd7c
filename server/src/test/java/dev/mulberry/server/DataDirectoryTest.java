package dev.mulberry.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    @TempDir
    private Path directory;

    @Test
    void letsOnlyTheOwnerEnterTheDirectory() throws IOException {
        ClusterConfiguration cluster = TestClusters.createCluster(directory);

        DataDirectory.lockDirectory(cluster, cluster.getNode("a1")).close();

        assertThat(Files.getPosixFilePermissions(directory.resolve("data/a1")))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void refusesTheDiskOfAnotherNode() throws IOException {
        ClusterConfiguration cluster = TestClusters.createCluster(directory);
        DataDirectory.lockDirectory(cluster, cluster.getNode("a1")).close();
        DataDirectory.lockDirectory(cluster, cluster.getNode("a1")).close();

        Files.move(directory.resolve("data/a1"), directory.resolve("data/a2"));

        assertThatThrownBy(() -> DataDirectory.lockDirectory(cluster, cluster.getNode("a2")))
                .hasMessageContaining("belongs to 'version=4 node=a1");
    }

    @Test
    void refusesTheDiskOfAnotherCluster() throws IOException {
        ClusterConfiguration staging = TestClusters.createCluster(directory.resolve("staging"));
        ClusterConfiguration production = TestClusters.createCluster(directory.resolve("production"));
        DataDirectory.lockDirectory(staging, staging.getNode("a1")).close();

        Files.move(directory.resolve("staging/data"), directory.resolve("production/data"));

        assertThatThrownBy(() -> DataDirectory.lockDirectory(production, production.getNode("a1")))
                .hasMessageContaining("belongs to");
    }

    /** Releases up to 0.5.0 accept only version 1, and release 0.6.0 only versions 1 and 2. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void raisesTheVersionSoThatEarlierReleasesRefuseTheDirectory(int version) throws IOException {
        ClusterConfiguration cluster = TestClusters.createCluster(directory);
        Path file = createIdentityOfVersion(cluster, version);
        String previousIdentity = Files.readString(file);

        try (var _ = DataDirectory.lockDirectory(cluster, cluster.getNode("a1"))) {
            assertThat(file).hasContent(previousIdentity.replace("version=" + version, "version=4"));
        }
    }

    @Test
    void leavesTheVersionOfARefusedDirectoryUnchanged() throws IOException {
        ClusterConfiguration cluster = TestClusters.createCluster(directory);
        String previousIdentity = Files.readString(createIdentityOfVersion(cluster, 1));
        Files.move(directory.resolve("data/a1"), directory.resolve("data/a2"));

        assertThatThrownBy(() -> DataDirectory.lockDirectory(cluster, cluster.getNode("a2")))
                .hasMessageContaining("belongs to 'version=1 node=a1");
        assertThat(directory.resolve("data/a2/identity")).hasContent(previousIdentity);
    }

    @Test
    void refusesTheDirectoryOfALaterRelease() throws IOException {
        ClusterConfiguration cluster = TestClusters.createCluster(directory);
        createIdentityOfVersion(cluster, 5);

        assertThatThrownBy(() -> DataDirectory.lockDirectory(cluster, cluster.getNode("a1")))
                .hasMessageContainingAll("version=5", "version=4");
    }

    @Test
    void repairsAFlippedBitAnywhereInTheIdentity() throws IOException {
        ClusterConfiguration cluster = TestClusters.createCluster(directory);
        DataDirectory.lockDirectory(cluster, cluster.getNode("a1")).close();
        Path file = directory.resolve("data/a1/identity");
        byte[] intact = Files.readAllBytes(file);

        for (int index = 0; index < intact.length; index++) {
            byte[] damaged = intact.clone();
            damaged[index] ^= 1;
            Files.write(file, damaged);
            DataDirectory.lockDirectory(cluster, cluster.getNode("a1")).close();
            assertThat(file).hasBinaryContent(intact);
        }
    }

    private Path createIdentityOfVersion(ClusterConfiguration cluster, int version) throws IOException {
        DataDirectory.lockDirectory(cluster, cluster.getNode("a1")).close();
        Path file = directory.resolve("data/a1/identity");
        Files.deleteIfExists(file.resolveSibling("identity.copy"));
        return Files.writeString(file, Files.readString(file).replaceFirst("version=[0-9]+", "version=" + version));
    }
}
