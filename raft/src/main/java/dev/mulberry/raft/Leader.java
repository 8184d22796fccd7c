package dev.mulberry.raft;

import dev.mulberry.raft.RaftStatus.RoleName;
import dev.mulberry.raft.RaftStatus.WaitReason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The leader of one term. It replicates while its own disk syncs, and its disk counts like any other voter's, so a
 * majority of followers commits without it.
 *
 * <p>Members change one at a time, and only after the previous change and an entry of this term have committed. A
 * leader never removes itself; it hands over first.
 */
final class Leader implements Role {
    /** The time, in election timeouts, for which a promotion waits for registrations. */
    private static final int PROMOTION_TIMEOUT_COUNT = 8;

    private final ReplicaState state;
    private final RaftLog log;
    private final long term;
    private final long firstIndex;
    private final long startNanos;

    /** Removed members that are told so once the change has committed. */
    private final List<Integer> removedNodeIds = new ArrayList<>();

    private FollowerProgress[] followers = {};
    private int majorityCount;
    private boolean serving;
    private boolean heartbeatDue;
    private long heartbeatDeadlineNanos;

    /** The first index after the last stall. Acknowledgements of earlier entries may be from before that stall. */
    private long indexAfterStall;

    private long lastHeartbeatCommitIndex;

    /** The commit index one to two heartbeats ago. A member that has acknowledged it is up to date. */
    private long upToDateIndex;

    private @Nullable LeadershipTransfer transfer;
    private long earliestHandoverNanos;
    private long promotionDeadlineNanos = RaftGroup.NO_DEADLINE;

    private Leader(ReplicaState state) {
        this.state = state;
        log = state.log;
        term = state.persistent.getTerm();
        firstIndex = log.getLastIndex() + 1;
        startNanos = state.nowNanos;
        lastHeartbeatCommitIndex = firstIndex;
        upToDateIndex = firstIndex;
        heartbeatDeadlineNanos = state.getNextHeartbeatNanos();
        earliestHandoverNanos = state.nowNanos;
    }

    /**
     * Makes the replica leader. Its first entry repeats the configuration, and commits the entries of earlier terms.
     */
    static void startTerm(ReplicaState state) {
        state.changeRole(new Leader(state)).appendConfiguration(state.log.getConfiguration());
    }

    @Override
    public RoleName getName() {
        return RoleName.LEADER;
    }

    @Override
    public WaitReason getWaitReason() {
        return serving ? WaitReason.NONE : WaitReason.LOG_REPLAY;
    }

    @Override
    public int getLeaderId() {
        return state.nodeId;
    }

    @Override
    public boolean expectsLeader() {
        return true;
    }

    @Override
    public void onPeerDisconnected(int nodeId) {
        FollowerProgress follower = findFollower(nodeId);
        if (follower != null) {
            follower.onDisconnected();
        }
    }

    @Override
    public void onNonceRenewed() {
        for (FollowerProgress follower : followers) {
            follower.discardAcknowledgements();
        }
        heartbeatDue = true;
    }

    boolean isServing() {
        return serving;
    }

    boolean isTransferring() {
        return transfer != null;
    }

    int getHeldBytes() {
        return transfer == null ? 0 : transfer.getHeldBytes();
    }

    @Nullable
    FollowerProgress findFollower(int nodeId) {
        for (FollowerProgress follower : followers) {
            if (follower.nodeId == nodeId) {
                return follower;
            }
        }
        return null;
    }

    List<Integer> getUpToDateNodeIds() {
        List<Integer> nodeIds = new ArrayList<>();
        nodeIds.add(state.nodeId);
        for (FollowerProgress follower : followers) {
            if (follower.isUpToDate(upToDateIndex)) {
                nodeIds.add(follower.nodeId);
            }
        }
        return List.copyOf(nodeIds);
    }

    /** Returns the voters to which {@link #transferLeadership} would hand over. */
    List<Integer> getSuccessorIds() {
        return Arrays.stream(followers)
                .filter(this::isSuccessor)
                .map(follower -> follower.nodeId)
                .toList();
    }

    /** Returns the last index that no responsive member still needs. */
    long getReplicatedIndex() {
        long index = log.getLastIndex();
        for (FollowerProgress follower : followers) {
            if (follower.isResponsive()) {
                index = Math.min(index, follower.getWindowIndex());
            }
        }
        return index;
    }

    /** Returns whether this leader can reach a majority only with a follower that has {@code space} or less. */
    boolean needsFollowerWithAtMost(DiskSpace space) {
        int ampleCount = 1;
        boolean hasShortFollower = false;
        for (FollowerProgress follower : followers) {
            if (follower.isVoter() && follower.isResponsive()) {
                boolean isShort = follower.getDiskSpace().compareTo(space) >= 0;
                hasShortFollower |= isShort;
                ampleCount += isShort ? 0 : 1;
            }
        }
        return hasShortFollower && ampleCount < majorityCount;
    }

    boolean isCatchUpUrgent(int nodeId) {
        FollowerProgress follower = findFollower(nodeId);
        return follower != null && (isAwaitedByMajority(follower) || follower.isOutpacedByLog());
    }

