package dev.mulberry.raft;

import dev.mulberry.raft.RaftStatus.RoleName;
import dev.mulberry.raft.RaftStatus.WaitReason;
import dev.mulberry.raft.codec.AppendDecoder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A voter or learner that takes entries from the leader of one term. It acknowledges entries once per sync and
 * heartbeats at once, so a follower with a hung disk still counts as reachable.
 */
final class Follower implements Role {
    private static final long NO_MATCH = -1;

    private final ReplicaState state;
    private final ElectionTimer timer;
    private int leaderId = RaftGroup.NO_NODE;
    private long leaderNonce;
    private long matchedIndex = NO_MATCH;
    private long acknowledgedIndex = NO_MATCH;
    private boolean heartbeatPending;
    private boolean votePending;
    private long candidateNonce;
    private boolean candidateSuspected;
    private WaitReason replicationWait = WaitReason.NONE;

    /** Runs while there is no leader and this replica may not stand: its floor may be lost, or it may be removed. */
    private @Nullable RecoverySurvey survey;

    Follower(ReplicaState state) {
        this.state = state;
        timer = new ElectionTimer(state);
    }

    @Override
    public RoleName getName() {
        return RoleName.FOLLOWER;
    }

    @Override
    public WaitReason getWaitReason() {
        if (leaderId == RaftGroup.NO_NODE) {
            return survey == null ? WaitReason.ELECTION : survey.getWaitReason();
        }
        return replicationWait == WaitReason.NONE && !state.recovery.isRecovered()
                ? WaitReason.CATCH_UP
                : replicationWait;
    }

    @Override
    public int getLeaderId() {
        return leaderId;
    }

    @Override
    public boolean expectsLeader() {
        return timer.hasRecentContact();
    }

    @Override
    public @Nullable RecoverySurvey getSurvey() {
        return survey;
    }

    @Override
    public void onPeerDisconnected(int nodeId) {
        if (nodeId == leaderId) {
            suspectLeader();
        } else if (leaderId == RaftGroup.NO_NODE && nodeId == state.persistent.getVotedFor()) {
            // The candidate failed between this replica's vote and its own first entry.
            candidateSuspected = true;
            timer.scheduleElection(nodeId, candidateNonce);
        }
    }

    @Override
    public void onPreVoteGranted(int candidateId, EntryId candidatePosition) {
        timer.postponeOnce();
    }

    /** Lets the preferred leader win when the whole group starts. If there is a leader, the pre-vote fails. */
    void standIfFirstVoter() {
        if (state.log.getConfiguration().voters().indexOf(state.nodeId) == 0 && isEligible()) {
            timer.scheduleElectionNow();
        }
    }

    void onAppend(int senderId, AppendDecoder append, DirectBuffer entries) {
        leaderId = senderId;
        leaderNonce = append.nonce();
        survey = null;
        candidateSuspected = false;
        timer.onContact();
        if (state.liveness.hasCrashed(senderId)) {
            // The last message of a process can follow the reset of its connection, and must not postpone the election.
            timer.scheduleElection(senderId, leaderNonce);
        }
        if (append.flags().noRollback() && append.followerRecoveryEpoch() == state.fence.getRecoveryEpoch()) {
            state.recovery.setRollbackPossible(false);
        }
        long endIndex = state.persistent.mergeEntries(append.previousIndex(), append.previousTerm(), entries);
        if (endIndex == RaftLog.COMMITTED_CONFLICT) {
            replicationWait = WaitReason.DIVERGED;
        } else if (endIndex == RaftLog.MISMATCH) {
            state.outbox.sendRejection(senderId, append);
            if (append.flags().atLogStart()) {
                replicationWait = WaitReason.SNAPSHOT;
                state.host.onSnapshotRequired(senderId, append.flags().majorityWaits());
            }
        } else {
            replicationWait = WaitReason.NONE;
            matchedIndex = Math.clamp(matchedIndex, endIndex, state.log.getLastIndex());
            heartbeatPending |= entries.capacity() == 0;
            state.log.advanceCommitIndex(Math.min(append.commitIndex(), matchedIndex));
        }
    }

    /** Records the vote. The response goes out when it is durable. */
    void grantVote(int candidateId, long nonce) {
        if (state.persistent.getVotedFor() == RaftGroup.NO_NODE) {
            state.persistent.setTermAndVote(state.persistent.getTerm(), candidateId);
            timer.onContact();
        }
        votePending = true;
        candidateNonce = nonce;
    }

    void onTimeoutNow(long leaderLastIndex) {
        if (state.log.getLastIndex() == leaderLastIndex && isEligible() && state.recovery.isRecovered()) {
            state.plannedElectionCount++;
            Candidate.startElection(state);
        }
    }

    boolean installSnapshot(SnapshotMetadata snapshot) {
        if (snapshot.index() <= state.log.getAppliedIndex()) {
            return false;
        }
        state.persistent.installSnapshot(snapshot);
        matchedIndex = Math.min(matchedIndex, state.log.getLastIndex());
        replicationWait = WaitReason.NONE;
        if (snapshot.term() > state.persistent.getTerm()) {
            state.followTerm(snapshot.term());
        }
        return true;
    }

    @Override
    public long poll() {
        sendDurableResponses();
        if (timer.checkLeaderSilent()) {
            suspectLeader();
        }
        if (survey == null && timer.isElectionDue()) {
            if (!isEligible()) {
                survey = new RecoverySurvey(state);
            } else if (state.recovery.isRecovered() && state.persistent.isHardStateDurable()) {
                state.changeRole(new PreCandidate(state));
            } else if (candidateSuspected && !state.persistent.isHardStateDurable()) {
                // The poll that follows the sync starts the election.
                return state.nowNanos + state.settings.electionStaggerNanos();
            } else {
                // A disk slower than the election timeout would otherwise outbid every election that it votes in.
                timer.restart();
            }
        }
        return survey == null ? timer.getDeadlineNanos() : pollSurvey(survey);
    }

    private long pollSurvey(RecoverySurvey runningSurvey) {
        if (!runningSurvey.isComplete()) {
            return runningSurvey.poll();
        }
        survey = null;
        timer.restart();
        return timer.getDeadlineNanos();
    }

    private void sendDurableResponses() {
        if (votePending && state.persistent.isHardStateDurable()) {
            votePending = false;
            state.outbox.sendVoteResponse(state.persistent.getVotedFor(), candidateNonce, true);
        }
        long durableIndex = Math.min(matchedIndex, state.persistent.getDurableIndex());
        if (leaderId != RaftGroup.NO_NODE && (heartbeatPending || durableIndex > acknowledgedIndex)) {
            heartbeatPending = false;
            acknowledgedIndex = durableIndex;
            state.outbox.sendAcknowledgement(leaderId, leaderNonce, matchedIndex, durableIndex);
        }
    }

    private void suspectLeader() {
        timer.scheduleElection(leaderId, leaderNonce);
        leaderId = RaftGroup.NO_NODE;
    }

    private boolean isEligible() {
        return state.log.getConfiguration().isVoter(state.nodeId)
                && state.recovery.reachesFloor(state.log.getLastPosition());
    }
}
