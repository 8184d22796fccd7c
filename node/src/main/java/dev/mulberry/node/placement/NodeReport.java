package dev.mulberry.node.placement;

import dev.mulberry.node.replica.HistoryCoverage;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.raft.RaftStatus;
import java.util.List;

/**
 * One node's answer to a survey.
 *
 * @param healthy whether its clock and its disk space allow it to lead
 * @param diskNearlyFull whether it has disk space for cancels only
 * @param missingSiteLinks whether it may only follow, because it lacks a link to another site
 * @param servingClients false once a drain has moved its clients to other nodes
 * @param catchingUp whether it is importing another site's backlog
 * @param saturated whether a thread of its order path has almost no idle time
 * @param certificateExpired whether it can only keep the connections that it has
 * @param spareBytes the disk space that it has for the history of new replicas
 * @param caughtUpGroups the groups in which it has recovered and caught up
 * @param completeGroups those of them in which no member holds an event that it lacks
 */
record NodeReport(
        boolean healthy,
        boolean diskNearlyFull,
        boolean missingSiteLinks,
        boolean servingClients,
        boolean catchingUp,
        boolean saturated,
        boolean certificateExpired,
        int shardLoopCount,
        long spareBytes,
        List<Integer> caughtUpGroups,
        List<Integer> completeGroups,
        List<LedGroup> ledGroups) {
    /** A group that the node leads. See {@link RaftStatus} and {@link ReplicaStatus} for the components. */
    record LedGroup(
            int group,
            long term,
            List<Integer> voters,
            List<Integer> learners,
            List<Integer> upToDateNodeIds,
            List<Integer> successorIds,
            long appliedBytes,
            long historyBytes) {
        static LedGroup of(ReplicaStatus status) {
            RaftStatus raft = status.raft();
            return new LedGroup(
                    status.group(),
                    raft.term(),
                    raft.configuration().voters(),
                    raft.configuration().learners(),
                    raft.upToDateNodeIds(),
                    raft.successorIds(),
                    status.appliedBytes(),
                    status.historyBytes());
        }
    }

    static NodeReport of(
            NodeContext node, boolean servingClients, boolean saturated, List<ReplicaStatus> statuses, long nowNanos) {
        return new NodeReport(
                node.getClockGuard().mayStamp() && !node.getDisk().isDiskNearlyFull(),
                node.getDisk().isDiskNearlyFull(),
                node.getHealth().isMissingSiteLinks(),
                servingClients,
                node.getHealth().isCatchingUp(nowNanos),
                saturated,
                node.getHealth().isCertificateExpired(),
                node.getSettings().shardLoopCount(),
                node.getDisk().getSpareBytes(),
                statuses.stream()
                        .filter(ReplicaStatus::isCaughtUp)
                        .map(ReplicaStatus::group)
                        .toList(),
                statuses.stream()
                        .filter(status -> status.isCaughtUp() && status.historyCoverage() == HistoryCoverage.COMPLETE)
                        .map(ReplicaStatus::group)
                        .toList(),
                statuses.stream()
                        .filter(ReplicaStatus::leader)
                        .map(LedGroup::of)
                        .toList());
    }
}
