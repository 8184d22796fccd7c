package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Loses all three sites of real node processes, and follows the manual to restore them. */
@Timeout(400)
class BackupCommandTest {
    private static final String SECRET = "a-secret-for-the-test-accounts";

    @TempDir
    Path directory;

    @Test
    void restoredVenueKeepsTheBackupsFillsAndSellsNothingAgain() throws Exception {
        Path backup = directory.resolve("backup");
        Path secretFile = Files.writeString(directory.resolve("secret"), SECRET);
        String post = "post BOND --side sell --price 100 --account bank --secret-file " + secretFile + " --quantity ";
        String order = "order BOND --side buy --price 100 --site b --json --account fund --secret-file " + secretFile
                + " --quantity ";
        ClusterConfiguration configuration;
        try (LocalCluster cluster = startCluster()) {
            configuration = cluster.getConfiguration();
            runCommand(0, "instruments load " + Files.writeString(directory.resolve("i.csv"), "symbol\nBOND"));
            runCommand(
                    0,
                    "accounts load "
                            + Files.writeString(
                                    directory.resolve("a.csv"),
                                    "account,role,secret\nbank,dealer,%s\nfund,trader,%s".formatted(SECRET, SECRET)));
            runCommand(0, post + 900);
            runCommand(0, "backup " + backup);
            assertThat(runCommand(0, order + 20)).contains("\"FILL\"");
            assertThat(runCommand(0, "backup --site b --unstable --json " + backup))
                    .contains("\"increment\":2");
            assertThat(runCommand(0, order + 5)).contains("\"FILL\"");

            assertThat(runCommand(1, "restore " + backup)).contains("a1, b1, c1 still answer");
            assertThat(runCommand(1, "backup " + directory)).contains("neither empty nor a backup");
        }
        configuration.nodes().forEach(node -> IoUtil.delete(node.dataDirectory().toFile(), false));

        assertThat(runCommand(1, "node bootstrap --name a1 --from " + backup)).contains("does not end with a restore");
        Path lastManifest = backup.resolve("manifests/000002.json.gz");
        Path uncopiedManifest = Files.move(lastManifest, directory.resolve("uncopied.json.gz"));
        assertThat(runCommand(1, "restore " + backup)).contains("increment 2 has no manifest");
        Files.move(uncopiedManifest, lastManifest);
        assertThat(runCommand(0, "restore " + backup)).contains("incarnation 16");
        for (NodeConfiguration node : configuration.nodes()) {
            runCommand(0, "node bootstrap --name " + node.getName() + " --from " + backup);
        }
        try (var _ = startCluster()) {
            assertThat(runCommand(1, order + 900)).contains("HALTED");
            runCommand(0, "resume --all");
            assertThat(runCommand(0, order + 900)).contains("SOLD_OUT").doesNotContain("\"FILL\"");
            runCommand(0, post + 90);
            runCommand(0, "backup " + backup);
            assertThat(runCommand(0, order + 3)).contains("\"FILL\"");

            Path export = directory.resolve("export.csv");
            runCommand(0, "history export --site b " + export);
            assertThat(Files.readAllLines(export)).anyMatch(row -> row.contains("IN_DOUBT") && row.contains(",880,"));
            assertThat(runCommand(0, "audit " + export)).contains("nothing was oversold");
        }
        assertThat(runCommand(0, "backup verify " + backup)).contains("4 increments", "1 open postings");
    }

    private LocalCluster startCluster() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.start(LocalClusterOptions.builder(directory.resolve("cluster"))
                .nodesPerSite(1)
                .replicaCount(1)
                .shardCount(2)
                .nodeSetting("cores", "1")
                .nodeSetting("max_warm_up_seconds", "0")
                .build());
        try {
            cluster.waitUntilReady(Duration.ofMinutes(2));
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Returns the standard output and error. */
    private String runCommand(int expectedExitCode, String commandLine) {
        boolean needsCluster = !commandLine.startsWith("audit") && !commandLine.startsWith("backup verify");
        String configOption = needsCluster ? " --config " + directory.resolve("cluster/cluster.toml") : "";
        StringWriter output = new StringWriter();
        int exitCode = MulberryCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute((commandLine + configOption).split(" ", -1));
        assertThat(exitCode).as("%s: %s", commandLine, output).isEqualTo(expectedExitCode);
        return output.toString();
    }
}
