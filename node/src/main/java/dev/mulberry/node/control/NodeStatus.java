package dev.mulberry.node.control;

import dev.mulberry.clock.ClockStatus;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.raft.RaftStatus;
import java.util.List;
import java.util.Map;

/**
 * One node's state, for operators.
 *
 * @param controlLeaseExpired whether the shards that the node leads are halted by its {@link ControlLease}
 * @param replicas the groups of which the node is a member
 * @param sections what other components report, by name
 * @param problems sentences that say what is wrong and what to do
 */
public record NodeStatus(
        String node,
        long referenceDataVersion,
        boolean draining,
        boolean diskNearlyFull,
        boolean controlLeaseExpired,
        ClockStatus clock,
        List<ReplicaRow> replicas,
        Map<String, Object> sections,
        Map<String, Long> counters,
        List<String> problems) {
    /**
     * One replica.
     *
     * @param group a shard id, or {@link Topology#CONTROL_GROUP}
     * @param awaitedNodes the nodes whose answer would end the wait
     */
    public record ReplicaRow(
            int group,
            boolean leader,
            long term,
            long plannedElectionCount,
            long appliedIndex,
            RaftStatus.WaitReason waitReason,
            List<String> awaitedNodes,
            boolean logLost,
            boolean caughtUp,
            boolean awaitingRollbackCheck,
            boolean awaitingAttestation) {
        static ReplicaRow of(ReplicaStatus status) {
            RaftStatus raft = status.raft();
            return new ReplicaRow(
                    status.group(),
                    status.leader(),
                    raft.term(),
                    raft.plannedElectionCount(),
                    raft.appliedIndex(),
                    // Release 0.6.0 cannot decode VERIFICATION.
                    status.isAwaitingAttestation() ? RaftStatus.WaitReason.ELECTION : raft.waitReason(),
                    raft.awaitedNodeIds().stream().map(NodeId::formatName).toList(),
                    raft.logLost(),
                    status.isCaughtUp(),
                    status.awaitingRollbackCheck(),
                    status.isAwaitingAttestation());
        }
    }
}
