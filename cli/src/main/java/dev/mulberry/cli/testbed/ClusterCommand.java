package dev.mulberry.cli.testbed;

import dev.mulberry.node.runtime.Topology;
import dev.mulberry.server.JavaCommand;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeAddresses;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.monitoring.Readiness;
import dev.mulberry.testbed.cluster.ClusterSupervisor;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import dev.mulberry.testbed.venue.ExampleVenue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** Starts, shows and stops a cluster on this machine. */
@Command(name = "cluster", description = "Run a local cluster that stays up, with accounts and instruments to use.")
public final class ClusterCommand {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--directory",
            paramLabel = "DIR",
            scope = ScopeType.INHERIT,
            description = "The cluster's configuration, data and logs. Default: ${DEFAULT-VALUE}.")
    private Path directory = Path.of(".mulberry", "cluster");

    @Command(name = "start", description = "Create and start a cluster, or restart the one in the directory as it was.")
    int startCluster(
            @Mixin LocalClusterShape shape,
            @Option(names = "--foreground", description = "Run until interrupted.") boolean foreground)
            throws IOException, InterruptedException {
        requireExistingShape();
        if (foreground) {
            superviseCluster(shape.createBuilder(directory).build());
        } else if (ClusterSupervisor.findProcess(directory).isEmpty()) {
            startSupervisor();
        }
        return printStatus();
    }

    @Command(name = "status", description = "Show each node's ports and readiness. Exit 1 unless all are ready.")
    int printStatus() throws IOException {
        if (ClusterSupervisor.findProcess(directory).isEmpty()) {
            System.out.println("No cluster is running in " + directory + ". Start one with: mulberry cluster start");
            return ExitCode.SOFTWARE;
        }
        return printNodes() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    @Command(name = "stop", description = "Stop the cluster. Its data stays in the directory.")
    void stopCluster() throws IOException, InterruptedException {
        Optional<ProcessHandle> supervisor = ClusterSupervisor.findProcess(directory);
        supervisor.ifPresent(ProcessHandle::destroy);
        // ProcessHandle.onExit would also wait for the process to be reaped, which in a container may never happen.
        while (ClusterSupervisor.findProcess(directory).isPresent()) {
            Thread.sleep(POLL_INTERVAL);
        }
        System.out.println(
                (supervisor.isPresent() ? "Stopped the cluster" : "No cluster is running") + " in " + directory);
    }

    /** An existing cluster restarts as it was, so an option that asks for another shape would be ignored. */
    private void requireExistingShape() {
        Path file = directory.resolve(ClusterConfiguration.FILE_NAME);
        if (Files.exists(file)) {
            Topology topology = ClusterConfiguration.read(file).topology();
            requireOptionValue("--sites", topology.getSiteCount());
            requireOptionValue("--shards", topology.getShardCount());
            requireOptionValue("--nodes-per-site", topology.getNodeIds(0).size());
        }
    }

    private void requireOptionValue(String option, int existingValue) {
        int value = spec.commandLine().getParseResult().subcommand().matchedOptionValue(option, existingValue);
        if (value != existingValue) {
            throw new IllegalArgumentException("the cluster in " + directory + " has " + option + " " + existingValue
                    + ", not " + value + "; name another --directory");
        }
    }

    private void superviseCluster(LocalClusterOptions options) throws IOException, InterruptedException {
        try (ClusterSupervisor supervisor = ClusterSupervisor.registerProcess(directory);
                LocalCluster cluster = LocalCluster.start(options)) {
            Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
            cluster.waitUntilReady(START_TIMEOUT);
            ExampleVenue.createReferenceData(cluster.getConfiguration());
            supervisor.reportReady();
            printNodes();
            Thread.currentThread().join();
        }
    }

    /** Repeats this command with {@code --foreground} in another process, and waits until that is ready. */
    private void startSupervisor() throws IOException, InterruptedException {
        List<String> arguments =
                new ArrayList<>(spec.root().commandLine().getParseResult().originalArgs());
        arguments.add("--foreground");
        Path logFile = Files.createDirectories(directory.resolve("logs")).resolve("supervisor.log");
        System.out.println("Starting the cluster in " + directory + " ...");
        Class<?> mainClass = spec.root().userObject().getClass();
        Process supervisor = new ProcessBuilder(
                        JavaCommand.buildCommand(List.of("-XX:+UseZGC", "-Xmx2g"), mainClass, arguments))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        while (!ClusterSupervisor.isReady(directory)) {
            if (supervisor.waitFor(POLL_INTERVAL)) {
                throw new IllegalStateException("the cluster did not start:\n"
                        + Files.readString(logFile).strip());
            }
        }
    }

    /** Returns whether every node is ready. */
    private boolean printNodes() {
        ClusterConfiguration cluster = ClusterConfiguration.read(directory.resolve(ClusterConfiguration.FILE_NAME));
        boolean allReady = true;
        System.out.println("NODE  CLIENTS          METRICS          STATE");
        for (NodeConfiguration node : cluster.nodes()) {
            NodeAddresses addresses = node.addresses();
            Readiness readiness = Readiness.queryNode(addresses);
            allReady &= readiness.ready();
            System.out.printf(
                    "%-5s %-16s %-16s %s%n",
                    node.getName(),
                    addresses.host() + ":" + addresses.clientPort(),
                    addresses.metricsHost() + ":" + addresses.metricsPort(),
                    readiness.description());
        }
        System.out.println("Configuration: " + cluster.file());
        System.out.println("Example accounts: " + String.join(", ", ExampleVenue.ACCOUNTS));
        System.out.println("Example instruments: " + String.join(", ", ExampleVenue.SYMBOLS));
        return allReady;
    }
}
