package dev.mulberry.cli;

import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.node.control.ChangeResult;
import dev.mulberry.node.control.ClusterStatus;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.NodeStatus;
import dev.mulberry.node.placement.AttestCommand;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
                    + " removed: filled quantity could be sold again."
        })
final class SiteAttestCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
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
                    attestNodes(session, cluster.topology().getNodeIds(site));
                    waitForLeaders(session, NodeId.formatSiteName(site));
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

    private void attestNodes(Session session, List<Integer> nodeIds) {
        Map<String, CompletableFuture<String>> resultsByName = new LinkedHashMap<>();
        for (int nodeId : nodeIds) {
            String name = NodeId.formatName(nodeId);
            resultsByName.put(
                    name,
                    session.runOperatorCommand(
                            AttestCommand.NAME, name, dataLossAccepted ? "true" : AttestCommand.SKIP_LOST_LOGS));
        }
        resultsByName.forEach((name, result) -> printLine(result.handle((json, failure) -> failure == null
                        ? ControlJson.decodeValue(json, ChangeResult.class).summary()
                        : name + " is not attested: " + describeFailure(failure))
                .join()));
    }

    private void waitForLeaders(Session session, String siteName) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            ClusterStatus status =
                    ControlJson.decodeValue(session.runOperatorCommand("status").join(), ClusterStatus.class);
            long leaderlessCount = status.shardCount()
                    + 1
                    - status.nodes().stream()
                            .filter(node -> node.node().startsWith(siteName))
                            .flatMap(node -> node.replicas().stream())
                            .filter(NodeStatus.ReplicaRow::leader)
                            .mapToInt(NodeStatus.ReplicaRow::group)
                            .distinct()
                            .count();
            if (leaderlessCount == 0) {
                printLine("every group of site " + siteName + " has a leader");
                return;
            }
            if (System.nanoTime() - startNanos > LEADER_TIMEOUT.toNanos()) {
                throw new IllegalStateException(leaderlessCount + " groups have no leader after "
                        + LEADER_TIMEOUT.toSeconds() + " s. See `mulberry status --site " + siteName
                        + "`, and repeat the command for nodes that had not started");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static String describeFailure(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : null;
        return String.valueOf((cause == null ? failure : cause).getMessage());
    }

    private void printLine(String line) {
        spec.commandLine().getOut().println(line);
    }
}
