package dev.mulberry.raft;

import dev.mulberry.raft.codec.AcknowledgementDecoder;
import dev.mulberry.raft.codec.AppendDecoder;
import dev.mulberry.raft.codec.MessageHeaderDecoder;
import dev.mulberry.raft.codec.MetadataDecoder;
import dev.mulberry.raft.codec.RecoveryFlagsDecoder;
import dev.mulberry.raft.codec.RecoveryRequestDecoder;
import dev.mulberry.raft.codec.RecoveryResponseDecoder;
import dev.mulberry.raft.codec.RegistrationDecoder;
import dev.mulberry.raft.codec.RejectionDecoder;
import dev.mulberry.raft.codec.ShutdownDecoder;
import dev.mulberry.raft.codec.TimeoutNowDecoder;
import dev.mulberry.raft.codec.VoteRequestDecoder;
import dev.mulberry.raft.codec.VoteResponseDecoder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Decodes messages and applies the rules that hold in every role (terms, the restart fence and who may get a vote), so
 * that a role sees only messages that are current. Each handler returns false for a malformed message.
 */
final class MessageDispatcher {
    private final ReplicaState state;
    private final RaftCodecs codecs;
    private final MessageBounds frame;

    MessageDispatcher(ReplicaState state, RaftCodecs codecs) {
        this.state = state;
        this.codecs = codecs;
        frame = codecs.frame;
    }

    boolean dispatchMessage(int senderId, DirectBuffer buffer, int offset, int length) {
        MessageHeaderDecoder header = frame.header;
        state.getPeer(senderId).recordMessage(state.nowNanos, state.settings.heartbeatIntervalNanos());
        return switch (frame.readTemplateId(buffer, offset, length)) {
            case AppendDecoder.TEMPLATE_ID ->
                onAppend(senderId, codecs.appendDecoder.wrapAndApplyHeader(buffer, offset, header));
            case AcknowledgementDecoder.TEMPLATE_ID ->
                onAcknowledgement(senderId, codecs.acknowledgementDecoder.wrapAndApplyHeader(buffer, offset, header));
            case RejectionDecoder.TEMPLATE_ID ->
                onRejection(senderId, new RejectionDecoder().wrapAndApplyHeader(buffer, offset, header));
            case VoteRequestDecoder.TEMPLATE_ID ->
                onVoteRequest(senderId, new VoteRequestDecoder().wrapAndApplyHeader(buffer, offset, header));
            case VoteResponseDecoder.TEMPLATE_ID ->
                onVoteResponse(senderId, new VoteResponseDecoder().wrapAndApplyHeader(buffer, offset, header));
            case TimeoutNowDecoder.TEMPLATE_ID ->
                onTimeoutNow(new TimeoutNowDecoder().wrapAndApplyHeader(buffer, offset, header));
            case RecoveryRequestDecoder.TEMPLATE_ID ->
                onRecoveryRequest(senderId, new RecoveryRequestDecoder().wrapAndApplyHeader(buffer, offset, header));
            case RecoveryResponseDecoder.TEMPLATE_ID ->
                onRecoveryResponse(senderId, new RecoveryResponseDecoder().wrapAndApplyHeader(buffer, offset, header));
            case RegistrationDecoder.TEMPLATE_ID ->
                onRegistration(senderId, new RegistrationDecoder().wrapAndApplyHeader(buffer, offset, header));
            case ShutdownDecoder.TEMPLATE_ID -> {
                state.liveness.markCrashed(senderId);
                yield true;
            }
            case MetadataDecoder.TEMPLATE_ID -> onRemoval(SnapshotMetadata.decodeOrNull(buffer, offset, length));
            default -> false;
        };
    }