    private boolean isAwaitedByMajority(FollowerProgress lagging) {
        if (!lagging.isVoter() || !lagging.isProbing()) {
            return false;
        }
        int replicatingCount = 1;
        for (FollowerProgress follower : followers) {
            if (follower.isVoter() && follower.isResponsive() && !follower.isProbing()) {
                replicatingCount++;
            }
        }
        return replicatingCount < majorityCount || lagging.nodeId == state.registration.getRequiredVoterId();
    }

    void propose(DirectBuffer command, int offset, int length) {
        if (transfer == null) {
            log.appendCommand(term, command, offset, length);
        } else {
            transfer.holdCommand(command, offset, length);
        }
    }

    boolean transferLeadership(int targetId) {
        FollowerProgress target = findFollower(targetId);
        return target != null && isSuccessor(target) && startTransfer(target);
    }

    private boolean isSuccessor(FollowerProgress follower) {
        return isFitToLead(follower) && !follower.isDegraded() && follower.getDiskSpace() == DiskSpace.SUFFICIENT;
    }

    private boolean isFitToLead(FollowerProgress follower) {
        return follower.isFitToLead(upToDateIndex) && !(follower.isWarmingUp() && hasWarmMajority());
    }

    /** Without a warm majority a warm-up is ignored, because one node would otherwise lead every group. */
    private boolean hasWarmMajority() {
        long warmCount =
                Arrays.stream(followers).filter(FollowerProgress::isWarmVoter).count();
        return warmCount + (state.warmingUp || state.preferNotToLead ? 0 : 1) >= majorityCount;
    }

    private boolean startTransfer(FollowerProgress target) {
        if (!serving || transfer != null || !isFitToLead(target)) {
            return false;
        }
        transfer = new LeadershipTransfer(state, target);
        return true;
    }

    /**
     * Returns whether a learner may be promoted now. If one of three voters is down, the other two first register with
     * each other, because no voter of four could otherwise restart. A follower that still hears that voter never
     * registers.
     */
    boolean preparePromotion() {
        if (log.getConfiguration().voters().size() != WitnessRegistration.VOTER_COUNT
                || state.registration.isMutual()) {
            return true;
        }
        for (FollowerProgress follower : followers) {
            if (follower.isVoter() && (!follower.isResponsive() || state.liveness.hasCrashed(follower.nodeId))) {
                state.registration.onVoterDown(follower.nodeId);
                promotionDeadlineNanos = Math.min(
                        promotionDeadlineNanos,
                        state.nowNanos + PROMOTION_TIMEOUT_COUNT * state.settings.electionTimeoutNanos());
                return state.nowNanos >= promotionDeadlineNanos;
            }
        }
        return true;
    }

    boolean changeConfiguration(Configuration configuration) {
        if (!serving
                || transfer != null
                || !log.isConfigurationCommitted()
                || getUpToDateNodeIds().stream().filter(configuration::isVoter).count()
                        < configuration.getMajorityCount()
                || !state.registration.admitConfiguration(configuration)) {
            return false;
        }
        log.getConfiguration().getMembers().stream()
                .filter(nodeId -> !configuration.isMember(nodeId))
                .forEach(removedNodeIds::add);
        appendConfiguration(configuration);
        return true;
    }

    /** Commits the last entry of this term that is durable on a majority. */
    void advanceCommitIndex() {
        if (log.getCommitIndex() == log.getLastIndex()) {
            return;
        }
        long ownIndex = state.persistent.getDurableIndex();
        long majorityIndex = isDurableOnMajority(ownIndex) ? ownIndex : 0;
        for (FollowerProgress follower : followers) {
            if (follower.getMatchIndex() > majorityIndex && isDurableOnMajority(follower.getMatchIndex())) {
                majorityIndex = follower.getMatchIndex();
            }
        }
        FollowerProgress witness = findFollower(state.registration.getRequiredVoterId());
        if (witness != null) {
            majorityIndex = Math.min(majorityIndex, witness.getMatchIndex());
        }
        if (majorityIndex >= firstIndex) {
            log.advanceCommitIndex(majorityIndex);
        }
    }

    private boolean isDurableOnMajority(long index) {
        int voterCount = state.persistent.getDurableIndex() >= index ? 1 : 0;
        for (FollowerProgress follower : followers) {
            if (follower.isVoter() && follower.getMatchIndex() >= index) {
                voterCount++;
            }
        }
        return voterCount >= majorityCount;
    }

    @Override
    public long poll() {
        if (state.nowNanos >= heartbeatDeadlineNanos) {
            if (hasStalled(state.nowNanos)) {
                indexAfterStall = log.getLastIndex() + 1;
            }
            startHeartbeatInterval();
            if (!hasResponsiveMajority()) {
                // Followers that still hear this replica take its pre-vote as a resignation.
                state.changeRole(new PreCandidate(state));
                return state.nowNanos;
            }
            reportDownVoters();
        }
        if (!serving && log.getAppliedIndex() >= firstIndex) {
            serving = true;
            state.host.onLeadershipChanged(true);
        }
        if (!removedNodeIds.isEmpty() && log.isConfigurationCommitted()) {
            removedNodeIds.forEach(state.outbox::sendRemovalIfRemoved);
            removedNodeIds.clear();
        }
        long transferDeadlineNanos = pollTransfer();
        return replicateEntries() ? state.nowNanos : Math.min(heartbeatDeadlineNanos, transferDeadlineNanos);
    }

