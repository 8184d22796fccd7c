package dev.mulberry.raft;

import dev.mulberry.raft.codec.AcknowledgementEncoder;
import dev.mulberry.raft.codec.AppendDecoder;
import dev.mulberry.raft.codec.AppendEncoder;
import dev.mulberry.raft.codec.MessageHeaderEncoder;
import dev.mulberry.raft.codec.RecoveryRequestEncoder;
import dev.mulberry.raft.codec.RecoveryResponseEncoder;
import dev.mulberry.raft.codec.RegistrationEncoder;
import dev.mulberry.raft.codec.RejectionEncoder;
import dev.mulberry.raft.codec.ShutdownEncoder;
import dev.mulberry.raft.codec.TimeoutNowEncoder;
import dev.mulberry.raft.codec.VoteRequestEncoder;
import dev.mulberry.raft.codec.VoteResponseEncoder;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Builds each message from the replica's current state and hands it to the host. */
final class Outbox {
    private final ReplicaState state;
    private final RaftCodecs codecs;
    private final ExpandableArrayBuffer buffer;
    private final MessageHeaderEncoder header;

    Outbox(ReplicaState state, RaftCodecs codecs) {
        this.state = state;
        this.codecs = codecs;
        buffer = codecs.output;
        header = codecs.header;
    }

    /**
     * Sends the entries after {@code previousIndex}, through {@code endIndex}. {@code majorityWaits} says that the
     * group cannot commit until the receiver has caught up.
     */
    void sendAppend(int nodeId, long previousIndex, long endIndex, boolean majorityWaits) {
        RaftLog log = state.log;
        AppendEncoder append = codecs.appendEncoder;
        append.wrapAndApplyHeader(buffer, 0, header)
                .term(state.persistent.getTerm())
                .nonce(state.fence.getNonce())
                .previousIndex(previousIndex)
                .previousTerm(log.getTerm(previousIndex))
                .commitIndex(log.getCommitIndex())
                .followerRecoveryEpoch(state.getPeer(nodeId).recoveryEpoch)
                .flags()
                .clear()
                .atLogStart(previousIndex == log.getBaseIndex())
                .majorityWaits(majorityWaits)
                .witnessed(nodeId == state.registration.getWitnessId())
                .noRollback(!state.recovery.isRollbackPossible());
        sendMessage(nodeId, log.copyBatch(previousIndex, endIndex, buffer, append.limit()));
    }

    void sendAcknowledgement(int nodeId, long nonce, long receivedIndex, long durableIndex) {
        AcknowledgementEncoder acknowledgement = codecs.acknowledgementEncoder;
        acknowledgement
                .wrapAndApplyHeader(buffer, 0, header)
                .term(state.persistent.getTerm())
                .nonce(nonce)
                .recoveryEpoch(state.fence.getRecoveryEpoch())
                .receivedIndex(receivedIndex)
                .durableIndex(durableIndex)
                .flags()
                .clear()
                .caughtUp(state.isCaughtUp())
                .diskSpaceLow(state.diskSpace == DiskSpace.LOW)
                .diskSpaceCritical(state.diskSpace == DiskSpace.CRITICAL)
                .degraded(state.degraded)
                .warmingUp(state.warmingUp)
                .preferNotToLead(state.preferNotToLead);
        sendMessage(nodeId, acknowledgement.limit());
    }

    void sendRejection(int nodeId, AppendDecoder rejected) {
        RaftLog log = state.log;
        long hintIndex =
                Math.max(log.getBaseIndex(), log.findPossibleMatch(rejected.previousIndex(), rejected.previousTerm()));
        RejectionEncoder rejection = new RejectionEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .term(state.persistent.getTerm())
                .nonce(rejected.nonce())
                .recoveryEpoch(state.fence.getRecoveryEpoch())
                .previousIndex(rejected.previousIndex())
                .hintIndex(hintIndex)
                .hintTerm(log.getTerm(hintIndex));
        sendMessage(nodeId, rejection.limit());
    }

    void sendVoteRequest(int nodeId, boolean preVote) {
        EntryId position = state.log.getLastPosition();
        VoteRequestEncoder request = new VoteRequestEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .term(state.persistent.getTerm())
                .nonce(state.fence.getNonce())
                .lastIndex(position.index())
                .lastTerm(position.term());
        request.flags().clear().preVote(preVote);
        sendMessage(nodeId, request.limit());
    }

