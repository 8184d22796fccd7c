package dev.mulberry.cli.operations;

import dev.mulberry.cli.base.SessionCommand;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.node.control.ChangeResult;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.placement.NodePlacement;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code node} that act on a node of a running cluster. */
final class PlacementCommands {
    private PlacementCommands() {}

    /** A command that connects to the site of the node that it names. */
    abstract static class TargetedCommand extends SessionCommand {
        @Parameters(paramLabel = "NODE", description = "The node's name, such as a2.")
        String nodeName = "";

        @Override
        protected final Session openSession(MulberryClient client, ClusterConfiguration cluster) throws IOException {
            return getConnection().openSession(client, cluster, NodeId.getSite(NodeId.parseName(nodeName)));
        }
    }

    /** Changes a node's state, and follows the moves that result until a goal is reached. */
    abstract static class StateCommand extends TargetedCommand {
        private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

        private final String command;
        private final Predicate<NodePlacement> goal;
        private final String goalDescription;

        @Option(
                names = "--timeout-seconds",
                paramLabel = "N",
                description = "Stop waiting after this long; the change stays in force. Default: ${DEFAULT-VALUE}.")
        private int timeoutSeconds = 600;

        StateCommand(String command, Predicate<NodePlacement> goal, String goalDescription) {
            this.command = command;
            this.goal = goal;
            this.goalDescription = goalDescription;
        }

        @Override
        protected final int runSession(Session session) throws InterruptedException {
            session.runOperatorCommand(command, nodeName).join();
            long startNanos = System.nanoTime();
            String previousLine = "";
            while (true) {
                String json =
                        session.runOperatorCommand("node.placement", nodeName).join();
                NodePlacement placement = ControlJson.decodeValue(json, NodePlacement.class);
                String line = isJson() ? json : formatProgress(placement);
                if (!line.equals(previousLine)) {
                    getOutput().println(line);
                    previousLine = line;
                }
                if (goal.test(placement)) {
                    printNote(nodeName + " is " + goalDescription + ".");
                    return ExitCode.OK;
                }
                if (System.nanoTime() - startNanos >= TimeUnit.SECONDS.toNanos(timeoutSeconds)) {
                    printNote(nodeName + " is not yet " + goalDescription
                            + ". See `mulberry status`, or repeat this command.");
                    return ExitCode.SOFTWARE;
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }

        private String formatProgress(NodePlacement placement) {
            return nodeName + " holds " + placement.replicaCount() + " replicas and leads " + placement.leaderCount()
                    + (placement.running() ? "" : "; it does not answer")
                    + (placement.leaderlessGroupCount() == 0
                            ? ""
                            : "; " + placement.leaderlessGroupCount() + " groups have no leader")
                    + (placement.atRiskGroupCount() == 0
                            ? ""
                            : "; " + placement.atRiskGroupCount() + " groups need it for their majority");
        }
    }

    @Command(
            name = "drain",
            description = "Hand a node's leaderships to others before it stops. Refused if that would cost a majority.")
    static final class DrainCommand extends StateCommand {
        DrainCommand() {
            super("node.drain", NodePlacement::canStop, "safe to stop");
        }
    }

    @Command(name = "undrain", description = "Let a drained node lead again, and wait until it does.")
    static final class UndrainCommand extends StateCommand {
        UndrainCommand() {
            super("node.undrain", NodePlacement::settled, "back in service");
        }
    }

    @Command(
            name = "add",
            description = "Give a node its share of the shards. List it in every cluster file and start it first.")
    static final class AddCommand extends StateCommand {
        AddCommand() {
            super("node.add", NodePlacement::settled, "in service");
        }
    }

    @Command(name = "remove", description = "Move all replicas off a node, whether it is running or lost.")
    static final class RemoveCommand extends StateCommand {
        RemoveCommand() {
            super(
                    "node.remove",
                    placement -> placement.replicaCount() == 0 && placement.canStop(),
                    "empty and safe to delete, except for its archive/ and any files in history/*/expired/");
        }
    }

    @Command(
            name = "attest",
            description = {
                "State that a restarted node's disk is no old copy, so that it stops waiting for lost nodes.",
                "If the disk was restored from a backup or a snapshot, accepted fills can be lost."
            })
    static final class AttestCommand extends TargetedCommand {
        @Option(names = "--accept-data-loss", description = "Proceed although the disk is empty or damaged.")
        private boolean dataLossAccepted;

        @Override
        protected int runSession(Session session) {
            String json = session.runOperatorCommand("node.attest", nodeName, Boolean.toString(dataLossAccepted))
                    .join();
            getOutput()
                    .println(
                            isJson()
                                    ? json
                                    : ControlJson.decodeValue(json, ChangeResult.class)
                                            .summary());
            return ExitCode.OK;
        }
    }
}
