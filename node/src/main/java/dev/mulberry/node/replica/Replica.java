package dev.mulberry.node.replica;

import dev.mulberry.node.replica.codec.LeaderAnnouncementEncoder;
import dev.mulberry.node.runtime.DiskSpaceState;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.Stage;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.raft.RaftHost;
import dev.mulberry.raft.RaftSettings;
import dev.mulberry.raft.SnapshotMetadata;
import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.ShardHistory;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group's replica on this node: its Raft state, its state machine, its snapshot and its history. Every node has a
 * replica of every group, which stays empty and idle until it is made a member. Confined to its host's loop.
 */
public final class Replica implements ApplyScheduler.Backlog {
    private static final int REPLAY_STEP_BYTES = 128 * 1024;

    /**
     * The factor by which a replica's steps grow during a change of leader. On a saturated loop every shard has awaited
     * entries, and with an equal share the change would stall its shard for seconds.
     */
    private static final int LEADER_CHANGE_STEP_FACTOR = 16;

    /**
     * A burst of imports fills the history backlog of every replica for a moment, and a handover would only delay it.
     */
    private static final long HISTORY_BACKLOG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

    private final ReplicaHost host;
    private final Pipeline pipeline;
    private final int indexInHost;
    private final int group;
    private final NodeContext node;
    private final ReplicaSender sender;

    private final ReplicatedStateMachine stateMachine;
    private final SnapshotFile snapshotFile;
    private final ReplicaHistory history;
    private final BackgroundApplier backgroundApplier;
    private final StateTransfers transfers;
    private final RaftSettings raftSettings;
    private final RaftGroup raftGroup;
    private final AwaitedEntries awaitedEntries;

    private int publishedLeaderId = RaftGroup.NO_NODE;
    private boolean leader;

    private boolean raftServing;
    private boolean fitToLead = true;
    private long historyBacklogDeadlineNanos = Loop.NO_DEADLINE;

    private long appliedBytes;

    Replica(ReplicaHost host, int indexInHost, int group, ReplicatedStateMachine stateMachine) throws IOException {
        LoopContext loop = host.getLoopContext();
        this.host = host;
        this.pipeline = host.getPipeline();
        this.indexInHost = indexInHost;
        this.group = group;
        this.node = host.getNodeContext();
        this.sender = new ReplicaSender(group, host);

        this.stateMachine = stateMachine;
        this.snapshotFile = new SnapshotFile(group, host.getStorage(), loop.getSnapshotExecutor(), stateMachine);

        SnapshotMetadata metadata = loadSnapshot();
        List<IndexAndHash> positions = stateMachine.getHistoryPositions();
        // A damaged snapshot says nothing about where the history ends, and the replay of an adoption produces none of
        // the
        // events before it. In both cases all of the history that is intact is kept.
        boolean keepsAllEvents = metadata == null || stateMachine.mayInheritEvents();
        this.history = new ReplicaHistory(
                this, host, keepsAllEvents ? Collections.nCopies(positions.size(), IndexAndHash.UNKNOWN) : positions);
        history.requirePositions(positions);
        this.backgroundApplier = new BackgroundApplier(this, indexInHost, stateMachine, history, host);
        this.transfers = new StateTransfers(this, host, stateMachine, snapshotFile, history);
        this.raftSettings = host.getRaftSettings();
        this.raftGroup = new RaftGroup(
                node.getNodeId(),
                raftSettings,
                host.getRaftCodecs(),
                new RaftCallbacks(),
                loop.getRandom(),
                Objects.requireNonNullElse(metadata, SnapshotMetadata.EMPTY));
        this.awaitedEntries = new AwaitedEntries(group, raftGroup, loop, pipeline::recordCommitWait);
    }

    /**
     * Returns whether this replica leads, has applied every entry of earlier terms, and holds the end of its history.
     */
    public boolean isLeader() {
        return leader;
    }

