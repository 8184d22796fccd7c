package dev.mulberry.server.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts are address literals, so no test resolves a name, and none connects. */
class NtpRequirementTest {
    private static final String THREE_HOSTS = "192.0.2.1 192.0.2.2 192.0.2.3";

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"output", "."})
    void refusesANewClusterOfSeveralSitesWithoutNtpServers(String outputName) throws IOException {
        Path file = writeClusterFile("", THREE_HOSTS);

        assertThatThrownBy(() -> DeploymentFiles.writeFiles(file, directory.resolve(outputName)))
                .hasMessageContainingAll("cluster.ntp_servers", "which site's clock is wrong");
        assertThat(directory.toFile().list()).containsExactly("cluster.toml");
    }

    @ParameterizedTest
    @ValueSource(strings = {"192.0.2.1", "192.0.2.1 192.0.2.1 192.0.2.1", "127.0.0.1 127.0.0.2 ::1"})
    void acceptsOneSiteOrOneHostWithoutNtpServers(String hosts) throws IOException {
        assertThat(DeploymentFiles.writeFiles(writeClusterFile("", hosts), directory.resolve("output"))
                        .getAuthorityKeyFile())
                .exists();
    }

    @Test
    void acceptsAnExistingClusterWithoutNtpServers() throws IOException {
        Path output = directory.resolve("output");
        DeploymentFiles.writeFiles(writeClusterFile("ntp_servers = ['127.0.0.1']", THREE_HOSTS), output);
        Path file = writeClusterFile("", THREE_HOSTS);
        Files.writeString(output.resolve("cluster.toml"), Files.readString(file));

        assertThat(DeploymentFiles.writeFiles(file, output).ntpServers()).isEmpty();
    }

    /** Writes one site of one node for each of the space-separated {@code hosts}. */
    private Path writeClusterFile(String clusterSetting, String hosts) throws IOException {
        StringBuilder text = new StringBuilder("[cluster]\nreplica_count = 1\n" + clusterSetting + "\n");
        char site = 'a';
        for (String host : hosts.split(" ", -1)) {
            text.append(
                    "[nodes.%c1]\nhost = '%s'\ndata_directory = '%c1'\nclient_port = %d\npeer_port = %d\nmetrics_port = %d\n"
                            .formatted(site, host, site, 7000 + site, 8000 + site, 9000 + site));
            site++;
        }
        return Files.writeString(directory.resolve("cluster.toml"), text);
    }
}
