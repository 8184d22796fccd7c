package dev.mulberry.raft;

import dev.mulberry.raft.RaftStatus.WaitReason;
import java.util.ArrayList;
import java.util.List;

/** Collects a majority of votes or pre-votes, and repeats its request, with backoff, to those who have not granted. */
abstract sealed class Campaign implements Role permits PreCandidate, Candidate {
    final ReplicaState state;
    private final Configuration configuration;
    private final List<Integer> awaitedNodeIds = new ArrayList<>();
    private long resendDeadlineNanos;
    private long resendIntervalNanos;

    Campaign(ReplicaState state) {
        this.state = state;
        configuration = state.log.getConfiguration();
        if (!configuration.isVoter(state.nodeId) || !state.recovery.isRecovered()) {
            throw new IllegalStateException(
                    "node " + state.nodeId + " stands, but is not a recovered voter of " + configuration);
        }
        resendIntervalNanos = Math.ceilDiv(state.settings.electionStaggerNanos(), 4);
        onNonceRenewed();
    }

    @Override
    public final WaitReason getWaitReason() {
        return WaitReason.ELECTION;
    }

    @Override
    public final List<Integer> getAwaitedNodeIds() {
        return List.copyOf(awaitedNodeIds);
    }

    @Override
    public final void onNonceRenewed() {
        awaitedNodeIds.clear();
        awaitedNodeIds.addAll(configuration.getOtherVoters(state.nodeId));
        resendDeadlineNanos = state.nowNanos;
    }

    final void onVoteGranted(int voterId) {
        awaitedNodeIds.remove(Integer.valueOf(voterId));
    }

    final boolean hasMajority() {
        return configuration.voters().size() - awaitedNodeIds.size() >= configuration.getMajorityCount()
                && !awaitedNodeIds.contains(state.registration.getRequiredVoterId());
    }

    /** Orders two simultaneous campaigns: the more up-to-date log wins, and then the lower node id. */
    final boolean isOutrankedBy(int rivalId, EntryId rivalPosition) {
        EntryId position = state.log.getLastPosition();
        return position.equals(rivalPosition) ? rivalId < state.nodeId : rivalPosition.isAtLeast(position);
    }

    /** Sends the requests if they are due, and returns when they are due next. */
    final long requestVotes(boolean preVote) {
        if (state.nowNanos >= resendDeadlineNanos) {
            awaitedNodeIds.forEach(voterId -> state.outbox.sendVoteRequest(voterId, preVote));
            resendDeadlineNanos = state.nowNanos + resendIntervalNanos;
            resendIntervalNanos = Math.min(2 * resendIntervalNanos, state.settings.heartbeatIntervalNanos());
        }
        return resendDeadlineNanos;
    }
}