    /** Returns whether more entries are ready to send. */
    private boolean replicateEntries() {
        boolean moreReady = false;
        for (FollowerProgress follower : followers) {
            if (heartbeatDue) {
                follower.sendHeartbeat(isAwaitedByMajority(follower));
            }
            moreReady |= follower.sendEntries();
        }
        heartbeatDue = false;
        return moreReady;
    }

    private void startHeartbeatInterval() {
        heartbeatDue = true;
        heartbeatDeadlineNanos = state.getNextHeartbeatNanos();
        upToDateIndex = lastHeartbeatCommitIndex;
        lastHeartbeatCommitIndex = Math.max(firstIndex, log.getCommitIndex());
        for (FollowerProgress follower : followers) {
            follower.onHeartbeatInterval();
        }
    }

    private void reportDownVoters() {
        for (FollowerProgress follower : followers) {
            if (follower.isVoter() && !follower.isResponsive() && state.liveness.isDown(follower.nodeId, startNanos)) {
                state.registration.onVoterDown(follower.nodeId);
            }
        }
    }

    boolean mayBeDeposed(long nowNanos) {
        int promptCount = 1;
        for (FollowerProgress follower : followers) {
            promptCount += follower.isVoter() && follower.isPrompt() ? 1 : 0;
        }
        return promptCount < majorityCount || hasStalled(nowNanos) || log.getCommitIndex() < indexAfterStall;
    }

    private boolean hasStalled(long nowNanos) {
        return nowNanos - heartbeatDeadlineNanos >= 2 * state.settings.heartbeatIntervalNanos();
    }

    private boolean hasResponsiveMajority() {
        int responsiveCount = 1;
        for (FollowerProgress follower : followers) {
            if (follower.isVoter() && follower.isResponsive()) {
                responsiveCount++;
            } else if (follower.nodeId == state.registration.getRequiredVoterId()) {
                return false;
            }
        }
        return responsiveCount >= majorityCount;
    }

    private long pollTransfer() {
        if (transfer == null
                && (state.avoidsLeading() || state.degraded || (state.warmingUp && hasWarmMajority()))
                && state.nowNanos >= earliestHandoverNanos) {
            handOverToAnyFollower(/* includesDegraded= */ false, DiskSpace.SUFFICIENT);
            if (state.avoidsLeading()) {
                handOverToAnyFollower(/* includesDegraded= */ true, DiskSpace.SUFFICIENT);
            }
            if (state.preferNotToLead
                    && (state.diskSpace != DiskSpace.SUFFICIENT || needsFollowerWithAtMost(DiskSpace.LOW))) {
                // The group is short of disk space under this leader too.
                handOverToAnyFollower(/* includesDegraded= */ true, DiskSpace.LOW);
                handOverToAnyFollower(/* includesDegraded= */ true, DiskSpace.CRITICAL);
            }
        }
        if (transfer == null) {
            return RaftGroup.NO_DEADLINE;
        }
        long deadlineNanos = transfer.poll();
        if (state.nowNanos < deadlineNanos) {
            return deadlineNanos;
        }
        transfer.appendHeldCommands();
        transfer = null;
        state.host.onLeadershipTransferFailed();
        earliestHandoverNanos = state.nowNanos + state.settings.electionTimeoutNanos();
        return RaftGroup.NO_DEADLINE;
    }

    /** Starts at a random follower, which spreads the groups of one node over the others. */
    private void handOverToAnyFollower(boolean includesDegraded, DiskSpace minDiskSpace) {
        for (int index = 0; index < followers.length && transfer == null; index++) {
            FollowerProgress follower = followers[Math.floorMod(state.fence.getNonce() + index, followers.length)];
            if ((includesDegraded || !follower.isDegraded())
                    && follower.getDiskSpace().compareTo(minDiskSpace) <= 0) {
                startTransfer(follower);
            }
        }
    }

    private void appendConfiguration(Configuration configuration) {
        long previousIndex = log.getLastIndex();
        log.appendConfiguration(term, configuration);
        promotionDeadlineNanos = RaftGroup.NO_DEADLINE;
        followers = configuration.getMembers().stream()
                .filter(nodeId -> nodeId != state.nodeId)
                .map(nodeId -> Objects.requireNonNullElseGet(
                        findFollower(nodeId), () -> new FollowerProgress(state, nodeId, previousIndex)))
                .toArray(FollowerProgress[]::new);
        for (FollowerProgress follower : followers) {
            follower.setVoter(configuration.isVoter(follower.nodeId));
        }
        majorityCount = configuration.getMajorityCount();
    }
}
