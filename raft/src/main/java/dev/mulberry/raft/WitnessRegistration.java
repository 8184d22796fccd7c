package dev.mulberry.raft;

import static dev.mulberry.raft.RaftGroup.NO_NODE;

import java.util.Comparator;
import java.util.List;

/**
 * A replica's promise to one other voter of a group of three, its <em>witness</em>, to join no quorum without it. The
 * witness then knows of every vote and commit in which this replica had a part, so the next incarnation can recover
 * from the witness alone, on any disk. See {@link WitnessRegistry}, models/witness.pml and
 * journal/decisions/restart-rule.md.
 *
 * <p>A leader and its follower register with each other while the third voter is down, and any replica registers when
 * it shuts down. There is one witness at a time, because a second would not learn of a recovery from the first. The
 * promise holds until the witness has confirmed its revocation or has shut down. It continues while a fourth voter
 * replaces the one that is down, but never begins then.
 */
final class WitnessRegistration {
    static final int VOTER_COUNT = 3;

    private final ReplicaState state;
    private int witnessId = NO_NODE;
    private int excludedId = NO_NODE;
    private boolean revoking;
    private long revocationNonce;

    /**
     * An operator has declared the witness lost, so the promise no longer restricts this replica. The registration ends
     * when the witness answers or leaves the group.
     */
    private boolean overridden;

    private long nextSendNanos;
    private long leaderNonce;

    WitnessRegistration(ReplicaState state) {
        this.state = state;
    }

    /** Returns whether every recovery of {@code nodeId} among {@code voters} needs an answer from {@code witnessId}. */
    static boolean canContinueAmong(List<Integer> voters, int nodeId, int witnessId) {
        return voters.size() <= VOTER_COUNT + 1 && voters.contains(nodeId) && voters.contains(witnessId);
    }

    int getWitnessId() {
        return witnessId;
    }

    /** Returns the voter without which this replica joins no quorum, or {@link RaftGroup#NO_NODE}. */
    int getRequiredVoterId() {
        return overridden ? NO_NODE : witnessId;
    }

    /** Returns whether this replica and another are each other's witness. */
    boolean isMutual() {
        return !revoking && state.registry.hasRegistration(witnessId);
    }

    /** Returns whether a leader may append {@code configuration}. If not, starts the revocation. */
    boolean admitConfiguration(Configuration configuration) {
        if (witnessId == NO_NODE || canContinueAmong(configuration.voters(), state.nodeId, witnessId)) {
            return true;
        }
        startRevocation();
        return overridden;
    }

    /** Returns whether another replica is being ignored until the witness confirms the revocation. */
    boolean isAwaitingWitness() {
        return revoking && !overridden;
    }

    /** Returns whether {@code senderId} may get a vote or an acknowledgement. If not, starts the revocation. */
    boolean admitRequest(int senderId) {
        if (witnessId == NO_NODE || senderId == witnessId) {
            return true;
        }
        startRevocation();
        return overridden;
    }

    /** Returns whether a response from {@code senderId} may count toward a quorum. If not, starts the revocation. */
    boolean admitResponse(int senderId) {
        return senderId != excludedId || admitRequest(senderId);
    }

    void onRecoveryRequest(int senderId, boolean attested) {
        if (senderId == excludedId) {
            startRevocation();
            overridden |= attested;
        }
    }

    void onRecoveryResponse(int senderId, long nonce) {
        if (revoking && senderId == witnessId && nonce == revocationNonce) {
            clearRegistration();
        }
    }

    /** Reports that {@code nodeId} has shut down, and that no later incarnation of it has recovered. */
    void onPeerShutdown(int nodeId) {
        if (nodeId == witnessId) {
            clearRegistration();
        }
    }

    void onAttestation() {
        overridden = revoking;
    }

