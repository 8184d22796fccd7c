package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class PendingCancelTest {
    private static final String SECRET = "a-secret-for-the-test-accounts";

    private final StringWriter output = new StringWriter();

    @Test
    void aCancelThatAnotherSiteHasNotAnsweredExitsWith1(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(LocalClusterOptions.builder(directory.resolve("cluster"))
                .nodesPerSite(1)
                .replicaCount(1)
                .shardCount(1)
                .maxClockOffset(Duration.ZERO)
                .nodeSetting("cores", "1")
                .nodeSetting("max_warm_up_seconds", "0")
                .build())) {
            cluster.waitUntilReady(Duration.ofMinutes(2));
            Path instruments = Files.writeString(directory.resolve("instruments.csv"), "symbol\nBOND\n");
            Path accounts =
                    Files.writeString(directory.resolve("accounts.csv"), "account,role,secret\nbank,dealer," + SECRET);
            String asDealer = " --account bank --secret-file " + Files.writeString(directory.resolve("secret"), SECRET);
            repeatUntilSuccessful(cluster, "instruments load " + instruments);
            repeatUntilSuccessful(cluster, "accounts load " + accounts);
            repeatUntilSuccessful(cluster, "post BOND --side sell --price 1 --quantity 900 --request-id 1" + asDealer);
            ProcessHandle node =
                    ProcessHandle.of(cluster.getProcessIds().get("c1")).orElseThrow();
            node.destroyForcibly();
            node.onExit().join();

            int exitCode = runCommand(cluster, "cancel BOND 1 --wait 1 --request-id 2" + asDealer);

            assertThat(exitCode).as("%s", output).isEqualTo(1);
            assertThat(output.toString()).contains("CANCEL_PENDING", "cancel 2 is not final after 1 s");
        }
    }

    /** A command fails while a site that has just started lags. */
    private void repeatUntilSuccessful(LocalCluster cluster, String commandLine) throws InterruptedException {
        while (runCommand(cluster, commandLine) != 0) {
            Thread.sleep(100);
        }
    }

    private int runCommand(LocalCluster cluster, String commandLine) {
        return MulberryCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute((commandLine + " --config " + cluster.getConfigurationFile()).split(" ", -1));
    }
}
