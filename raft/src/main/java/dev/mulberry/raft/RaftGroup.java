package dev.mulberry.raft;

import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;

/**
 * One replica of a replicated log. It does no I/O, reads no clock and is confined to one thread.
 *
 * <p>To start it, construct it from the newest snapshot's metadata and pass each of the group's write-ahead log records
 * to {@link #replayRecord}, in order. From then on, call {@link #poll} by the deadline that it returned, and after each
 * batch of calls that change anything: only a poll persists and replicates entries. {@link #applyEntries} applies them.
 */
public final class RaftGroup {
    /** The SBE schema of the group's messages and records. */
    public static final int SCHEMA_ID = MessageBounds.SCHEMA_ID;

    public static final int NO_NODE = -1;
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    /** The largest command. With its headers it fits a message or record of 1 MiB. */
    public static final int MAX_COMMAND_BYTES = (1 << 20) - 1024;

    private final ReplicaState state;
    private final MessageDispatcher dispatcher;
    private boolean shutDown;

    /**
     * Creates a replica whose state machine holds {@code snapshot}, which is {@link SnapshotMetadata#EMPTY} if there is
     * none. {@code random} must not repeat the sequence of an earlier start. The groups of one thread may share
     * {@code codecs}.
     */
    public RaftGroup(
            int nodeId,
            RaftSettings settings,
            RaftCodecs codecs,
            RaftHost host,
            RandomGenerator random,
            SnapshotMetadata snapshot) {
        state = new ReplicaState(nodeId, settings, codecs, host, random, snapshot);
        dispatcher = new MessageDispatcher(state, codecs);
    }

    /** Returns the record that creates a group. Write it once to the log of each voter, with the same voter order. */
    public static byte[] createBootstrapRecord(int... voters) {
        return PersistentState.createBootstrapRecord(Configuration.ofVoters(voters));
    }

    /**
     * Returns a record that has the effect of {@link #markLogDamaged} at every start, until the replica has recovered.
     */
    public static byte[] createLossRecord() {
        return PersistentState.createLossRecord();
    }

    /** Restores one record at start. Obsolete records are harmless, and a malformed one counts as damage. */
    public void replayRecord(DirectBuffer record, int offset, int length) {
        if (!state.persistent.replayRecord(record, offset, length)) {
            markLogDamaged();
        }
    }

    /**
     * Reports at start that data which was durable is unreadable. A torn last write is not damage. If a majority of the
     * voters is damaged or empty, the group waits for {@link #attestDisk} instead of losing entries silently.
     */
    public void markLogDamaged() {
        state.recovery.markLogDamaged();
    }

    /** Handles a message from the replica on {@code senderId}, and returns false if it is malformed. */
    public boolean onMessage(int senderId, DirectBuffer message, int offset, int length, long nowNanos) {
        state.nowNanos = nowNanos;
        return shutDown || (senderId != state.nodeId && dispatcher.dispatchMessage(senderId, message, offset, length));
    }

    /** Reports that every record up to {@code position} is durable. */
    public void onDurable(long position) {
        state.persistent.onDurable(position);
    }

    /** Returns whether the group waits for a call of {@link #onDurable}. */
    public boolean hasPendingWrites() {
        return state.persistent.hasPendingWrites();
    }

    /** Reports a reset connection. If {@code nodeId} is the leader, an election starts without the usual timeout. */
    public void onPeerDisconnected(int nodeId, long nowNanos) {
        onPeerSuspected(nodeId, nowNanos);
        state.liveness.onDisconnected(nodeId);
    }

    /** Like {@link #onPeerDisconnected}, for a peer that is only silent. */
    public void onPeerSuspected(int nodeId, long nowNanos) {
        state.nowNanos = nowNanos;
        state.getRole().onPeerDisconnected(nodeId);
    }

    /**
     * Does a bounded amount of work and returns the time of the next poll, which is {@code nowNanos} if more is ready.
     */
    public long poll(long nowNanos) {
        state.nowNanos = nowNanos;
        return shutDown ? NO_DEADLINE : state.poll();
    }

    /**
     * Tells one other voter where this replica stopped, so that it can restart while the third is down. It then does
     * nothing more.
     */
    public void shutDown() {
        if (!shutDown) {
            shutDown = true;
            state.registration.onShutdown();
        }
    }

    /**
     * Appends a command, or returns false if this replica is not the serving leader. Accepted commands are applied in
     * order, unless leadership is lost first.
     */
    public boolean propose(DirectBuffer command, int offset, int length) {
        if (length < 0 || length > MAX_COMMAND_BYTES) {
            throw new IllegalArgumentException("command length " + length + " must be 0 to " + MAX_COMMAND_BYTES);
        }
        if (state.getRole() instanceof Leader leader && leader.isServing()) {
            leader.propose(command, offset, length);
            return true;
        }
        return false;
    }

