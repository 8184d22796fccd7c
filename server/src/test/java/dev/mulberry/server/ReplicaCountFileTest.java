package dev.mulberry.server;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaCountFileTest {
    private final MemoryFileSystem disk = new MemoryFileSystem();

    @TempDir
    private Path directory;

    @ParameterizedTest
    @CsvSource({"5, 3", "3, 5"})
    void refusesAnEditedCount(int createdCount, int editedCount) throws IOException {
        verifyCount(createdCount, createdCount);

        assertThatThrownBy(() -> verifyCount(editedCount, createdCount))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("created with replica_count " + createdCount);
    }

    @Test
    void refusesALowerCountThanTheGroupsOfAnEarlierReleaseHave() {
        assertThatThrownBy(() -> verifyCount(3, 5)).hasMessageContaining("created with replica_count 5");
        assertThatCode(() -> verifyCount(5, 6)).doesNotThrowAnyException();
    }

    @Test
    void emptyDirectoryAcceptsACorrectedCount() throws IOException {
        verifyCount(3, 0);

        assertThatCode(() -> verifyCount(5, 0)).doesNotThrowAnyException();
    }

    private void verifyCount(int replicaCount, int maxVoterCount) throws IOException {
        Path file = TestClusters.writeClusterFile(directory, "a1", "a2", "a3", "a4", "a5");
        Files.writeString(file, "[cluster]\nreplica_count = " + replicaCount + "\n" + Files.readString(file));
        ReplicaCountFile.verifyReplicaCount(disk, ClusterConfiguration.read(file), maxVoterCount);
    }
}