    void sendVoteResponse(int nodeId, long nonce, boolean granted) {
        VoteResponseEncoder response = new VoteResponseEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .term(state.persistent.getTerm())
                .nonce(nonce)
                .recoveryEpoch(state.fence.getRecoveryEpoch());
        response.flags().clear().granted(granted);
        sendMessage(nodeId, response.limit());
    }

    void sendTimeoutNow(int nodeId) {
        TimeoutNowEncoder message = new TimeoutNowEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .term(state.persistent.getTerm())
                .lastIndex(state.log.getLastIndex());
        sendMessage(nodeId, message.limit());
    }

    void sendShutdown(int nodeId) {
        sendMessage(
                nodeId,
                new ShutdownEncoder().wrapAndApplyHeader(buffer, 0, header).limit());
    }

    void sendRecoveryRequest(int nodeId, long nonce) {
        sendRecoveryRequest(
                nodeId,
                nonce,
                /* attested= */ false,
                /* lossAccepted= */ false,
                /* blocked= */ false,
                /* groupNew= */ false);
    }

    void sendRecoveryRequest(
            int nodeId, long nonce, boolean attested, boolean lossAccepted, boolean blocked, boolean groupNew) {
        RecoveryRequestEncoder request = new RecoveryRequestEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .nonce(nonce)
                .incarnation(state.recovery.getIncarnation());
        request.flags()
                .clear()
                .attested(attested)
                .rollbackPossible(lossAccepted)
                .blocked(blocked)
                .bootstrapped(groupNew);
        sendMessage(nodeId, request.limit());
    }

    void sendRecoveryResponse(int nodeId, long nonce, WitnessRegistry.@Nullable Bound bound) {
        RecoveryState recovery = state.recovery;
        EntryId witnessedPosition = bound == null ? SnapshotMetadata.EMPTY.getPosition() : bound.position();
        RecoveryResponseEncoder response = new RecoveryResponseEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .term(Math.max(state.persistent.getTerm(), bound == null ? 0 : bound.term()))
                .nonce(nonce)
                .incarnation(recovery.getIncarnation())
                .witnessedIndex(witnessedPosition.index())
                .witnessedTerm(witnessedPosition.term())
                .witnessId(state.registration.getRequiredVoterId());
        response.flags()
                .clear()
                .recovered(recovery.isRecovered())
                .witnessed(bound != null)
                .logLost(recovery.isLogLost())
                .verified(recovery.isDiskVerified())
                .bootstrapped(recovery.isDiskBootstrapped())
                .rollbackPossible(recovery.isRollbackPossible());
        byte[] prefix = state.persistent.describeDurablePrefix().toBytes();
        sendMessage(nodeId, response.putDurablePrefix(prefix, 0, prefix.length).limit());
    }

    void sendRegistration(int witnessId, long witnessNonce, boolean shutDown) {
        byte[] prefix = state.persistent.describeDurablePrefix().toBytes();
        RegistrationEncoder registration = new RegistrationEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .term(state.persistent.getTerm())
                .incarnation(state.recovery.getIncarnation())
                .witnessNonce(witnessNonce)
                .witnessRecoveryEpoch(state.getPeer(witnessId).recoveryEpoch)
                .shutDown((short) (shutDown ? 1 : 0))
                .putDurablePrefix(prefix, 0, prefix.length);
        sendMessage(witnessId, registration.limit());
    }

    /**
     * Tells {@code nodeId} that it is no longer a member, if the committed and the newest configuration agree on it.
     */
    void sendRemovalIfRemoved(int nodeId) {
        SnapshotMetadata committedPrefix = state.log.describePrefix(state.log.getCommitIndex());
        if (committedPrefix.index() > 0
                && !committedPrefix.configuration().isMember(nodeId)
                && !state.log.getConfiguration().isMember(nodeId)) {
            byte[] message = committedPrefix.toBytes();
            buffer.putBytes(0, message);
            sendMessage(nodeId, message.length);
        }
    }

    private void sendMessage(int nodeId, int length) {
        state.host.send(nodeId, buffer, 0, length);
    }
}
