package dev.mulberry.node.control;

import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.replica.ReplicaStatusTable;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.PeriodicService;
import dev.mulberry.node.runtime.SiteStartState;
import dev.mulberry.raft.Configuration;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Collects from the site's nodes which shards have passed their rollback check, and the {@link SiteStartState}. A shard that was idle since a backup
 * passes on that backup. If it then logged an event, neither the backup nor the current disks would hold the site's logs.
 *
 * <p>The results are kept in memory, so a restart of the whole site discards them. Confined to the control loop.
 */
public final class SiteRollbackCheck implements PeriodicService {
    private static final String CHECKED_SHARDS_COMMAND = "rollback.checked_shards";
    private static final Duration SURVEY_INTERVAL = Duration.ofMillis(100);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    record Progress(long checkedShardMask, SiteStartState startState) {}

    private final NodeContext node;
    private final LoopContext loop;
    private final ControlLoop control;
    private long nextSurveyNanos;

    /** Registers the command. The caller adds this service to {@code control}. */
    public SiteRollbackCheck(NodeContext node, LoopContext loop, ControlLoop control, ReplicaStatusTable statuses) {
        this.node = node;
        this.loop = loop;
        this.control = control;
        control.registerCommand(
                CHECKED_SHARDS_COMMAND, Scope.NODE, _ -> CompletableFuture.completedFuture(getProgress(statuses)));
    }

    @Override
    public long poll() {
        if (node.getTopology().getSiteCount() == 1 || node.getSiteStartState() == SiteStartState.RECORDED) {
            return Loop.NO_DEADLINE;
        }
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        if (nowNanos >= nextSurveyNanos) {
            nextSurveyNanos = nowNanos + SURVEY_INTERVAL.toNanos();
            for (int nodeId : node.getTopology().getNodeIds(node.getSite())) {
                var _ = control.callNode(nodeId, CALL_TIMEOUT, CHECKED_SHARDS_COMMAND)
                        .thenAccept(json -> mergeProgress(nodeId, ControlJson.decodeValue(json, Progress.class)));
            }
        }
        return nextSurveyNanos;
    }

    /** A node can outlive a restart of the groups that it is no member of, so its results for them may be those of an earlier start. */
    private Progress getProgress(ReplicaStatusTable statuses) {
        SiteStartState startState =
                getControlMembers().isMember(node.getNodeId()) ? node.getSiteStartState() : SiteStartState.UNRECORDED;
        return statuses.getStatuses().stream().anyMatch(ReplicaStatus::member)
                ? new Progress(node.getRollbackCheckedShardMask(), startState)
                : new Progress(0, SiteStartState.UNRECORDED);
    }

    /** A sender that has missed its removal still takes itself for a member of the control group. */
    private void mergeProgress(int senderId, Progress progress) {
        node.addRollbackCheckedShards(progress.checkedShardMask());
        Configuration members = getControlMembers();
        if (members.isMember(senderId) || !members.isMember(node.getNodeId())) {
            node.advanceSiteStartState(progress.startState());
        }
    }

    private Configuration getControlMembers() {
        return control.getControlReplica().getRaftGroup().getConfiguration();
    }
}
