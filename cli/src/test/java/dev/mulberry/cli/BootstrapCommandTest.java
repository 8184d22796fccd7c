package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BootstrapCommandTest {
    private static final String FIRST_CLUSTER = """
            [cluster]
            replica_count = 1
            [defaults]
            data_directory = "data/{name}"
            log_mib = 64
            [nodes]
            a1 = { host = "a1.example" }
            """;

    private final StringWriter errors = new StringWriter();

    @Test
    void refusesANodeThatWasAddedLaterUnlessItsSiteIsNew(@TempDir Path directory) throws IOException {
        String grownCluster = FIRST_CLUSTER + "a2 = { host = \"a2.example\" }\n";
        for (String cluster : new String[] {FIRST_CLUSTER, grownCluster, grownCluster}) {
            Path file = Files.writeString(directory.resolve("input.toml"), cluster);
            assertThat(runCommand("init", "--config=" + file, "--output-directory=" + directory))
                    .isZero();
        }
        String firstNodeFile = "--config=" + directory.resolve("nodes/a1/cluster.toml");
        String addedNodeFile = "--config=" + directory.resolve("nodes/a2/cluster.toml");

        assertThat(runCommand("node", "bootstrap", firstNodeFile, "--name=a1")).isZero();
        assertThat(runCommand("node", "bootstrap", addedNodeFile, "--name=a2")).isOne();
        assertThat(errors.toString()).contains("added to an existing site", "--incarnation");
        assertThat(directory.resolve("nodes/a2/data")).doesNotExist();
        assertThat(runCommand("node", "bootstrap", addedNodeFile, "--name=a2", "--incarnation=0"))
                .isZero();
    }

    @Test
    void nodeExitsWith78IfItCannotUseTheClusterFile(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("cluster.toml");
        assertThat(runCommand("node", "--config=" + file, "--name=a1")).isEqualTo(78);

        Files.writeString(file, FIRST_CLUSTER);
        assertThat(runCommand("node", "--config=" + file, "--name=a2")).isEqualTo(78);

        Files.writeString(file, FIRST_CLUSTER.replace("64", "1"));
        assertThat(runCommand("node", "--config=" + file, "--name=a1")).isEqualTo(78);
        assertThat(errors.toString()).contains("no such file", "has no node a2", "log_mib must be");
    }

    private int runCommand(String... arguments) {
        return MulberryCommand.createCommandLine()
                .setErr(new PrintWriter(errors))
                .execute(arguments);
    }
}
