package dev.mulberry.audit;

import dev.mulberry.audit.record.CommandResult;
import dev.mulberry.audit.record.PlacementStep;
import dev.mulberry.audit.record.PlacementStep.Kind;
import dev.mulberry.audit.recorder.CommandRunner;
import dev.mulberry.testbed.cluster.Fault;
import dev.mulberry.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * The procedures of docs/operating/placement.md. Like an operator, it relies on the commands alone for when to proceed.
 */
final class Maintenance {
    private static final int COMMAND_TIMEOUT_SECONDS = 120;

    private final LocalCluster cluster;
    private final Consumer<PlacementStep> stepConsumer;

    Maintenance(LocalCluster cluster, Consumer<PlacementStep> stepConsumer) {
        this.cluster = cluster;
        this.stepConsumer = stepConsumer;
    }

    void restartNode(String node) throws IOException, InterruptedException {
        runStep(Kind.DRAIN, node);
        cluster.applyFault(new Fault(Fault.Kind.RESTART, node));
        runStep(Kind.UNDRAIN, node);
    }

    /** Needs a spare node at the site. */
    void replaceNode(String node) throws IOException, InterruptedException {
        runStep(Kind.REMOVE, node);
        cluster.applyFault(new Fault(Fault.Kind.WIPE, node));
        cluster.applyFault(new Fault(Fault.Kind.RESTART, node));
        waitUntilRunning(node);
        runStep(Kind.ADD, node);
    }

    private void runStep(Kind kind, String node) throws IOException, InterruptedException {
        CommandResult result = CommandRunner.runCommand(List.of(
                "node",
                kind.name().toLowerCase(Locale.ROOT),
                node,
                "--timeout-seconds=" + COMMAND_TIMEOUT_SECONDS,
                "--config=" + cluster.getConfigurationFile()));
        stepConsumer.accept(new PlacementStep(kind, result, countLeaderships(node)));
    }

    private void waitUntilRunning(String node) throws InterruptedException {
        for (int second = 0; second < COMMAND_TIMEOUT_SECONDS; second++) {
            try {
                var _ = countLeaderships(node);
                return;
            } catch (IOException _) {
                Thread.sleep(Duration.ofSeconds(1));
            }
        }
    }

    private long countLeaderships(String node) throws IOException, InterruptedException {
        InetSocketAddress address =
                cluster.getConfiguration().getNode(node).addresses().getMetricsAddress();
        URI uri = URI.create("http://%s:%d/metrics".formatted(address.getHostString(), address.getPort()));
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofLines())
                    .body()
                    .filter(line -> line.startsWith("mulberry_replica_leader{") && line.endsWith(" 1.0"))
                    .count();
        }
    }
}