    private boolean onAppend(int senderId, AppendDecoder append) {
        DirectBuffer entries = frame.getPayload();
        if (!codecs.cursor.isWellFormed(append.previousIndex(), append.previousTerm(), entries, append.term())) {
            return false;
        }
        if (!state.registration.admitRequest(senderId)) {
            return true;
        }
        if (state.getRole() instanceof Recovering recovering) {
            recovering.onContact(senderId);
        } else if (append.term() < state.persistent.getTerm()) {
            state.outbox.sendRejection(senderId, append);
        } else {
            state.followTerm(append.term()).onAppend(senderId, append, entries);
            state.registration.onAppend(senderId, append.nonce(), append.flags().witnessed());
        }
        return true;
    }

    private boolean onAcknowledgement(int senderId, AcknowledgementDecoder response) {
        if (response.durableIndex() > response.receivedIndex()) {
            return false;
        }
        FollowerProgress follower =
                admitFollowerResponse(senderId, response.term(), response.nonce(), response.recoveryEpoch());
        if (follower != null) {
            follower.onAcknowledgement(response);
        }
        return true;
    }

    private boolean onRejection(int senderId, RejectionDecoder response) {
        FollowerProgress follower =
                admitFollowerResponse(senderId, response.term(), response.nonce(), response.recoveryEpoch());
        if (follower != null) {
            follower.onRejection(response);
        }
        return true;
    }

    private boolean onVoteRequest(int senderId, VoteRequestDecoder request) {
        EntryId position = new EntryId(request.lastTerm(), request.lastIndex());
        state.outbox.sendRemovalIfRemoved(senderId);
        if (!state.registration.admitRequest(senderId)) {
            return true;
        }
        if (state.getRole() instanceof Recovering recovering) {
            recovering.onContact(senderId);
        } else if (request.flags().preVote()) {
            answerPreVote(senderId, request, position);
        } else {
            answerVote(senderId, request, position);
        }
        return true;
    }

    private void answerPreVote(int senderId, VoteRequestDecoder request, EntryId position) {
        Role role = state.getRole();
        boolean current = request.term() >= state.persistent.getTerm();
        if (current && senderId == role.getLeaderId()) {
            role.onPeerDisconnected(senderId);
        }
        boolean granted = current && !role.expectsLeader() && isUpToDate(position);
        if (granted) {
            role.onPreVoteGranted(senderId, position);
        }
        state.outbox.sendVoteResponse(senderId, request.nonce(), granted);
    }

    private void answerVote(int senderId, VoteRequestDecoder request, EntryId position) {
        if (request.term() > state.persistent.getTerm()) {
            state.followTerm(request.term());
        }
        if (request.term() == state.persistent.getTerm()) {
            int votedFor = state.persistent.getVotedFor();
            if ((votedFor == RaftGroup.NO_NODE || votedFor == senderId) && isUpToDate(position)) {
                state.followTerm(request.term()).grantVote(senderId, request.nonce());
                return;
            }
            if (state.getRole() instanceof Candidate candidate) {
                candidate.onRival(senderId, position);
            }
        }
        state.outbox.sendVoteResponse(senderId, request.nonce(), false);
    }

    /** A candidate's log must cover what this replica holds, and what it may have held before its restart. */
    private boolean isUpToDate(EntryId position) {
        return position.isAtLeast(state.log.getLastPosition()) && state.recovery.reachesFloor(position);
    }

    private boolean onVoteResponse(int senderId, VoteResponseDecoder response) {
        if (admitResponse(senderId, response.term(), response.nonce(), response.recoveryEpoch())
                && response.flags().granted()
                && state.getRole() instanceof Campaign campaign) {
            campaign.onVoteGranted(senderId);
        }
        return true;
    }

    private boolean onTimeoutNow(TimeoutNowDecoder message) {
        if (message.term() == state.persistent.getTerm() && state.getRole() instanceof Follower follower) {
            follower.onTimeoutNow(message.lastIndex());
        }
        return true;
    }

