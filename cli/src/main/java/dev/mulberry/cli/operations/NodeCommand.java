package dev.mulberry.cli.operations;

import dev.mulberry.server.JavaCommand;
import dev.mulberry.server.JvmOptionCheck;
import dev.mulberry.server.ServerProcess;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.deployment.DeploymentFiles;
import dev.mulberry.server.os.Posix;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs or prepares one node of a real deployment. */
@Command(
        name = "node",
        description = "Run one node of a deployment until it is stopped.",
        subcommands = {
            PlacementCommands.DrainCommand.class,
            PlacementCommands.UndrainCommand.class,
            PlacementCommands.AddCommand.class,
            PlacementCommands.RemoveCommand.class,
            PlacementCommands.AttestCommand.class
        })
public final class NodeCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private final NodeSelection selection = new NodeSelection();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterConfiguration cluster;
        NodeConfiguration node;
        try {
            cluster = selection.readCluster();
            node = selection.getNode(cluster);
            JvmOptionCheck.verifyOptions(node.resources());
        } catch (IllegalArgumentException e) {
            spec.commandLine().getErr().println("mulberry: " + e.getMessage());
            return ServerProcess.CONFIGURATION_EXIT_STATUS;
        }
        List<String> arguments = List.of(cluster.file().toString(), node.getName());
        // The JVM options are in the cluster file, which takes a JVM to read. Unlike a child, the replacement keeps
        // the process id, so signals and service managers reach the node itself.
        Posix.replaceProcess(
                JavaCommand.buildCommand(node.resources().getJvmOptions(), ServerProcess.class, arguments));
        return ExitCode.SOFTWARE;
    }

    @Command(
            name = "bootstrap",
            description = {
                "Prepare a node's empty data directory, once, when a cluster or a replacement site is created.",
                "Do not run it for a node that is added later or that lost its disk: such a node copies its peers' data."
            })
    void bootstrapNode(
            @Mixin NodeSelection target,
            @Option(
                            names = "--incarnation",
                            paramLabel = "N",
                            description =
                                    "For a replacement site, the number that `site join` printed. A new cluster has 0.")
                    @Nullable
                    Integer incarnation,
            @Option(
                            names = "--from",
                            paramLabel = "DIR",
                            description =
                                    "After the loss of every site, the backup that `mulberry restore` has prepared.")
                    @Nullable
                    Path backupDirectory)
            throws IOException {
        ClusterConfiguration cluster = target.readCluster();
        NodeConfiguration node = target.getNode(cluster);
        if (backupDirectory != null) {
            if (incarnation != null) {
                throw new IllegalArgumentException(
                        "--from takes the incarnation from the backup; leave out --incarnation");
            }
            new ServerProcess(cluster.file(), node.getName())
                    .bootstrapNode(BackupFiles.openBackup(backupDirectory), BackupFiles.createReplayExecutor());
            System.out.println("Restored node " + node.getName() + " in " + node.dataDirectory());
            return;
        }
        if (incarnation != null
                && (incarnation < 0 || (incarnation > 0 && cluster.topology().getSiteCount() == 1))) {
            throw new IllegalArgumentException(
                    "--incarnation must be 0 or the number that `site join` printed, not " + incarnation);
        }
        if (incarnation == null && DeploymentFiles.isAddedNode(cluster, node)) {
            throw new IllegalStateException("node " + node.getName()
                    + " was added to an existing site, where bootstrapped nodes would form a second group for some shards."
                    + " Start it without a bootstrap or, if every node of its site starts empty, give --incarnation");
        }
        new ServerProcess(cluster.file(), node.getName()).bootstrapNode(Objects.requireNonNullElse(incarnation, 0));
        System.out.println("Bootstrapped node " + node.getName() + " in " + node.dataDirectory());
    }
}
