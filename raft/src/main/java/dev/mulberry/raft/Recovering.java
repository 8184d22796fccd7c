package dev.mulberry.raft;

import dev.mulberry.raft.RaftStatus.RoleName;
import dev.mulberry.raft.RaftStatus.WaitReason;
import org.jspecify.annotations.Nullable;

/**
 * A replica without a floor. It answers recovery requests, but neither votes nor acknowledges. One that has no log and
 * does not know itself to be a member is passive: it runs no timer until a member contacts it.
 */
final class Recovering implements Role {
    private final ReplicaState state;
    private @Nullable RecoverySurvey survey;
    private boolean started;
    private long contactDeadlineNanos = Long.MIN_VALUE;

    Recovering(ReplicaState state) {
        this.state = state;
    }

    @Override
    public RoleName getName() {
        return RoleName.RECOVERING;
    }

    @Override
    public WaitReason getWaitReason() {
        return survey == null ? WaitReason.CONTACT : survey.getWaitReason();
    }

    @Override
    public @Nullable RecoverySurvey getSurvey() {
        return survey;
    }

    /** Handles any request from a replica that takes this one for a member. */
    void onContact(int senderId) {
        contactDeadlineNanos = state.nowNanos + 2 * state.settings.electionTimeoutNanos();
        if (survey == null) {
            survey = new RecoverySurvey(state);
        }
        survey.onContact(senderId);
    }

    @Override
    public long poll() {
        if (!started) {
            started = true;
            // A crash can separate a removal from the host's deletion of the old snapshot and records.
            if (state.leaveGroup(state.persistent.getRemoval())) {
                return state.nowNanos;
            }
            if (survey == null && state.log.getLastIndex() > 0) {
                survey = new RecoverySurvey(state);
            }
        }
        if (survey == null) {
            return RaftGroup.NO_DEADLINE;
        }
        long deadlineNanos = survey.isComplete() ? state.nowNanos : survey.poll();
        if (survey.isComplete()) {
            followInTerm(survey.getHighestTerm());
        } else if (!survey.isMember() && state.log.getLastIndex() == 0 && state.nowNanos >= contactDeadlineNanos) {
            survey = null;
            return RaftGroup.NO_DEADLINE;
        }
        return deadlineNanos;
    }

    /** An earlier incarnation may have voted in {@code term}. A vote for itself keeps this one from voting again. */
    private void followInTerm(long term) {
        if (term > state.persistent.getTerm() || state.persistent.getVotedFor() == RaftGroup.NO_NODE) {
            state.persistent.setTermAndVote(term, state.nodeId);
        }
        state.changeRole(new Follower(state)).standIfFirstVoter();
    }
}