    /**
     * Persists the term, the vote and the unapplied entries again, and returns the metadata for a snapshot of the state
     * machine as it is now. Once those records and that snapshot are durable, all earlier records are obsolete.
     */
    public SnapshotMetadata checkpoint() {
        state.persistent.rewriteAfter(getAppliedIndex());
        return state.log.describePrefix(getAppliedIndex());
    }

    /**
     * Continues from a snapshot of another replica, which must already be durable here.
     *
     * @return true if the host must now replace its state with the snapshot's, false if it is no longer needed
     */
    public boolean installSnapshot(SnapshotMetadata snapshot) {
        return state.getRole() instanceof Follower follower && follower.installSnapshot(snapshot);
    }

    /**
     * Sets whether this replica should avoid leading, as with a bad clock, a hung disk or a drain. It then hands over
     * to an up-to-date voter without the flag and stands last in elections, but still leads if no other can.
     */
    public void setPreferNotToLead(boolean preferNotToLead) {
        state.preferNotToLead = preferNotToLead;
    }

    /**
     * Sets whether this replica can lead, but worse than others, as without links to other sites. It then avoids
     * leading too, except that it accepts a handover from a leader that {@linkplain #setPreferNotToLead prefers not to
     * lead}.
     */
    public void setDegraded(boolean degraded) {
        state.degraded = degraded;
    }

    /**
     * Sets whether this replica's code is not yet compiled. It then stands last in elections, and leaves leading to the
     * other voters if a majority of them is warm.
     */
    public void setWarmingUp(boolean warmingUp) {
        state.warmingUp = warmingUp;
    }

    /**
     * Sets this replica's disk space. If that is short, it avoids leading too, except that it accepts a handover from a
     * leader that {@linkplain #setPreferNotToLead prefers not to lead} and is short itself, or needs a follower that
     * is.
     */
    public void setDiskSpace(DiskSpace diskSpace) {
        state.diskSpace = diskSpace;
    }

    /**
     * Returns the most space that a leader's majority can have on each of its followers. Without the lead it is
     * sufficient.
     */
    public DiskSpace getFollowerDiskSpace() {
        if (!(state.getRole() instanceof Leader leader) || !leader.needsFollowerWithAtMost(DiskSpace.LOW)) {
            return DiskSpace.SUFFICIENT;
        }
        return leader.needsFollowerWithAtMost(DiskSpace.CRITICAL) ? DiskSpace.CRITICAL : DiskSpace.LOW;
    }

    /** Applies about {@code maxBytes} of committed entries, and returns whether more remain. */
    public boolean applyEntries(int maxBytes) {
        return applyEntries(maxBytes, Long.MAX_VALUE);
    }

    /** Like {@link #applyEntries(int)}, but applies no entry after {@code maxIndex}. */
    public boolean applyEntries(int maxBytes, long maxIndex) {
        state.log.applyBatch(state.host, maxBytes, maxIndex);
        return getAppliedIndex() < getCommitIndex();
    }

    /**
     * Starts a handover. Returns false unless this is the serving leader and the target a voter that is fit to lead.
     */
    public boolean transferLeadership(int targetId) {
        return state.getRole() instanceof Leader leader && leader.transferLeadership(targetId);
    }

    /**
     * Returns whether this replica leads, but may have a successor that it has not heard of. That holds while a
     * majority is late to answer, and after a stall of this replica until it has committed a new entry.
     */
    public boolean mayBeDeposed(long nowNanos) {
        return state.getRole() instanceof Leader leader && leader.mayBeDeposed(nowNanos);
    }

    /**
     * Returns whether this replica is handing over, or was elected and does not serve yet. The group then takes no
     * command until it has applied its log, so the host should do that first, and poll afterwards.
     */
    public boolean isChangingLeader() {
        return state.getRole() instanceof Leader leader && (leader.isTransferring() || !leader.isServing());
    }

    /**
     * Returns whether this replica leads and must serve the snapshot and history of {@code nodeId} at full speed: the
     * group cannot commit without it, or a slower transfer could outlast the retained log.
     */
    public boolean isCatchUpUrgent(int nodeId) {
        return state.getRole() instanceof Leader leader && leader.isCatchUpUrgent(nodeId);
    }

    /** Adds a learner. Like each membership change, returns false unless this leader has committed the previous one. */
    public boolean addLearner(int nodeId) {
        Configuration configuration = getConfiguration();
        return !configuration.isMember(nodeId) && changeConfiguration(configuration.withLearner(nodeId));
    }

    /** Makes a learner a voter, or returns false if it is not up to date or the voters have yet to register. */
    public boolean promoteLearner(int nodeId) {
        Configuration configuration = getConfiguration();
        return configuration.learners().contains(nodeId)
                && getUpToDateNodeIds().contains(nodeId)
                && state.getRole() instanceof Leader leader
                && leader.preparePromotion()
                && changeConfiguration(configuration.withVoter(nodeId));
    }

