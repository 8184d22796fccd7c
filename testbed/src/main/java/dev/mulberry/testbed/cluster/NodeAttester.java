package dev.mulberry.testbed.cluster;

import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.node.placement.AttestCommand;
import dev.mulberry.node.recovery.AttestationAdvice;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.monitoring.Readiness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Acts as the operator for one process that has started on its current data directory, but without a record. */
record NodeAttester(ClusterConfiguration cluster, NodeConfiguration node, Process process, Path marker) {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeAttester.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** Attests the node whenever it asks for that, until it has exited or is ready, which deletes {@code marker}. */
    void attestUntilReady() {
        try {
            while (!process.waitFor(POLL_INTERVAL)) {
                Readiness readiness = Readiness.queryNode(node.addresses());
                if (readiness.ready()) {
                    Files.deleteIfExists(marker);
                    return;
                }
                if (readiness.description().contains(AttestationAdvice.formatCommand(node.getSite()))) {
                    attestNode();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void attestNode() {
        try (MulberryClient client = MulberryClient.create(cluster.getAuthorityCertificateFile(), 1)) {
            CompletableFuture<String> result = client.connect(
                            List.of(node.addresses().getClientAddress()),
                            SessionOptions.of(ReferenceData.INITIAL_OPERATOR_NAME, cluster.readOperatorSecret()))
                    .thenCompose(session -> session.runOperatorCommand(
                            AttestCommand.NAME, node.getName(), AttestCommand.SKIP_LOST_LOGS));
            // The command must not reach a later process, which may run on another directory.
            CompletableFuture.anyOf(result, process.onExit()).join();
        } catch (IOException | CompletionException e) {
            LOGGER.warn("The attestation of {} failed, and will be repeated: {}", node.getName(), e.toString());
        }
    }
}
