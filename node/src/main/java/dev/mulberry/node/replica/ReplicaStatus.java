package dev.mulberry.node.replica;

import dev.mulberry.raft.RaftStatus;

/**
 * An immutable view of one replica, for operators and placement.
 *
 * @param member whether it belongs to the group, by its own log or, while it is rebuilt, by those of the voters. One
 *     that cannot read its snapshot counts too, because the snapshot holds the members
 * @param leader whether it serves as the group's leader
 * @param awaitingRollbackCheck whether it leads, but takes only cancels until the other sites have answered, or belongs
 *     to a replacement that is importing the history
 * @param historyBytes an upper estimate of the size of its history files
 * @param diskStalled whether it has stored no new entry for seconds because of its disk
 * @param snapshotIndex the log index of its newest durable snapshot
 * @param appliedBytes the size of the entries that it has applied since the node started, a measure of load
 */
public record ReplicaStatus(
        int group,
        RaftStatus raft,
        boolean member,
        boolean leader,
        boolean awaitingRollbackCheck,
        HistoryCoverage historyCoverage,
        long historyBytes,
        boolean diskStalled,
        long snapshotIndex,
        long appliedBytes) {
    /** Above what a healthy follower of the hot shard defers. */
    private static final long MAX_READY_LAG_ENTRIES = 10_000;

    /** Returns whether this member has recovered and caught up, so that another may be stopped. */
    public boolean isCaughtUp() {
        return raft.waitReason() == RaftStatus.WaitReason.NONE
                && historyCoverage != HistoryCoverage.BEHIND
                && !diskStalled
                && raft.commitIndex() - raft.appliedIndex() <= MAX_READY_LAG_ENTRIES;
    }

    /** Returns whether its group waits for {@code site attest}. */
    public boolean isAwaitingAttestation() {
        return raft.waitReason() == RaftStatus.WaitReason.VERIFICATION;
    }
}
