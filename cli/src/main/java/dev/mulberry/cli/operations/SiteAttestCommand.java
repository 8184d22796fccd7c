package dev.mulberry.cli.operations;

import dev.mulberry.cli.base.ConnectionOptions;
import dev.mulberry.cli.base.SiteSelection;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.node.control.ChangeResult;
import dev.mulberry.node.control.ClusterStatus;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.NodeStatus;
import dev.mulberry.node.control.NodeStatus.ReplicaRow;
import dev.mulberry.node.placement.AttestCommand;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Attests each node of some sites. It connects to each site itself, so it needs no leader and no other site. */
@Command(
        name = "attest",
        description = {
            "State that every node of a site runs on the data directory that it last wrote, so that the site resumes"
                    + " after most of its hosts have rebooted, or after its upgrade from 0.6.0.",
            "Do not run it if a directory or a machine was restored from a backup or a snapshot, or for nodes that were"
                    + " removed: filled quantity could be sold again.",
            "Without --site, it connects to each SITE itself."
        })
final class SiteAttestCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(20);

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private ConnectionOptions connection = new ConnectionOptions();

    @Parameters(paramLabel = "SITE", arity = "1..*", description = "The sites to attest: a, b or c.")
    private List<String> siteNames = List.of();

    @Option(
            names = "--accept-data-loss",
            description = "Also attest logs that are known to be empty, damaged or an old copy.")
    private boolean dataLossAccepted;

    private final Set<String> printedLines = new HashSet<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterConfiguration cluster = connection.readCluster();
        List<Integer> sites = siteNames.stream()
                .map(name -> NodeId.parseSiteName(name.toLowerCase(Locale.ROOT)))
                .distinct()
                .toList();
        // An unknown site fails the command before it has attested anything.
        sites.forEach(site -> SiteSelection.getAddresses(cluster, site));
        boolean isForwarded = spec.commandLine().getParseResult().hasMatchedOption("--site");
        List<String> failures = new ArrayList<>();
        try (MulberryClient client = MulberryClient.create(cluster.getAuthorityCertificateFile())) {
            for (int site : sites) {
                try {
                    Session session = isForwarded
                            ? connection.openSession(client, cluster)
                            : connection.openSession(client, cluster, site);
                    attestUntilLeadersExist(session, NodeId.formatSiteName(site));
                } catch (CompletionException | IllegalStateException e) {
                    failures.add("site " + NodeId.formatSiteName(site) + ": " + describeFailure(e));
                }
            }
        }
        if (!failures.isEmpty()) {
            throw new IllegalStateException(String.join("\n", failures));
        }
        return ExitCode.OK;
    }

    /** Also covers nodes that are still starting. A site whose groups all have leaders is left alone. */
    private void attestUntilLeadersExist(Session session, String siteName) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            ClusterStatus status =
                    ControlJson.decodeValue(session.runOperatorCommand("status").join(), ClusterStatus.class);
            List<NodeStatus> nodes = status.nodes().stream()
                    .filter(node -> node.node().startsWith(siteName))
                    .toList();
            long ledGroupCount = nodes.stream()
                    .flatMap(node -> node.replicas().stream())
                    .filter(ReplicaRow::leader)
                    .mapToInt(ReplicaRow::group)
                    .distinct()
                    .count();
            // The control group is the one beyond the shards.
            long leaderlessCount = status.shardCount() + 1 - ledGroupCount;
            if (leaderlessCount == 0) {
                printLine("every group of site " + siteName + " has a leader");
                return;
            }
            if (System.nanoTime() - startNanos > LEADER_TIMEOUT.toNanos()) {
                throw new IllegalStateException(
                        leaderlessCount + " groups have no leader after "
                                + LEADER_TIMEOUT.toSeconds() + " s. See `mulberry status --site " + siteName
                                + "`. Start any missing nodes, put back the current directories of any skipped logs, and repeat the command");
            }
            nodes.stream()
                    .filter(node -> node.replicas().stream().anyMatch(SiteAttestCommand::isWaiting))
                    .map(node -> attestNode(session, node.node()))
                    .toList()
                    .forEach(summary -> printLine(summary.join()));
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static boolean isWaiting(ReplicaRow replica) {
        return replica.awaitingAttestation() || replica.waitReason().isEndedByAttestation();
    }

    private CompletableFuture<String> attestNode(Session session, String nodeName) {
        return session.runOperatorCommand(
                        AttestCommand.NAME, nodeName, dataLossAccepted ? "true" : AttestCommand.SKIP_LOST_LOGS)
                .handle((json, failure) -> failure == null
                        ? ControlJson.decodeValue(json, ChangeResult.class).summary()
                        : nodeName + " is not attested: " + describeFailure(failure));
    }

    private static String describeFailure(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : null;
        return String.valueOf((cause == null ? failure : cause).getMessage());
    }

    private void printLine(String line) {
        if (printedLines.add(line)) {
            spec.commandLine().getOut().println(line);
        }
    }
}