    /**
     * Proposes an entry, or returns false if this replica does not lead. Entries apply in order unless it stops
     * leading.
     */
    public boolean propose(DirectBuffer entry, int offset, int length) {
        pipeline.onEntryProposed(indexInHost);
        return leader && raftGroup.propose(entry, offset, length);
    }

    /** Returns the Raft group. Call {@link #requestPoll} after changing its leader or members. */
    public RaftGroup getRaftGroup() {
        return raftGroup;
    }

    /** Returns the history, which on a follower may be behind or ahead of the state machine. A repair replaces it. */
    public ShardHistory getHistory() {
        return history.getFiles();
    }

    /** Stores an event that the state machine has just produced. */
    public void appendEvent(int origin, HistoryEvent event) {
        backgroundApplier.appendEvent(origin, event);
    }

    /**
     * Continues the history after {@code positions}, to which the state machine has just jumped by adopting another
     * site's snapshot. A leader stops serving for a moment, so that its services start again from there.
     */
    public void inheritEventsThrough(List<IndexAndHash> positions) {
        backgroundApplier.inheritEventsThrough(positions);
        if (leader) {
            updateLeadership();
        }
    }

    public CrossSiteTransfers getCrossSiteTransfers() {
        return transfers.getCrossSiteTransfers();
    }

    /** Makes the state machine safe to read, by finishing any entries that it is applying in the background. */
    public void acquireStateMachine() {
        backgroundApplier.finishBatch();
    }

    /** Sends a message from this replica's address, and returns false if it was dropped. */
    public boolean send(int destination, DirectBuffer buffer, int offset, int length) {
        return sender.send(destination, buffer, offset, length);
    }

    public void requestPoll() {
        requestProposal();
        pipeline.requestReplication(indexInHost);
    }

    /** Like {@link #requestPoll}, after input that changed nothing in the Raft group. */
    public void requestProposal() {
        pipeline.requestProposal(indexInHost);
    }

    void requestReplication() {
        pipeline.requestReplication(indexInHost);
    }

    /** Schedules {@link ReplicatedStateMachine#publishResults} for a result that no entry has produced. */
    public void requestPublication() {
        pipeline.requestPublication(indexInHost, host.getNowNanos());
    }

    int getGroup() {
        return group;
    }

    boolean hasCommittedEntries() {
        return raftGroup.getAppliedIndex() < raftGroup.getCommitIndex();
    }

    boolean isApplyingInBackground() {
        return backgroundApplier.hasOpenBatch();
    }

    boolean hasUnreadableSnapshot() {
        return snapshotFile.isUnreadable();
    }

    long getSnapshotIndex() {
        return snapshotFile.getDurableIndex();
    }

    boolean needsCheckpoint() {
        return stateMachine.needsCheckpoint() && raftGroup.isMember() && raftGroup.isRecovered();
    }

    boolean canArchiveHistory() {
        return group != Topology.CONTROL_GROUP
                && raftGroup.isMember()
                && raftGroup.isRecovered()
                && history.isComplete()
                && !hasUnreadableSnapshot();
    }

    boolean isFetchingSnapshot() {
        return transfers.isFetchingSnapshot();
    }

    boolean isDownloading() {
        return transfers.isDownloading();
    }

    DiskSpaceState getDisk() {
        return node.getDisk();
    }

    int countDownloadsOfLoop() {
        return host.countDownloads();
    }

    /** Requires {@link #acquireStateMachine}. */
    boolean isUnknownPrefixExpired(int origin) {
        return stateMachine.isUnknownPrefixExpired(origin, getHistory().getLog(origin));
    }

    boolean isExpired(int origin, long lastIndex, long nextTimestamp) {
        acquireStateMachine();
        return stateMachine.isExpired(origin, lastIndex, nextTimestamp);
    }

    Optional<StorageFault> describeHistoryGap() {
        return transfers.describeHistoryGap();
    }

