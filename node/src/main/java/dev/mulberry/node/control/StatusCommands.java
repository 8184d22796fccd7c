package dev.mulberry.node.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.node.control.NodeStatus.ReplicaRow;
import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SiteState;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.replica.ReplicaStatusTable;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.TradingPhase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The {@code node.status} and {@code status} commands. They need no leader, because they matter most when there is
 * none.
 */
final class StatusCommands {
    private static final String NODE_STATUS_COMMAND = "node.status";
    private static final Duration NODE_TIMEOUT = Duration.ofMillis(1500);

    private final ControlLoop control;
    private final NodeContext node;
    private final ReplicaStatusTable statuses;
    private final Map<String, Supplier<?>> sectionsByName = new TreeMap<>();
    private final List<Supplier<List<String>>> problemSources = new ArrayList<>();

    StatusCommands(ControlLoop control, NodeContext node, ReplicaStatusTable statuses) {
        this.control = control;
        this.node = node;
        this.statuses = statuses;
        control.registerCommand(
                NODE_STATUS_COMMAND, Scope.NODE, _ -> CompletableFuture.completedFuture(describeNode()));
        control.registerCommand(
                "status",
                Scope.NODE,
                _ -> control.callAllNodes(NODE_TIMEOUT, NODE_STATUS_COMMAND)
                        .thenApply(results -> describeCluster(results.values(), control.listSilentNodes(results))));
        // Jackson's first use takes longer than an election timeout, so it happens before the loop runs.
        ControlJson.decodeValue(new String(ControlJson.encodeValue(describeNode()), UTF_8), NodeStatus.class);
    }

    void addSection(String name, Supplier<?> section) {
        sectionsByName.put(name, section);
    }

    void addProblemSource(Supplier<List<String>> source) {
        problemSources.add(source);
    }

    /** Returns a future for the links of those of {@code nodeIds} that answer. */
    CompletableFuture<SiteLinkSurvey> surveyLinks(List<Integer> nodeIds) {
        return control.callNodes(nodeIds, NODE_TIMEOUT, NODE_STATUS_COMMAND)
                .thenApply(results ->
                        new SiteLinkSurvey(node.getTopology().getShardCount(), decodeStatuses(results.values())));
    }

    private static List<NodeStatus> decodeStatuses(Collection<String> nodeJson) {
        return nodeJson.stream()
                .map(json -> ControlJson.decodeValue(json, NodeStatus.class))
                .toList();
    }

    private NodeStatus describeNode() {
        Map<String, Object> sections = new TreeMap<>();
        sectionsByName.forEach((name, section) -> sections.put(name, section.get()));
        return new NodeStatus(
                NodeId.formatName(node.getNodeId()),
                node.getReferenceData().getVersion(),
                node.getHealth().isDraining(),
                node.getDisk().isDiskNearlyFull(),
                control.isLeaseExpired(),
                node.getClockGuard().getStatus(),
                statuses.getStatuses().stream()
                        .filter(ReplicaStatus::member)
                        .map(ReplicaRow::of)
                        .toList(),
                sections,
                node.getCounters().getValues(),
                problemSources.stream().flatMap(source -> source.get().stream()).toList());
    }

    private ClusterStatus describeCluster(Collection<String> nodeJson, List<String> unreachableNodes) {
        ReferenceData data = node.getReferenceData();
        int shardCount = node.getTopology().getShardCount();
        List<NodeStatus> nodes = decodeStatuses(nodeJson);
        List<ClusterStatus.SiteRow> sites = new ArrayList<>();
        List<String> problems = new ArrayList<>();
        for (int site = 0; site < data.getSiteCount(); site++) {
            SiteState state = data.getSiteState(site);
            SiteDiagnosis diagnosis =
                    new SiteDiagnosis(NodeId.formatSiteName(site), shardCount, nodes, unreachableNodes);
            sites.add(new ClusterStatus.SiteRow(
                    NodeId.formatSiteName(site),
                    state.incarnation(),
                    state.retired(),
                    site == data.getWriterSite(),
                    diagnosis.countServingShards()));
            problems.addAll(diagnosis.listProblems(state));
        }
        SortedMap<String, String> settings = new TreeMap<>(data.getSettings());
        settings.keySet()
                .removeIf(key -> StartCounts.isKey(key)
                        || key.equals(TimeZoneChanges.KEY)
                        || RetirementProposal.isKeyOfRetiredSite(key, data));
        return new ClusterStatus(
                NodeId.formatName(node.getNodeId()),
                shardCount,
                data.getInstruments().size(),
                data.getAccounts().size(),
                data.isVenueHalted(),
                data.getOperatorPhase() == TradingPhase.CLOSED
                        ? "halted"
                        : data.getPhase().formatName(),
                data.getHaltedInstrumentIds().count(),
                data.getDisabledAccountIds().count(),
                settings,
                sites,
                nodes,
                unreachableNodes,
                problems);
    }
}
