package dev.mulberry.cli;

import dev.mulberry.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Starts one small cluster for all tests of a subclass, which loads its own instruments and accounts. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
abstract class SmallClusterFixture {
    static final String SECRET = "a-secret-for-the-test-accounts";

    Path directory;
    LocalCluster cluster;
    ClusterCommands commands;
    private int fileCount;

    @BeforeAll
    final void startCluster(@TempDir Path temporaryDirectory) throws Exception {
        directory = temporaryDirectory;
        cluster = ClusterCommands.startSmallCluster(directory);
        commands = new ClusterCommands(cluster);
        Files.writeString(directory.resolve("secret"), SECRET);
    }

    @AfterAll
    final void stopCluster() {
        cluster.close();
    }

    final String runAs(String account, String commandLine) {
        return commands.runSuccessfully(commandLine + formatLogon(account));
    }

    final String formatLogon(String account) {
        return " --account " + account + " --secret-file " + directory.resolve("secret");
    }

    /** Returns the path of a CSV file that does not exist yet. */
    final Path nameFile() {
        return directory.resolve("file-" + fileCount++ + ".csv");
    }

    final Path writeFile(String content) throws IOException {
        return Files.writeString(nameFile(), content);
    }
}