    /**
     * Restores one record at start. Beyond the host's budget, it also applies and discards the committed entries.
     * Blocks.
     */
    void replayRecord(DirectBuffer record, int offset, int length) throws IOException {
        raftGroup.replayRecord(record, offset, length);
        if (group == Topology.CONTROL_GROUP || host.getMemoryBudget().tryReserveReplayBytes(length)) {
            return;
        }
        while (hasCommittedEntries()) {
            raftGroup.applyEntries(node.getSettings().scaleSize(REPLAY_STEP_BYTES, 1));
            host.getHistoryExecutor().runPendingTasks();
        }
        raftGroup.trimRetainedEntries(raftSettings.retainedBytes());
    }

    /** Returns the other members, the leader first because it has the newest events. */
    List<Integer> getPeerIds() {
        return Stream.concat(Stream.of(raftGroup.getLeaderId()), raftGroup.getConfiguration().getMembers().stream())
                .filter(nodeId -> nodeId != RaftGroup.NO_NODE && nodeId != node.getNodeId())
                .distinct()
                .toList();
    }

    void onMessage(int senderId, DirectBuffer buffer, int offset, int length, long nowNanos) {
        if (MessageHeaders.getSchemaId(buffer, offset, length) == RaftGroup.SCHEMA_ID) {
            pipeline.requestReplication(indexInHost);
            if (!raftGroup.onMessage(senderId, buffer, offset, length, nowNanos)) {
                incrementCounter("malformed_messages");
            }
        } else if (MessageHeaders.getTemplateId(buffer, offset) != LeaderAnnouncementEncoder.TEMPLATE_ID) {
            requestPoll();
            transfers.onMessage(senderId, TransferCodec.decode(buffer, offset, length), nowNanos);
        }
    }

    void onRemoteTransferMessage(int senderId, DirectBuffer buffer, int offset, int length, long nowNanos) {
        requestPoll();
        transfers.onRemoteMessage(senderId, TransferCodec.decode(buffer, offset, length), nowNanos);
    }

    long proposeEntries(long nowNanos) {
        return stateMachine.proposeEntries(nowNanos);
    }

    /** Persists and sends what Raft has pending, continues transfers, and schedules the committed entries. */
    long replicateEntries(long nowNanos) {
        long deadlineNanos = raftGroup.poll(nowNanos);
        history.poll();
        deadlineNanos = Math.min(deadlineNanos, transfers.poll(nowNanos));
        // A leader that has repaired its history resumes only when none of its earlier proposals is left to apply.
        if (leader || (raftServing && raftGroup.getUnappliedBytes() == 0)) {
            updateLeadership();
        }
        // A status from the middle of a handover would otherwise keep the node unready until the next periodic one.
        if (raftGroup.getLeaderId() != publishedLeaderId) {
            publishStatus();
        }
        if (appliesInBackground()) {
            deadlineNanos = Math.min(deadlineNanos, backgroundApplier.poll(nowNanos));
        }
        scheduleCommittedEntries();
        return deadlineNanos;
    }

    void onEntriesApplied(long nowNanos) {
        awaitedEntries.removeAppliedEntries(history.getAppliedIndex(node.getSite()), nowNanos);
        scheduleCommittedEntries();
    }

    /** Sends the results of the applied entries, and returns the deadline of {@link #proposeEntries}. */
    long publishResults(long nowNanos) {

        return leader ? stateMachine.publishResults(nowNanos) : Loop.NO_DEADLINE;
    }

    /** Declares that a client awaits the entry that was just proposed, which is therefore applied before other work. */
    public void markLastEntryAwaited(long requestArrivalNanos) {
        long nowNanos = host.getNowNanos();
        host.getLoopContext().recordDuration(Stage.PROPOSAL_WAIT, nowNanos - requestArrivalNanos);
        awaitedEntries.addLastEntry(requestArrivalNanos, nowNanos);
    }

    @Override
    public long getUnappliedBytes() {
        return raftGroup.getUnappliedBytes();
    }

