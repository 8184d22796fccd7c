package dev.mulberry.server.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.node.Node;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.replica.StorageFault;
import dev.mulberry.raft.RaftStatus;
import dev.mulberry.server.config.NodeAddresses;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The answer of a node's readiness endpoint: whether it should receive clients and, if not, why. */
public record Readiness(boolean ready, String description) {
    public static final Readiness READY = new Readiness(true, "ready");

    static final String PATH = "/health/ready";
    private static final int TIMEOUT_MILLIS = 2000;

    public static Readiness notReady(String description) {
        return new Readiness(false, description);
    }

    public static Readiness evaluateNode(Node node) {
        if (node.getContext().getHealth().isDraining()) {
            return notReady("draining");
        }
        if (node.isReady()) {
            return READY;
        }
        if (node.getContext().getReferenceData().isOwnInstallationRetired()) {
            return notReady("its data directory belongs to a retired site");
        }
        for (StorageFault fault : node.getReplicaStatuses().getStorageFaults()) {
            if (fault.kind() == StorageFault.Kind.DISK_STALLED || fault.kind() == StorageFault.Kind.HISTORY_DAMAGED) {
                return notReady(fault.description());
            }
        }
        List<String> identityProblems = node.getIdentityGuard().listProblems();
        if (!identityProblems.isEmpty()) {
            return notReady(identityProblems.getFirst());
        }
        List<String> refusals = node.getAdmission().getRefusedPeers().listProblems();
        if (!refusals.isEmpty() && !node.getContext().getReferenceData().isLoaded()) {
            return notReady(refusals.getFirst());
        }
        if (!node.getContext().getClockGuard().hasReference()) {
            return notReady("waiting for reference time from the other nodes or the NTP servers");
        }
        Map<String, Long> replicaCounts = node.getReplicaStatuses().getStatuses().stream()
                .filter(ReplicaStatus::member)
                .collect(Collectors.groupingBy(Readiness::describeReplica, TreeMap::new, Collectors.counting()));
        return notReady("replicas by state: " + replicaCounts);
    }

    private static String describeReplica(ReplicaStatus replica) {
        if (replica.raft().waitReason() != RaftStatus.WaitReason.NONE) {
            return replica.raft().waitReason().name().toLowerCase(Locale.ROOT).replace('_', ' ');
        }
        if (replica.awaitingRollbackCheck()) {
            return "awaiting the other sites";
        }
        return replica.isCaughtUp() ? "caught up" : "catching up";
    }

    /** Asks the node at {@code addresses}. A node that does not answer is not ready. */
    public static Readiness queryNode(NodeAddresses addresses) {
        try {
            URI uri = new URI("http", null, addresses.metricsHost(), addresses.metricsPort(), PATH, null, null);
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            boolean ready = connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            try (InputStream body = ready ? connection.getInputStream() : connection.getErrorStream()) {
                return new Readiness(ready, body == null ? "" : new String(body.readAllBytes(), UTF_8).strip());
            }
        } catch (IOException | URISyntaxException e) {
            return notReady("no answer (" + e.getMessage() + ")");
        }
    }
}
