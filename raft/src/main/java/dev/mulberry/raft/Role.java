package dev.mulberry.raft;

import dev.mulberry.raft.RaftStatus.RoleName;
import dev.mulberry.raft.RaftStatus.WaitReason;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a replica that lasts only as long as its role, and at most one term. A role does nothing in its
 * constructor that others can see; it starts work in its first poll.
 *
 * <pre>
 * Recovering   -> Follower      the survey found a floor
 * Follower     -> PreCandidate  the leader is silent or disconnected, and this voter has recovered
 * Follower     -> Candidate     the leader hands over
 * PreCandidate -> Candidate     a majority would vote for it
 * Candidate    -> Leader        a majority voted for it
 * Candidate    -> PreCandidate  the election timed out, or a response has a higher term
 * Leader       -> PreCandidate  no majority responds, or a response has a higher term
 * not Recovering -> Follower    a leader appears, or a candidate with a higher term
 * any          -> Recovering    it was removed from the group
 * </pre>
 */
sealed interface Role permits Recovering, Follower, Campaign, Leader {
    RoleName getName();

    WaitReason getWaitReason();

    /** Does the work that is due and returns the next deadline. */
    long poll();

    default List<Integer> getAwaitedNodeIds() {
        RecoverySurvey survey = getSurvey();
        return survey == null ? List.of() : survey.getAwaitedNodeIds();
    }

    default int getLeaderId() {
        return RaftGroup.NO_NODE;
    }

    /** Returns whether the group seems to have a leader or to be about to, in which case pre-votes are refused. */
    default boolean expectsLeader() {
        return false;
    }

    default @Nullable RecoverySurvey getSurvey() {
        return null;
    }

    default void onPeerDisconnected(int nodeId) {}

    /** Reports that this replica granted a pre-vote, so that it can give that election time to finish. */
    default void onPreVoteGranted(int candidateId, EntryId candidatePosition) {}

    /**
     * Discards the responses that were counted under the previous nonce of the {@link RestartFence}, and asks again.
     */
    default void onNonceRenewed() {}
}