    @Override
    public void applyCommittedEntries(int baseStepBytes) {
        int stepBytes = baseStepBytes;
        if (raftGroup.isChangingLeader()) {
            stepBytes *= LEADER_CHANGE_STEP_FACTOR;
            requestReplication();
        } else if (!leader && !isFollowing()) {
            // A leader that has repaired its history resumes once it has applied its proposals.
            requestReplication();
        }
        if (!hasEntriesForLoop()) {
            return;
        }
        if (backgroundApplier.hasOpenBatch()) {
            backgroundApplier.continueBatch(stepBytes);
        } else {
            raftGroup.applyEntries(stepBytes, awaitedEntries.findApplyLimit());
        }
    }

    void runMaintenance(boolean nodeHealthy) {
        if (node.getHealth().isShuttingDown()) {
            raftGroup.shutDown();
        }
        if (raftGroup.isRecovered()) {
            snapshotFile.deleteIfUnreadable();
        }
        raftGroup.setDegraded(node.getHealth().isMissingSiteLinks());
        raftGroup.setWarmingUp(node.getHealth().isWarmingUp());
        long nowNanos = host.getNowNanos();
        historyBacklogDeadlineNanos = getHistory().isBacklogged()
                ? Math.min(historyBacklogDeadlineNanos, nowNanos + HISTORY_BACKLOG_TIMEOUT_NANOS)
                : Loop.NO_DEADLINE;
        boolean fit = nodeHealthy
                && transfers.getSurvey().getCoverage() != HistoryCoverage.BEHIND
                && nowNanos < historyBacklogDeadlineNanos;
        if (fit != fitToLead) {
            fitToLead = fit;
            raftGroup.setPreferNotToLead(!fit);
            requestPoll();
        }
    }

    void publishStatus() {
        publishedLeaderId = raftGroup.getLeaderId();
        if (node.getSiteState().getSiteIncarnation() > 0) {
            acquireStateMachine();
            transfers.getSurvey().setMayInheritEvents(stateMachine.mayInheritEvents());
        }
        host.getStatuses()
                .publishStatus(new ReplicaStatus(
                        group,
                        raftGroup.getStatus(),
                        raftGroup.isMember() || raftGroup.isRecoveringVoter() || hasUnreadableSnapshot(),
                        leader,
                        stateMachine.isAwaitingRollbackCheck(),
                        transfers.getSurvey().getCoverage(),
                        getHistory().estimateSizeBytes(),
                        host.isDiskStalled(),
                        snapshotFile.getDurableIndex(),
                        appliedBytes));
    }

    /** Tells the site's gateways, if this replica leads a shard. */
    void announceLeadership() {
        if (leader && group != Topology.CONTROL_GROUP) {
            sender.announceLeadership(raftGroup.getTerm());
        }
    }

    /** Starts a checkpoint, and returns the step that syncs the history and then saves the snapshot. */
    Runnable captureCheckpoint(Runnable onDurable) {
        acquireStateMachine();
        SnapshotMetadata metadata = raftGroup.checkpoint();
        requestPoll();
        incrementCounter("checkpoints");
        Consumer<ShardHistory> archiving = stateMachine.planArchiving();
        Runnable saveSnapshot = snapshotFile.capture(metadata, () -> {
            if (history.isComplete()) {
                archiving.accept(history.getFiles());
            }
            onDurable.run();
        });
        return () -> history.sync(saveSnapshot);
    }

    void installSnapshot(SnapshotImage image) {
        acquireStateMachine();
        if (raftGroup.installSnapshot(image.metadata())) {
            image.state().installer().run();
            incrementCounter("snapshots_installed");
        }
    }

    void sendTransferMessage(int nodeId, TransferMessage message) {
        sender.sendTransferMessage(nodeId, message);
    }

    void incrementCounter(String name) {
        node.getCounters().getCounter(name).increment();
    }