    /** Registers with the leader while {@code leaderRegistered}, unless this follower still hears the third voter. */
    void onAppend(int leaderId, long nonce, boolean leaderRegistered) {
        leaderNonce = nonce;
        if (!leaderRegistered) {
            startRevocation();
        } else if (canRegister()
                && state.log.getConfiguration().isVoter(leaderId)
                && state.liveness.isSilent(findThirdVoter(leaderId))) {
            registerWith(leaderId);
        }
    }

    /** Reports to a leader that the voter {@code nodeId} is down. */
    void onVoterDown(int nodeId) {
        if (canRegister() && !state.liveness.hasCrashed(findThirdVoter(nodeId))) {
            registerWith(findThirdVoter(nodeId));
            // The excluded voter may have acknowledged entries that this replica has yet to sync.
            state.fence.renewNonce();
            state.getRole().onNonceRenewed();
        }
    }

    /**
     * Registers, if need be with the voter that was heard last. The replica must neither send nor count anything
     * afterwards.
     */
    void onShutdown() {
        if (canRegister()) {
            registerWith(state.log.getConfiguration().getOtherVoters(state.nodeId).stream()
                    .max(Comparator.comparingLong(state.liveness::getHeardNanos))
                    .orElseThrow());
        }
        if (witnessId != NO_NODE && hasRegisteredVoters() && state.recovery.isRecovered()) {
            state.outbox.sendRegistration(witnessId, leaderNonce, /* shutDown= */ true);
        }
        // The sockets close only when the process ends, too late for its peers to tell the exit from a timeout.
        state.log.getConfiguration().getOtherVoters(state.nodeId).forEach(state.outbox::sendShutdown);
    }

    /**
     * Repeats the registration or its revocation, because either can be lost and a witness that restarts forgets it.
     */
    long poll() {
        if (overridden && hasWitnessLeftGroup()) {
            clearRegistration();
        }
        if (witnessId == NO_NODE) {
            return RaftGroup.NO_DEADLINE;
        }
        if (state.nowNanos >= nextSendNanos) {
            nextSendNanos = state.getNextHeartbeatNanos();
            revoking |= !hasRegisteredVoters();
            if (revoking) {
                state.outbox.sendRecoveryRequest(witnessId, revocationNonce);
            } else {
                state.outbox.sendRegistration(witnessId, leaderNonce, /* shutDown= */ false);
            }
        }
        return nextSendNanos;
    }

    private void clearRegistration() {
        witnessId = NO_NODE;
        excludedId = NO_NODE;
        revoking = false;
        overridden = false;
    }

    private void startRevocation() {
        if (witnessId != NO_NODE && !revoking) {
            revoking = true;
            nextSendNanos = state.nowNanos;
        }
    }

    private boolean canRegister() {
        return witnessId == NO_NODE && isOneOfThreeVoters() && state.recovery.isRecovered();
    }

    private boolean hasWitnessLeftGroup() {
        return state.log.isConfigurationCommitted()
                && !state.log.getConfiguration().isMember(witnessId);
    }

    private boolean hasRegisteredVoters() {
        Configuration configuration = state.log.getConfiguration();
        return canContinueAmong(configuration.voters(), state.nodeId, witnessId) && configuration.isVoter(excludedId);
    }

    private boolean isOneOfThreeVoters() {
        Configuration configuration = state.log.getConfiguration();
        return configuration.voters().size() == VOTER_COUNT
                && configuration.isVoter(state.nodeId)
                && state.log.isConfigurationCommitted();
    }

    private void registerWith(int nodeId) {
        witnessId = nodeId;
        excludedId = findThirdVoter(nodeId);
        // A new leader revokes the registration. If this replica leads next, it must not wait for 30 s of silence
        // again.
        state.liveness.markCrashed(excludedId);
        revocationNonce = state.random.nextLong();
        nextSendNanos = state.nowNanos;
    }

    private int findThirdVoter(int secondVoterId) {
        List<Integer> otherVoters = state.log.getConfiguration().getOtherVoters(state.nodeId);
        return otherVoters.get(otherVoters.getFirst() == secondVoterId ? 1 : 0);
    }
}