    private boolean onRecoveryRequest(int senderId, RecoveryRequestDecoder request) {
        state.fence.onRecoveryRequest();
        state.getRole().onNonceRenewed();
        if (request.flags().rollbackPossible()) {
            state.recovery.setRollbackPossible(true);
        }
        if (request.flags().bootstrapped()) {
            state.recovery.confirmBootstrap();
        }
        // No election will contact a voter with an empty log, which must also show that it waits.
        if (request.flags().blocked() && state.getRole() instanceof Recovering recovering) {
            recovering.onContact(senderId);
        }
        state.outbox.sendRemovalIfRemoved(senderId);
        state.registration.onRecoveryRequest(senderId, request.flags().attested());
        WitnessRegistry.Bound bound = state.registry.claimRegistration(senderId, request.incarnation());
        state.outbox.sendRecoveryResponse(
                senderId, request.nonce(), bound == null ? state.registry.findBoundFromShutdown(senderId) : bound);
        return true;
    }

    /**
     * Both tokens change with each recovery request, so a registration that a restart or revocation has overtaken is
     * void.
     */
    private boolean onRegistration(int senderId, RegistrationDecoder registration) {
        DirectBuffer payload = frame.getPayload();
        SnapshotMetadata prefix = SnapshotMetadata.decodeOrNull(payload, 0, payload.capacity());
        boolean current = registration.witnessNonce() == state.fence.getNonce()
                || registration.witnessRecoveryEpoch() == state.fence.getRecoveryEpoch();
        // Until this replica has asked its own witness, the sender's successor can recover without reaching it.
        if (prefix != null && current && !(state.getRole() instanceof Recovering)) {
            boolean shutDown = registration.shutDown() != 0;
            state.registry.addRegistration(senderId, registration.incarnation(), registration.term(), prefix, shutDown);
            if (shutDown) {
                state.registration.onPeerShutdown(senderId);
            }
        }
        return prefix != null;
    }

    private boolean onRecoveryResponse(int senderId, RecoveryResponseDecoder response) {
        DirectBuffer payload = frame.getPayload();
        SnapshotMetadata prefix = SnapshotMetadata.decodeOrNull(payload, 0, payload.capacity());
        state.registration.onRecoveryResponse(senderId, response.nonce());
        RecoverySurvey survey = state.getRole().getSurvey();
        if (prefix != null && survey != null) {
            RecoveryFlagsDecoder flags = response.flags();
            RecoveryAnswer answer = new RecoveryAnswer(
                    response.term(),
                    response.incarnation(),
                    prefix,
                    flags.recovered(),
                    flags.logLost(),
                    flags.rollbackPossible(),
                    flags.verified(),
                    flags.bootstrapped(),
                    flags.witnessed() ? new EntryId(response.witnessedTerm(), response.witnessedIndex()) : null,
                    response.witnessId());
            survey.onAnswer(senderId, response.nonce(), answer);
        }
        return prefix != null;
    }

    private boolean onRemoval(@Nullable SnapshotMetadata committedPrefix) {
        if (committedPrefix != null) {
            state.leaveGroup(committedPrefix);
        }
        return committedPrefix != null;
    }

    private @Nullable FollowerProgress admitFollowerResponse(int senderId, long term, long nonce, long recoveryEpoch) {
        return admitResponse(senderId, term, nonce, recoveryEpoch) && state.getRole() instanceof Leader leader
                ? leader.findFollower(senderId)
                : null;
    }

    /** Returns whether a response answers a request that the current role sent under the current nonce. */
    private boolean admitResponse(int senderId, long term, long nonce, long recoveryEpoch) {
        if (!state.registration.admitResponse(senderId) || nonce != state.fence.getNonce() || recoveryEpoch < 0) {
            return false;
        }
        if (term > state.persistent.getTerm()) {
            // The higher term may have no leader. If it has one, the pre-vote fails and does no harm.
            state.persistent.setTermAndVote(term, RaftGroup.NO_NODE);
            state.changeRole(new PreCandidate(state));
            return false;
        }
        if (state.fence.observePeerEpoch(state.getPeer(senderId), recoveryEpoch)) {
            state.getRole().onNonceRenewed();
            return false;
        }
        return true;
    }
}