    /** Loads the snapshot, if there is one, into the state machine. Returns null if it is damaged. */
    private @Nullable SnapshotMetadata loadSnapshot() throws IOException {
        try {
            SnapshotImage image = snapshotFile.load();
            if (image == null) {
                return SnapshotMetadata.EMPTY;
            }
            image.state().installer().run();
            return image.metadata();
        } catch (CorruptDataException error) {
            LOGGER.warn("Group {} will be rebuilt from its peers: {}", group, error.getMessage());
            incrementCounter("snapshots_damaged");
            if (error.getCause() instanceof IOException) {
                snapshotFile.markUnreadable();
            } else {
                host.getStorage().reportDamagedSnapshot(group);
            }
            return null;
        }
    }

    private boolean isFollowing() {
        int leaderId = raftGroup.getLeaderId();
        return leaderId != RaftGroup.NO_NODE && leaderId != node.getNodeId();
    }

    private boolean appliesInBackground() {
        return group != Topology.CONTROL_GROUP && isFollowing();
    }

    private boolean hasEntriesForLoop() {
        return appliesInBackground()
                ? backgroundApplier.hasOverdueBatch()
                : hasCommittedEntries() || backgroundApplier.hasOpenBatch();
    }

    private void scheduleCommittedEntries() {
        if (hasEntriesForLoop()) {
            // Without a serving leader, every client of the shard awaits these entries.
            boolean awaited =
                    leader ? awaitedEntries.hasCommittedEntry() || raftGroup.isChangingLeader() : !isFollowing();
            pipeline.getApplyScheduler().scheduleReplica(indexInHost, awaited);
        }
    }

    private void updateLeadership() {
        boolean serving = raftServing && history.isComplete();
        if (serving != leader) {
            acquireStateMachine();
            leader = serving;
            awaitedEntries.clear();
            incrementCounter(serving ? "leaderships_gained" : "leaderships_lost");
            stateMachine.onLeadershipChanged(serving);
            publishStatus();
            announceLeadership();
            requestPoll();
        }
    }

    private void discardState() {
        transfers.cancelFetch();
        acquireStateMachine();
        stateMachine.resetState();
        snapshotFile.delete();
        history.delete();
        incrementCounter("replicas_removed");
    }

    private final class RaftCallbacks implements RaftHost {
        @Override
        public boolean isDiskVerified() {
            return host.getStorage().getContinuity().isVerified(group);
        }

        @Override
        public boolean isDiskBootstrapped() {
            return host.getStorage().getContinuity().isBootstrapped(group);
        }

        @Override
        public void setDiskVerified(boolean isVerified) {
            host.getStorage().getContinuity().setVerified(group, isVerified);
        }

        @Override
        public boolean isOutOfService(int nodeId) {
            return node.getSiteState().getOutOfServiceNodeIds().contains(nodeId);
        }

        @Override
        public void send(int nodeId, DirectBuffer message, int offset, int length) {
            sender.sendToReplica(nodeId, message, offset, length);
        }

        @Override
        public List<Integer> getNodeIds() {
            return node.getTopology().getNodeIds(node.getSite());
        }

        @Override
        public boolean hasCapacityForEntries() {
            return host.getAppender().getFreeBytes() > 0 && !getHistory().isBacklogged();
        }

        @Override
        public long persist(DirectBuffer record, int offset, int length) {
            return host.getAppender().append(group, record, offset, length);
        }

        @Override
        public boolean announceCommand(DirectBuffer command, int offset, int length) {
            return backgroundApplier.announceEntry(command, offset, length);
        }

        @Override
        public void apply(long index, DirectBuffer command, int offset, int length) {
            appliedBytes += length;
            backgroundApplier.applyEntry(command, offset, length);
        }

        @Override
        public void onLeadershipChanged(boolean servingLeader) {
            raftServing = servingLeader;
            updateLeadership();
        }

        @Override
        public void onLeadershipTransferFailed() {
            incrementCounter("leadership_transfers_failed");
        }

        @Override
        public void onSnapshotRequired(int leaderId, boolean majorityWaits) {
            transfers.onSnapshotRequired(leaderId, majorityWaits);
        }

        @Override
        public void onRemoved() {
            discardState();
        }

        @Override
        public void onRecoveringFromWitness() {
            incrementCounter("witnessed_recoveries");
        }
    }
}
