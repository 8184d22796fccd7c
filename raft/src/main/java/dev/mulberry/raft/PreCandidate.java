package dev.mulberry.raft;

import dev.mulberry.raft.RaftStatus.RoleName;

/**
 * A voter that asks whether it could win, without raising its term. One that is partitioned therefore disrupts nobody.
 */
final class PreCandidate extends Campaign {
    private static final long NOT_POSTPONED = Long.MIN_VALUE;

    private long earliestElectionNanos = NOT_POSTPONED;

    PreCandidate(ReplicaState state) {
        super(state);
    }

    @Override
    public RoleName getName() {
        return RoleName.PRE_CANDIDATE;
    }

    @Override
    public void onPreVoteGranted(int candidateId, EntryId candidatePosition) {
        if (earliestElectionNanos == NOT_POSTPONED && isOutrankedBy(candidateId, candidatePosition)) {
            earliestElectionNanos = state.nowNanos + state.settings.heartbeatIntervalNanos();
        }
    }

    @Override
    public long poll() {
        if (!hasMajority()) {
            return requestVotes(true);
        }
        if (state.nowNanos >= earliestElectionNanos) {
            Candidate.startElection(state);
        }
        return earliestElectionNanos;
    }
}
