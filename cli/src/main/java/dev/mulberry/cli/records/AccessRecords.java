package dev.mulberry.cli.records;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.cli.base.ConnectionOptions;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.model.AccessLogPage;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The selected records of the access logs of all nodes, oldest first.
 *
 * @param warnings why the records may be incomplete
 */
public record AccessRecords(List<JsonNode> records, List<String> warnings) {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The arguments of {@code Reports.readAccessLog}. */
    record Selection(String account, long requestId, long minTimestamp) {}

    /** Asks every node of the cluster file at once, each over a session of its own. */
    static AccessRecords collect(MulberryClient client, ConnectionOptions connection, Selection selection)
            throws IOException {
        ClusterConfiguration cluster = connection.readCluster();
        SessionOptions nodeOptions = connection
                .createOptions(cluster)
                .withStandbyConnection(false)
                .withConnectTimeout(CONNECT_TIMEOUT)
                .withRequestTimeout(QUERY_TIMEOUT);
        Map<String, CompletableFuture<AccessLogPage>> pagesByNode = new LinkedHashMap<>();
        for (NodeConfiguration node : cluster.nodes()) {
            pagesByNode.put(
                    node.getName(),
                    client.connect(
                                    List.of(InetSocketAddress.createUnresolved(
                                            node.addresses().host(),
                                            node.addresses().clientPort())),
                                    nodeOptions)
                            .thenCompose(session -> session.getReports()
                                    .readAccessLog(selection.account(), selection.requestId(), selection.minTimestamp())
                                    .whenCompleteAsync((_, _) -> session.close())));
        }
        AccessRecords result = new AccessRecords(new ArrayList<>(), new ArrayList<>());
        pagesByNode.forEach(result::addPage);
        result.records.sort(
                Comparator.comparingLong(record -> record.path("timestamp").asLong()));
        return result;
    }

    public static JsonNode parseObject(String text) {
        try {
            return JSON.readTree(text);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void addPage(String nodeName, CompletableFuture<AccessLogPage> futurePage) {
        try {
            AccessLogPage page = futurePage.join();
            page.records().forEach(line -> records.add(parseObject(line)));
            if (page.truncated()) {
                warnings.add("node " + nodeName + " has more records than the newest "
                        + page.records().size() + "; narrow the selection, or read its access/ directory");
            }
            if (page.droppedCount() > 0) {
                warnings.add("node " + nodeName + " dropped " + page.droppedCount() + " records of any account");
            }
        } catch (CompletionException e) {
            warnings.add("the records of node " + nodeName + " are missing: "
                    + (e.getCause() == null ? e : e.getCause()).getMessage());
        }
    }
}