    /**
     * Removes a member other than the leader, or returns false if no up-to-date majority would remain. One of three
     * voters must be replaced first, because the other two could remove a witness without its knowledge.
     */
    public boolean removeMember(int nodeId) {
        Configuration configuration = getConfiguration();
        return nodeId != state.nodeId
                && configuration.isMember(nodeId)
                && !(configuration.isVoter(nodeId) && configuration.voters().size() == WitnessRegistration.VOTER_COUNT)
                && changeConfiguration(configuration.withoutMember(nodeId));
    }

    /**
     * Records an operator's statement that this replica's disk is not an old copy, so that it recovers from whichever
     * voters answer. A false statement can lose committed entries. It has no effect on a replica that is not waiting.
     */
    public void attestDisk() {
        state.registration.onAttestation();
        RecoverySurvey survey = state.getRole().getSurvey();
        if (survey != null) {
            survey.attestDisk();
        }
    }

    /**
     * Returns whether all voters restarted together since the last {@link #confirmNoRollback}. Their disks may then all
     * be old copies, which only a party outside the group can detect.
     */
    public boolean isRollbackPossible() {
        return state.recovery.isRollbackPossible();
    }

    /** Clears {@link #isRollbackPossible} on this leader, and through it on its followers. */
    public void confirmNoRollback() {
        state.recovery.setRollbackPossible(false);
    }

    /** Returns whether the durable log again holds everything that this replica may have acknowledged before. */
    public boolean isRecovered() {
        return state.recovery.isRecovered();
    }

    /** Returns the voter without which this replica joins no quorum, or {@link #NO_NODE}. */
    public int getWitnessId() {
        return state.registration.getWitnessId();
    }

    public boolean isMember() {
        return getConfiguration().isMember(state.nodeId);
    }

    /** Returns whether the group counts on this replica as a voter, which a log that was lost cannot show. */
    public boolean isRecoveringVoter() {
        RecoverySurvey survey = state.getRole().getSurvey();
        return survey == null ? state.recovery.isUnrecoveredVoter() : survey.isVoter();
    }

    /** Returns the newest configuration in the log, committed or not. */
    public Configuration getConfiguration() {
        return state.log.getConfiguration();
    }

    /** Returns the current leader, or {@link #NO_NODE}. */
    public int getLeaderId() {
        return state.getRole().getLeaderId();
    }

    public long getTerm() {
        return state.persistent.getTerm();
    }

    public long getLastIndex() {
        return state.log.getLastIndex();
    }

    public long getCommitIndex() {
        return state.log.getCommitIndex();
    }

    public long getAppliedIndex() {
        return state.log.getAppliedIndex();
    }

    /** Returns the size of the entries that wait to be applied or persisted. The proposer must keep it bounded. */
    public long getUnappliedBytes() {
        long heldBytes = state.getRole() instanceof Leader leader ? leader.getHeldBytes() : 0;
        long writtenIndex = state.persistent.getWrittenIndex();
        return heldBytes
                + (writtenIndex < getAppliedIndex()
                        ? state.log.countBytes(writtenIndex, getLastIndex())
                        : state.log.countUnappliedBytes(getLastIndex()));
    }

    /** Returns the size of the applied entries that are still in memory, for followers that lag. */
    public long getRetainedBytes() {
        return state.log.getRetainedBytes();
    }

    /**
     * Discards all but about {@code maxBytes} of the applied entries. A follower that needs them fetches a snapshot.
     */
    public void trimRetainedEntries(int maxBytes) {
        state.log.discardThrough(Math.min(state.log.findBaseRetaining(maxBytes), state.persistent.getDurableIndex()));
    }

    public RaftStatus getStatus() {
        Role role = state.getRole();
        boolean awaitsWitness = role.getLeaderId() == NO_NODE && state.registration.isAwaitingWitness();
        return new RaftStatus(
                role.getName(),
                getTerm(),
                state.plannedElectionCount,
                role.getLeaderId(),
                state.log.getLastIndex(),
                getCommitIndex(),
                getAppliedIndex(),
                getConfiguration(),
                awaitsWitness ? RaftStatus.WaitReason.RECOVERY_ANSWERS : role.getWaitReason(),
                awaitsWitness ? List.of(state.registration.getWitnessId()) : role.getAwaitedNodeIds(),
                state.recovery.isLogLost(),
                getUpToDateNodeIds(),
                role instanceof Leader leader ? leader.getSuccessorIds() : List.of());
    }

    private List<Integer> getUpToDateNodeIds() {
        return state.getRole() instanceof Leader leader ? leader.getUpToDateNodeIds() : List.of();
    }

    private boolean changeConfiguration(Configuration configuration) {
        return state.getRole() instanceof Leader leader && leader.changeConfiguration(configuration);
    }
}
