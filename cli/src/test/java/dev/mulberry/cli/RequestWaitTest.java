package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.testbed.cluster.Fault;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The client library retries a cancel without limit, so the command needs its own timeout. */
@Timeout(240)
class RequestWaitTest {
    private static final String SECRET = "a-secret-for-the-test-accounts";

    private final StringWriter errors = new StringWriter();

    @Test
    void aCancelAtASiteWithoutAQuorumFailsAfterTheWait(@TempDir Path directory) throws Exception {
        Path instrumentsFile = Files.writeString(directory.resolve("instruments.csv"), "symbol\nBOND");
        Path accountsFile =
                Files.writeString(directory.resolve("accounts.csv"), "account,role,secret\nbank,dealer," + SECRET);
        String asDealer = " --account bank --secret-file " + Files.writeString(directory.resolve("secret"), SECRET);
        try (LocalCluster cluster = LocalCluster.start(LocalClusterOptions.builder(directory.resolve("cluster"))
                .siteCount(1)
                .nodesPerSite(3)
                .replicaCount(3)
                .shardCount(1)
                .nodeSetting("cores", "2")
                .nodeSetting("max_warm_up_seconds", "1")
                .build())) {
            cluster.waitUntilReady(Duration.ofMinutes(2));
            assertThat(runCommand(cluster, "instruments load " + instrumentsFile))
                    .isZero();
            assertThat(runCommand(cluster, "accounts load " + accountsFile)).isZero();
            assertThat(runCommand(
                            cluster,
                            "post BOND --side sell --price 1 --quantity 1 --request-id 1 --wait 30" + asDealer))
                    .isZero();
            cluster.applyFault(Fault.parse("kill", "a2", ""));
            cluster.applyFault(Fault.parse("kill", "a3", ""));

            assertThat(CompletableFuture.supplyAsync(() -> runCommand(cluster, "cancel BOND 1 --wait 2" + asDealer)))
                    .succeedsWithin(Duration.ofSeconds(25))
                    .isEqualTo(1);
            assertThat(errors.toString()).contains("OUTCOME_UNKNOWN", "--request-id");
        }
    }

    private int runCommand(LocalCluster cluster, String commandLine) {
        return MulberryCommand.createCommandLine()
                .setOut(new PrintWriter(new StringWriter()))
                .setErr(new PrintWriter(errors))
                .execute((commandLine + " --config " + cluster.getConfigurationFile()).split(" ", -1));
    }
}
