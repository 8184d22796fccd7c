package dev.mulberry.server.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.server.TestClusters;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code init} runs on the cluster file inside its own output directory. */
class EditedDeploymentTest {
    @TempDir
    private Path output;

    @BeforeEach
    void writeDeployment() throws IOException {
        DeploymentFiles.writeFiles(TestClusters.writeClusterFile(output, "a1", "a2", "a3"), output);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksOnlyTheNewNodeAsAdded(boolean areNodeDirectoriesMoved) throws IOException {
        if (areNodeDirectoriesMoved) {
            Files.move(output.resolve("nodes"), output.resolve("moved"));
        }

        ClusterConfiguration cluster =
                DeploymentFiles.writeFiles(TestClusters.writeClusterFile(output, "a1", "a2", "a3", "a4"), output);

        assertThat(cluster.nodes())
                .filteredOn(node -> DeploymentFiles.isAddedNode(cluster, node))
                .extracting(NodeConfiguration::getName)
                .containsExactly("a4");
    }

    @Test
    void refusesAnotherReplicaCount() throws IOException {
        Path file = output.resolve(ClusterConfiguration.FILE_NAME);
        Files.writeString(file, "[cluster]\nreplica_count = 1\n" + Files.readString(file));

        assertThatThrownBy(() -> DeploymentFiles.writeFiles(file, output))
                .hasMessageContaining("replica_count 3, which cannot change");
    }
}
