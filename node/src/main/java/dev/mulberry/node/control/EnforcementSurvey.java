package dev.mulberry.node.control;

import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds out where a committed change is in force. */
final class EnforcementSurvey {
    private static final String AWAIT_COMMAND = "control.await";
    private static final String SHARDS_COMMAND = "control.enforcing-shards";
    private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration SHARDS_TIMEOUT = Duration.ofMillis(500);

    private final ControlLoop control;
    private final NodeContext node;

    EnforcementSurvey(ControlLoop control, NodeContext node, ReferencePublisher publisher) {
        this.control = control;
        this.node = node;
        control.registerCommand(
                AWAIT_COMMAND, Scope.NODE, rows -> publisher.awaitChange(parseChangeId(rows), PROPAGATION_TIMEOUT));
        control.registerCommand(
                SHARDS_COMMAND,
                Scope.NODE,
                rows -> publisher
                        .awaitChange(parseChangeId(rows), SHARDS_TIMEOUT)
                        .thenApply(publisher::listEnforcingShards));
    }

    /**
     * Waits briefly for every node. A silent one may lead a shard, so the other nodes of its site must then account for
     * all shards.
     */
    CompletableFuture<ChangeResult> awaitChange(long changeId, String summary) {
        String argument = Long.toString(changeId);
        return control.callAllNodes(PROPAGATION_TIMEOUT, AWAIT_COMMAND, argument)
                .thenCompose(answers -> {
                    List<Integer> incompleteSites = node.getTopology().getNodeIds().stream()
                            .filter(nodeId -> !answers.containsKey(nodeId))
                            .map(NodeId::getSite)
                            .distinct()
                            .filter(site ->
                                    !node.getReferenceData().getSiteState(site).retired())
                            .toList();
                    List<Integer> nodeIds = answers.keySet().stream()
                            .filter(nodeId -> incompleteSites.contains(NodeId.getSite(nodeId)))
                            .toList();
                    return control.callNodes(nodeIds, SHARDS_TIMEOUT, SHARDS_COMMAND, argument)
                            .thenApply(shardsByNodeId -> new ChangeResult(
                                    summary,
                                    control.listSilentNodes(answers),
                                    incompleteSites.stream()
                                            .filter(site -> countShards(site, shardsByNodeId)
                                                    < node.getTopology().getShardCount())
                                            .map(NodeId::formatSiteName)
                                            .toList()));
                });
    }

    private static long countShards(int site, Map<Integer, String> shardsByNodeId) {
        return shardsByNodeId.entrySet().stream()
                .filter(entry -> NodeId.getSite(entry.getKey()) == site)
                .flatMapToInt(entry -> IntStream.of(ControlJson.decodeValue(entry.getValue(), int[].class)))
                .distinct()
                .count();
    }

    private static long parseChangeId(List<Arguments> rows) {
        return rows.getFirst().parseArgument(0, "change id", Long::parseLong);
    }
}
