package dev.mulberry.node.control;

import dev.mulberry.node.control.OperatorCommand.Scope;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.replica.ReplicaStatusTable;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.PeriodicService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Collects from the site's nodes which shards have passed their rollback check. A shard that was idle since a backup
 * passes on that backup. If it then logged an event, neither the backup nor the current disks would hold the site's
 * logs.
 *
 * <p>The results are kept in memory, so a restart of the whole site discards them. Confined to the control loop.
 */
public final class SiteRollbackCheck implements PeriodicService {
    private static final String CHECKED_SHARDS_COMMAND = "rollback.checked_shards";
    private static final Duration SURVEY_INTERVAL = Duration.ofMillis(100);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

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
                CHECKED_SHARDS_COMMAND,
                Scope.NODE,
                _ -> CompletableFuture.completedFuture(getCheckedShardMask(statuses)));
    }

    @Override
    public long poll() {
        if (node.getTopology().getSiteCount() == 1 || node.getSiteState().haveAllShardsPassedRollbackCheck()) {
            return Loop.NO_DEADLINE;
        }
        long nowNanos = loop.getTimeSource().getMonotonicNanos();
        if (nowNanos >= nextSurveyNanos) {
            nextSurveyNanos = nowNanos + SURVEY_INTERVAL.toNanos();
            for (int nodeId : node.getTopology().getNodeIds(node.getSite())) {
                var _ = control.callNode(nodeId, CALL_TIMEOUT, CHECKED_SHARDS_COMMAND)
                        .thenAccept(json -> node.getSiteState().addRollbackCheckedShards(Long.parseLong(json)));
            }
        }
        return nextSurveyNanos;
    }

    /** A node without replicas can outlive a restart of all groups, so its results may be those of an earlier start. */
    private long getCheckedShardMask(ReplicaStatusTable statuses) {
        return statuses.getStatuses().stream().anyMatch(ReplicaStatus::member)
                ? node.getSiteState().getRollbackCheckedShardMask()
                : 0;
    }
}
