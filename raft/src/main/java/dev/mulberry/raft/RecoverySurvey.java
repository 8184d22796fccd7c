package dev.mulberry.raft;

import dev.mulberry.raft.RaftStatus.WaitReason;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Asks the other voters what this replica may have forgotten. A replica cannot tell from its disk that the disk is an
 * old copy, so it runs a survey after every start, before it votes or acknowledges.
 *
 * <p>The survey runs in rounds, each with a fresh nonce, among the voters of the most up-to-date log that it has heard
 * of. A round is conclusive in either of two cases, both of which reach an intact member of every earlier quorum:
 *
 * <ul>
 *   <li>A majority of the voters, not counting this one, answers and has itself recovered.
 *   <li>Every other voter answers, recovered or not, and a majority of the voters has a
 *       {@linkplain RaftHost#isDiskVerified verified disk}. Each answer must come from the same incarnation as in the
 *       previous round, which proves an instant at which all of those incarnations existed.
 * </ul>
 *
 * <p>A bootstrapped disk counts as verified only while no voter's log shows a leader, because it may otherwise have
 * replaced a lost disk. The round after that finding confirms every bootstrap, and so precedes the group's first
 * leader.
 *
 * <p>Failing both, the answer of this replica's witness suffices among three or four voters, and so do those of two
 * voters of four that are each other's witness. See {@link WitnessRegistration}.
 *
 * <p>An old disk may name only voters that have since been replaced. So a survey that lasts also asks the nodes that it
 * takes for non-voters, but it never waits for them.
 *
 * <p>The replica then treats the highest term as voted in, and the most up-to-date position as its floor.
 *
 * <p>A round never times out: an answer is valid however late it is, and a site that restarts as a whole is at its
 * slowest.
 */
final class RecoverySurvey {
    /** Voters that have answered are asked again now and then, because they may have recovered since. */
    private static final int RESENDS_PER_REFRESH = 5;

    /** An attested replica waits this many election timeouts, so that it hears every voter that is merely slow. */
    private static final int ATTESTATION_TIMEOUT_COUNT = 4;

    private final ReplicaState state;

    /** The answers of all voters are preferred until then, because they give the lowest floor. */
    private final long witnessDeadlineNanos;

    private final Set<Integer> askedNodeIds = new HashSet<>();
    private Map<Integer, RecoveryAnswer> answers = new HashMap<>();
    private Map<Integer, RecoveryAnswer> previousAnswers = Map.of();
    private SnapshotMetadata newestPrefix;
    private long nonce;
    private long resendDeadlineNanos;
    private int resendCount;
    private long attestationDeadlineNanos = RaftGroup.NO_DEADLINE;
    private boolean asksNonVoters = true;
    private boolean confirmsBootstraps;
    private WaitReason waitReason = WaitReason.RECOVERY_ANSWERS;
    private boolean complete;

    RecoverySurvey(ReplicaState state) {
        this.state = state;
        witnessDeadlineNanos = state.nowNanos + state.settings.electionTimeoutNanos();
        newestPrefix = state.persistent.describeDurablePrefix();
        startRound();
        evaluateRound();
    }

    /** Returns whether the survey has set the floor. */
    boolean isComplete() {
        return complete;
    }

    boolean isMember() {
        return newestPrefix.configuration().isMember(state.nodeId);
    }

    boolean isVoter() {
        return newestPrefix.configuration().isVoter(state.nodeId);
    }

    long getHighestTerm() {
        return getVoterAnswers().stream().mapToLong(RecoveryAnswer::term).reduce(state.persistent.getTerm(), Math::max);
    }

    WaitReason getWaitReason() {
        return waitReason;
    }

    List<Integer> getAwaitedNodeIds() {
        return getOtherVoters().stream()
                .filter(nodeId -> !answers.containsKey(nodeId))
                .toList();
    }

    /** Starts a round that is conclusive after a timeout, whoever has answered it. */
    void attestDisk() {
        if (!isAttested()) {
            state.recovery.markAttested();
            attestationDeadlineNanos =
                    state.nowNanos + ATTESTATION_TIMEOUT_COUNT * state.settings.electionTimeoutNanos();
            startRound();
        }
    }

    /** Asks a node that proved reachable, which may know a newer configuration than this replica's disk. */
    void onContact(int nodeId) {
        if (askedNodeIds.add(nodeId)) {
            sendRequest(nodeId);
        }
    }

    void onAnswer(int senderId, long answeredNonce, RecoveryAnswer answer) {
        if (complete || answeredNonce != nonce) {
            return;
        }
        answers.put(senderId, answer);
        if (!newestPrefix.getPosition().isAtLeast(answer.durablePrefix().getPosition())) {
            newestPrefix = answer.durablePrefix();
            getOtherVoters().forEach(this::onContact);
        }
        evaluateRound();
    }

    long poll() {
        if (state.nowNanos >= attestationDeadlineNanos && isMember()) {
            completeSurvey();
        } else if (!tryCompleteFromWitness() && state.nowNanos >= resendDeadlineNanos) {
            resendDeadlineNanos = state.getNextHeartbeatNanos();
            boolean refreshDue = ++resendCount % RESENDS_PER_REFRESH == 0;
            (refreshDue ? getOtherVoters() : getAwaitedNodeIds()).forEach(this::sendRequest);
            if (refreshDue) {
                askedNodeIds.retainAll(getOtherVoters());
                restartIfRemovalIsLost();
                askNonVoters();
            }
        }
        return complete ? state.nowNanos : resendDeadlineNanos;
    }

    /**
     * An uncommitted removal of this replica can be lost with the disk that reported it. The other voters then need
     * this replica again, so the survey discards all answers, which is as safe as losing them in the network.
     */
    private void restartIfRemovalIsLost() {
        SnapshotMetadata ownPrefix = state.persistent.describeDurablePrefix();
        if (!isVoter()
                && getAwaitedNodeIds().isEmpty()
                && !getHighestPosition(ownPrefix.getPosition()).isAtLeast(newestPrefix.getPosition())) {
            newestPrefix = ownPrefix;
            // A learner may hold the same removal.
            asksNonVoters = false;
            answers.clear();
            startRound();
        }
    }

    /** Returns the highest of {@code minPosition} and the voters' answers. */
    private EntryId getHighestPosition(EntryId minPosition) {
        return getVoterAnswers().stream()
                .map(answer -> answer.durablePrefix().getPosition())
                .reduce(minPosition, EntryId::max);
    }

    private void startRound() {
        previousAnswers = answers;
        answers = new HashMap<>();
        waitReason = WaitReason.RECOVERY_ANSWERS;
        askedNodeIds.clear();
        nonce = state.random.nextLong();
        resendDeadlineNanos = state.getNextHeartbeatNanos();
        getOtherVoters().forEach(this::onContact);
    }

    private void sendRequest(int nodeId) {
        state.outbox.sendRecoveryRequest(
                nodeId,
                nonce,
                isAttested(),
                isLossAccepted(),
                waitReason != WaitReason.RECOVERY_ANSWERS,
                confirmsBootstraps && isGroupNew());
    }

    private void evaluateRound() {
        Configuration configuration = newestPrefix.configuration();
        List<RecoveryAnswer> voterAnswers = getVoterAnswers();
        if (voterAnswers.stream().filter(RecoveryAnswer::recovered).count() >= configuration.getMajorityCount()) {
            completeSurvey();
        } else if (isVoter() && voterAnswers.size() == getOtherVoters().size()) {
            waitReason = evaluateDisks(voterAnswers, configuration);
            if (waitReason != WaitReason.RECOVERY_ANSWERS) {
                return;
            }
            if (getOtherVoters().stream().allMatch(this::hasSameIncarnation)) {
                completeSurvey();
            } else {
                confirmsBootstraps = true;
                startRound();
            }
        }
    }

    /** Returns what the voters' disks need from an operator, or {@code RECOVERY_ANSWERS} if a majority is verified. */
    private WaitReason evaluateDisks(List<RecoveryAnswer> otherAnswers, Configuration configuration) {
        boolean isVerified = state.recovery.isDiskVerified() || (isGroupNew() && state.recovery.isDiskBootstrapped());
        long verifiedCount = otherAnswers.stream().filter(this::isDiskVerified).count() + (isVerified ? 1 : 0);
        if (verifiedCount >= configuration.getMajorityCount()) {
            return WaitReason.RECOVERY_ANSWERS;
        }
        if (!isVerified && state.recovery.isDiskBootstrapped()) {
            state.recovery.markLogDamaged();
        }
        long usableCount = otherAnswers.stream()
                        .filter(answer -> isDiskVerified(answer) || !(answer.logLost() || answer.bootstrapped()))
                        .count()
                + (isVerified || !state.recovery.isLogLost() ? 1 : 0);
        return usableCount >= configuration.getMajorityCount() ? WaitReason.VERIFICATION : WaitReason.ATTESTATION;
    }

    private boolean isDiskVerified(RecoveryAnswer answer) {
        return answer.verified() || (isGroupNew() && answer.bootstrapped());
    }

    private boolean isGroupNew() {
        return newestPrefix.term() <= PersistentState.BOOTSTRAP_TERM;
    }

    private void askNonVoters() {
        for (int nodeId : state.host.getNodeIds()) {
            if (asksNonVoters
                    && nodeId != state.nodeId
                    && !newestPrefix.configuration().isVoter(nodeId)) {
                state.outbox.sendRecoveryRequest(nodeId, nonce);
            }
        }
    }

    private boolean hasSameIncarnation(int nodeId) {
        RecoveryAnswer previous = previousAnswers.get(nodeId);
        RecoveryAnswer current = answers.get(nodeId);
        return previous != null && current != null && previous.incarnation() == current.incarnation();
    }

    /**
     * Keeps waiting if neither this disk nor an answering voter has the witnessed position, because only the third can
     * supply it.
     */
    private boolean tryCompleteFromWitness() {
        if (state.nowNanos < witnessDeadlineNanos
                || !isVoter()
                || newestPrefix.configuration().voters().size() > WitnessRegistration.VOTER_COUNT + 1) {
            return false;
        }
        if (getOtherVoters().stream().anyMatch(this::hasMutualWitness)) {
            completeFromWitness(SnapshotMetadata.EMPTY.getPosition());
            return true;
        }
        for (RecoveryAnswer answer : getVoterAnswers()) {
            EntryId witnessedPosition = answer.witnessedPosition();
            if (witnessedPosition != null && newestPrefix.getPosition().isAtLeast(witnessedPosition)) {
                completeFromWitness(witnessedPosition);
                return true;
            }
        }
        return false;
    }

    /**
     * Every quorum of four contains one of such a pair. No other voter can lead, and neither of them removes the other.
     */
    private boolean hasMutualWitness(int nodeId) {
        RecoveryAnswer answer = answers.get(nodeId);
        if (answer == null || !getOtherVoters().contains(answer.witnessId())) {
            return false;
        }
        RecoveryAnswer witnessAnswer = answers.get(answer.witnessId());
        return witnessAnswer != null && witnessAnswer.witnessId() == nodeId;
    }

    private void completeFromWitness(EntryId minFloor) {
        getAwaitedNodeIds().forEach(state.liveness::markCrashed);
        completeSurvey(minFloor);
        state.host.onRecoveringFromWitness();
    }

    private void completeSurvey() {
        completeSurvey(SnapshotMetadata.EMPTY.getPosition());
    }

    private void completeSurvey(EntryId minFloor) {
        state.recovery.setFloor(getHighestPosition(minFloor), isVoter());
        state.recovery.setRollbackPossible(
                isLossAccepted() || getVoterAnswers().stream().allMatch(RecoveryAnswer::rollbackPossible));
        complete = true;
    }

    private boolean isAttested() {
        return attestationDeadlineNanos != RaftGroup.NO_DEADLINE;
    }

    private boolean isLossAccepted() {
        return isAttested() && state.recovery.isLogLost();
    }

    private List<Integer> getOtherVoters() {
        return newestPrefix.configuration().getOtherVoters(state.nodeId);
    }

    private List<RecoveryAnswer> getVoterAnswers() {
        return getOtherVoters().stream()
                .map(answers::get)
                .filter(Objects::nonNull)
                .toList();
    }
}
