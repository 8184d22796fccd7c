package dev.mulberry.server.continuity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.server.TestClusters;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RuntimeDirectoryTest {
    private static final String BOOT_ID = "first-boot";

    @TempDir
    private Path directory;

    private Path path;
    private ClusterConfiguration cluster;
    private RuntimeDirectory runtime;

    @BeforeEach
    void verifyFirstNode() throws IOException {
        path = directory.resolve("run");
        cluster = TestClusters.createCluster(directory.resolve("production"));
        runtime = new RuntimeDirectory(path, BOOT_ID);
        try (RecordFile file = openRecord(runtime, cluster, "a1")) {
            file.getRecord().setVerified(0, true);
        }
    }

    @Test
    void recordIsPrivateAndOutlastsItsProcess() throws IOException {
        assertThat(isVerified(runtime, cluster, "a1")).isTrue();

        assertThat(Files.getPosixFilePermissions(path)).isEqualTo(PosixFilePermissions.fromString("rwx------"));
        assertThat(Files.getPosixFilePermissions(listRecords().getFirst()))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void otherNodesAndClustersHaveRecordsOfTheirOwn() throws IOException {
        assertThat(isVerified(runtime, cluster, "a2")).isFalse();
        assertThat(isVerified(runtime, TestClusters.createCluster(directory.resolve("staging")), "a1"))
                .isFalse();

        assertThat(isVerified(runtime, cluster, "a1")).isTrue();
    }

    @Test
    void recordOfAnEarlierBootIsDeleted() throws IOException {
        assertThat(isVerified(new RuntimeDirectory(path, "second-boot"), cluster, "a1"))
                .isFalse();

        assertThat(listRecords()).singleElement().asString().endsWith("second-boot");
    }

    @Test
    void recordOfABootstrapMovesToTheDirectoryOfTheService() throws IOException {
        assertThat(isVerified(new RuntimeDirectory(directory.resolve("service"), BOOT_ID), cluster, "a1"))
                .isTrue();

        assertThat(listRecords()).isEmpty();
    }

    @Test
    void rollbackOfTheDataDirectoryAndTheSettingFindsNoOutdatedRecord() throws IOException {
        Path lastPathFile = cluster.getNode("a1").dataDirectory().resolve("runtime-directory");
        byte[] backup = Files.readAllBytes(lastPathFile);
        assertThat(isVerified(new RuntimeDirectory(directory.resolve("other"), BOOT_ID), cluster, "a1"))
                .isTrue();

        Files.write(lastPathFile, backup);

        assertThat(isVerified(runtime, cluster, "a1")).isFalse();
    }

    @Test
    void recordOfTheLastDirectoryIsDeletedIfThisOneHasARecord() throws IOException {
        Path lastPathFile = cluster.getNode("a1").dataDirectory().resolve("runtime-directory");
        RuntimeDirectory other = new RuntimeDirectory(directory.resolve("other"), BOOT_ID);
        Files.write(lastPathFile, new byte[] {0});
        assertThat(isVerified(other, cluster, "a1")).isFalse();
        Files.writeString(lastPathFile, path.toString());

        assertThat(isVerified(other, cluster, "a1")).isFalse();

        assertThat(listRecords()).isEmpty();
    }

    @Test
    void anotherPathToTheSameDirectoryKeepsTheRecord() throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("link"), directory);

        assertThat(isVerified(new RuntimeDirectory(link.resolve("run"), BOOT_ID), cluster, "a1"))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"rwxrwx---", "rwx----wx"})
    void directoryThatOtherUsersCanWriteIsNeitherUsedNorRead(String mode) throws IOException {
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));

        assertThatThrownBy(() -> isVerified(runtime, cluster, "a1"))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("No other user may write it");
        assertThat(isVerified(new RuntimeDirectory(directory.resolve("service"), BOOT_ID), cluster, "a1"))
                .isFalse();
    }

    @Test
    void linkToADirectoryIsRefused() throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("link"), path);

        assertThatThrownBy(() -> new RuntimeDirectory(link).prepareDirectory())
                .isInstanceOf(ConfigurationException.class);
    }

    @Test
    void recordThatOtherUsersCanWriteIsDiscarded() throws IOException {
        Files.setPosixFilePermissions(listRecords().getFirst(), PosixFilePermissions.fromString("rw-rw-rw-"));

        assertThat(isVerified(runtime, cluster, "a1")).isFalse();
    }

    @Test
    void clusterFileSelectsTheDirectoryButNotInsideTheDataDirectory() throws IOException {
        String text = Files.readString(cluster.file());
        Files.writeString(cluster.file(), text.replace("[defaults]", "[defaults]\nruntime_directory = 'run/{name}'"));
        assertThat(RuntimeDirectory.selectDirectory(
                                ClusterConfiguration.read(cluster.file()).getNode("a2"))
                        .getPath())
                .isEqualTo(cluster.file().resolveSibling("run/a2"));

        Files.writeString(
                cluster.file(), text.replace("[defaults]", "[defaults]\nruntime_directory = 'data/{name}/run'"));
        assertThatThrownBy(() -> ClusterConfiguration.read(cluster.file()))
                .hasMessageContaining("must be outside data_directory");
    }

    @Test
    void directoryThatALinkPutsInsideTheDataDirectoryIsRefused() throws IOException {
        Path link = Files.createSymbolicLink(
                directory.resolve("link"), cluster.getNode("a1").dataDirectory());

        assertThatThrownBy(() -> isVerified(new RuntimeDirectory(link.resolve("run"), BOOT_ID), cluster, "a1"))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("must be outside data_directory");
    }

    private static boolean isVerified(RuntimeDirectory records, ClusterConfiguration owner, String nodeName)
            throws IOException {
        try (RecordFile file = openRecord(records, owner, nodeName)) {
            return file.getRecord().isVerified(0);
        }
    }

    private static RecordFile openRecord(RuntimeDirectory records, ClusterConfiguration owner, String nodeName)
            throws IOException {
        Files.createDirectories(owner.getNode(nodeName).dataDirectory());
        return records.openRecord(owner, owner.getNode(nodeName));
    }

    private List<Path> listRecords() throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            return files.toList();
        }
    }
}
