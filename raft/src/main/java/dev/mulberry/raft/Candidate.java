package dev.mulberry.raft;

import dev.mulberry.raft.RaftStatus.RoleName;

/**
 * A voter that stands in a new term. It requests votes while its own vote syncs, and wins only once that is durable.
 */
final class Candidate extends Campaign {
    private long timeoutNanos;
    private long deadlineNanos = RaftGroup.NO_DEADLINE;

    private Candidate(ReplicaState state) {
        super(state);
        timeoutNanos = state.getElectionTimeoutNanos() + state.random.nextLong(state.getElectionTimeoutNanos());
    }

    static void startElection(ReplicaState state) {
        state.persistent.setTermAndVote(state.persistent.getTerm() + 1, state.nodeId);
        state.changeRole(new Candidate(state));
    }

    @Override
    public RoleName getName() {
        return RoleName.CANDIDATE;
    }

    /** Handles another candidate of this term. The vote may be split, so the better of the two retries early. */
    void onRival(int rivalId, EntryId rivalPosition) {
        if (!isOutrankedBy(rivalId, rivalPosition)) {
            timeoutNanos = 3 * state.settings.electionStaggerNanos();
        }
    }

    @Override
    public long poll() {
        long resendDeadlineNanos = requestVotes(false);
        if (!state.persistent.isHardStateDurable()) {
            return resendDeadlineNanos;
        }
        deadlineNanos = Math.min(deadlineNanos, state.nowNanos + timeoutNanos);
        if (hasMajority()) {
            Leader.startTerm(state);
        } else if (state.nowNanos >= deadlineNanos) {
            state.changeRole(new PreCandidate(state));
        }
        return Math.min(deadlineNanos, resendDeadlineNanos);
    }
}
