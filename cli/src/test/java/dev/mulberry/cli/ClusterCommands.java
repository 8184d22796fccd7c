package dev.mulberry.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** Runs commands in this process, against a local cluster. */
record ClusterCommands(LocalCluster cluster) {
    /** The type of a fill in a table of reports. Without the spaces it would match the header of any such table. */
    static final String FILL_ROW = " FILL ";

    record Result(int exitCode, String output, String errors) {}

    /** Starts three sites of one node and two shards, and waits until they are ready. */
    static LocalCluster startSmallCluster(Path directory) throws Exception {
        LocalCluster cluster = LocalCluster.start(LocalClusterOptions.builder(directory.resolve("cluster"))
                .nodesPerSite(1)
                .replicaCount(1)
                .shardCount(2)
                .maxClockOffset(Duration.ZERO)
                .nodeSetting("cores", "1")
                .nodeSetting("max_warm_up_seconds", "0")
                .build());
        cluster.waitUntilReady(Duration.ofMinutes(2));
        return cluster;
    }

    /** Single spaces separate the arguments, and a tilde stands for a space within one. */
    Result runCommand(String commandLine) {
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        String[] arguments = Stream.of((commandLine + " --config " + cluster.getConfigurationFile()).split(" ", -1))
                .map(argument -> argument.replace('~', ' '))
                .toArray(String[]::new);
        int exitCode = MulberryCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
        return new Result(exitCode, output.toString(), errors.toString());
    }

    String runSuccessfully(String commandLine) {
        Result result = runCommand(commandLine);
        assertThat(result.exitCode()).as("%s: %s", commandLine, result).isZero();
        return result.output();
    }

    /** A command fails while a site that has just started lags. */
    String repeatUntilSuccessful(String commandLine) throws InterruptedException {
        Result result = runCommand(commandLine);
        while (result.exitCode() != 0) {
            Thread.sleep(100);
            result = runCommand(commandLine);
        }
        return result.output();
    }

    void assertFails(String commandLine, String expectedCause) {
        Result result = runCommand(commandLine);
        assertThat(result.exitCode()).as("%s: %s", commandLine, result).isNotZero();
        assertThat(result.errors()).contains(expectedCause);
    }
}
