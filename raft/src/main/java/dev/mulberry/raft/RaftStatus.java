package dev.mulberry.raft;

import java.util.List;

/**
 * An immutable view of one replica, for operators and placement.
 *
 * @param plannedElectionCount the terms that this replica has begun, since its start, for a leadership transfer
 * @param leaderId the leader that this replica follows or is, or {@link RaftGroup#NO_NODE}
 * @param configuration the newest members that this replica knows; empty if it knows none
 * @param awaitedNodeIds the nodes whose answer would end the wait
 * @param logLost whether the disk is known to be empty or damaged, so that attesting it may lose committed entries
 * @param upToDateNodeIds on a leader, the members, itself included, that respond and have recovered and caught up
 * @param successorIds on a leader, the voters that would accept a handover
 */
public record RaftStatus(
        RoleName role,
        long term,
        long plannedElectionCount,
        int leaderId,
        long lastIndex,
        long commitIndex,
        long appliedIndex,
        Configuration configuration,
        WaitReason waitReason,
        List<Integer> awaitedNodeIds,
        boolean logLost,
        List<Integer> upToDateNodeIds,
        List<Integer> successorIds) {

    /** What a replica currently does. A learner is a follower that its configuration does not list as a voter. */
    public enum RoleName {
        RECOVERING,
        FOLLOWER,
        PRE_CANDIDATE,
        CANDIDATE,
        LEADER
    }

    /** Why a replica neither serves as leader nor follows one normally. */
    public enum WaitReason {
        NONE,
        /** It is not a member, or its disk is empty. It does nothing until a member contacts it. */
        CONTACT,
        /**
         * Too few voters have answered its restart, or its witness is silent. Start the awaited nodes, or attest this
         * disk.
         */
        RECOVERY_ANSWERS,
        /** A majority of the voters lost their logs. Only an attestation, which accepts the loss, ends the wait. */
        ATTESTATION,
        /** A majority of the voters has logs, but too few are known to be no old copies. Attest the current disks. */
        VERIFICATION,
        /** Its log is behind the position that it may have acknowledged before the restart. */
        CATCH_UP,
        /** It is behind the leader's retained log, and its host is fetching a snapshot. */
        SNAPSHOT,
        /** The leader contradicts entries that it has committed, as after a false attestation. Replace its disk. */
        DIVERGED,
        /** No leader is known. */
        ELECTION,
        /** It was elected, and has not yet committed and applied its whole log. */
        LOG_REPLAY;

        public boolean isEndedByAttestation() {
            return this == RECOVERY_ANSWERS || this == ATTESTATION || this == VERIFICATION;
        }
    }
}
