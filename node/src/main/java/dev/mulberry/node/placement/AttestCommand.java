package dev.mulberry.node.placement;

import dev.mulberry.node.control.Arguments;
import dev.mulberry.node.control.ChangeResult;
import dev.mulberry.node.control.CommandException;
import dev.mulberry.node.control.ControlJson;
import dev.mulberry.node.control.ControlLoop;
import dev.mulberry.node.control.OperatorCommand;
import dev.mulberry.node.placement.codec.Action;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.replica.ReplicaStatusTable;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the wait of a node's restarted replicas on an operator's statement that its disk is no old copy. The arguments
 * are the node, and what to do with replicas that have lost their logs: {@code true} attests them too,
 * {@link #SKIP_LOST_LOGS} leaves them waiting, and {@code false} refuses the command. It needs no leader, and covers
 * only the replicas that wait right now.
 */
public final class AttestCommand implements OperatorCommand {
    public static final String NAME = "node.attest";
    public static final String SKIP_LOST_LOGS = "skip";

    private static final Logger LOGGER = LoggerFactory.getLogger(AttestCommand.class);
    private static final Duration FORWARD_TIMEOUT = Duration.ofSeconds(3);

    private final NodeContext node;
    private final LoopContext loop;
    private final ControlLoop control;
    private final ReplicaStatusTable statuses;

    AttestCommand(NodeContext node, LoopContext loop, ControlLoop control, ReplicaStatusTable statuses) {
        this.node = node;
        this.loop = loop;
        this.control = control;
        this.statuses = statuses;
    }

    @Override
    public CompletableFuture<ChangeResult> execute(List<Arguments> rows) {
        Arguments arguments = Arguments.requireOneRow(rows);
        int nodeId = arguments.getNodeId(0);
        if (nodeId != node.getNodeId()) {
            return control.callNode(nodeId, FORWARD_TIMEOUT, NAME, arguments.getText(0), arguments.getText(1))
                    .thenApply(json -> ControlJson.decodeValue(json, ChangeResult.class));
        }
        String summary = attestDisk(arguments.getText(1));
        return CompletableFuture.completedFuture(new ChangeResult(summary, List.of()));
    }

    private String attestDisk(String lostLogAction) {
        boolean dataLossAccepted = Boolean.parseBoolean(lostLogAction);
        int nodeId = node.getNodeId();
        String name = NodeId.formatName(nodeId);
        List<ReplicaStatus> waiting = statuses.getStatuses().stream()
                .filter(status -> status.raft().waitReason().isEndedByAttestation())
                .toList();
        if (waiting.isEmpty()) {
            return "no replica on " + name + " waits for an attestation";
        }
        long lostCount =
                waiting.stream().filter(status -> status.raft().logLost()).count();
        if (lostCount > 0 && !dataLossAccepted && !lostLogAction.equals(SKIP_LOST_LOGS)) {
            throw new CommandException("the logs of " + lostCount + " replicas on " + name
                    + " are empty or damaged, so attesting it can lose accepted fills and sell their quantity again;"
                    + " start the missing nodes, retire the site, or repeat with --accept-data-loss");
        }
        List<ReplicaStatus> attested = waiting.stream()
                .filter(status -> dataLossAccepted || !status.raft().logLost())
                .toList();
        String summary = "attested " + attested.size() + " replicas on " + name;
        if (lostCount > 0) {
            summary += (dataLossAccepted ? ", including " : ", and skipped ") + lostCount
                    + " whose logs are empty, damaged or an old copy";
        }
        LOGGER.warn("An operator {}", summary);
        attested.forEach(status -> new Step(status.group(), nodeId, Action.ATTEST_DISK, nodeId).sendFrom(loop));
        return summary;
    }
}
