package dev.mulberry.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.protocol.KeyRevocation;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileWatcherTest {
    private ClusterFileWatcher watcher;
    private Path file;

    @BeforeEach
    void addNodeToFile(@TempDir Path directory) throws IOException {
        watcher = new ClusterFileWatcher(
                ClusterConfiguration.read(TestClusters.writeClusterFile(directory, "a1", "a2", "a3")), 1);
        file = TestClusters.writeClusterFile(directory, "a1", "a2", "a3", "a4");
    }

    @Test
    void reportsAnAddedNodeOnce() {
        assertThat(watcher.reloadFile()).isTrue();
        assertThat(watcher.reloadFile()).isFalse();
        assertThat(watcher.findPeerAddress(4)).isPresent();
    }

    @Test
    void reportsZonesOnlyOnceEveryNodeOfTheSiteHasOne() throws IOException {
        watcher.reloadFile();
        Files.writeString(file, "zone = ' Rack-2'\n", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> ClusterConfiguration.read(file)).hasMessageContaining("a1 needs a zone");

        Files.writeString(file, Files.readString(file).replace("[defaults]", "[defaults]\nzone = 'rack-1'"));
        Files.setLastModifiedTime(file, FileTime.fromMillis(1));

        assertThat(watcher.reloadFile()).isTrue();
        assertThat(watcher.getTopology().getZones().namesByNodeId())
                .isEqualTo(Map.of(1, "rack-1", 2, "rack-1", 3, "rack-1", 4, "rack-2"));
    }

    @Test
    void reportsAnOperatorHashOnceAndOnlyWhenItIsComplete() throws IOException {
        Path hashFile = ClusterConfiguration.read(file).getOperatorHashFile();
        String hash = "ab".repeat(32);
        Files.writeString(hashFile, hash.substring(0, 10));
        assertThat(watcher.reloadOperatorHash()).isEmpty();

        Files.writeString(hashFile, hash);

        assertThat(watcher.reloadOperatorHash().orElseThrow().sha256()).isEqualTo(hash);
        assertThat(watcher.reloadOperatorHash()).isEmpty();
    }

    @Test
    void keepsAKeyRevokedWhileTheFileIsRewritten() throws IOException {
        Path revokedKeysFile = ClusterConfiguration.read(file).getRevokedKeysFile();
        String hash = "ab".repeat(32);
        assertThat(watcher.isKeyRevoked(hash)).isFalse();

        for (String text : new String[] {hash + " CN=a2\n", ""}) {
            Files.writeString(revokedKeysFile, text);
            watcher.reloadRevokedKeys();
            assertThat(watcher.isKeyRevoked(hash)).isTrue();
        }
    }

    @Test
    void appendsEachCompleteSignedRevocationOnce() throws IOException {
        String firstLine = "a".repeat(64) + " CN=a2 signature=AAAA\n";
        String secondLine = "b".repeat(64) + " CN=a3 signature=BBBB\r\n";

        for (String text :
                List.of(firstLine, "", secondLine.substring(0, secondLine.length() - 3), secondLine + firstLine)) {
            Files.writeString(file.resolveSibling("revoked-keys"), text);
            watcher.reloadRevokedKeys();
        }

        assertThat(watcher.getKeyRevocations())
                .containsExactly(new KeyRevocation("a".repeat(64), "AAAA"), new KeyRevocation("b".repeat(64), "BBBB"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"not TOML", "cluster.shard_count = 8"})
    void keepsThePreviousNodesIfTheFileCannotBeUsed(String firstLine) throws IOException {
        Files.writeString(file, firstLine + "\n" + Files.readString(file));

        assertThat(watcher.reloadFile()).isFalse();
        assertThat(watcher.getTopology().getNodeIds()).containsExactly(1, 2, 3);
    }
}
