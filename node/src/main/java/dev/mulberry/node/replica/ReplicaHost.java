package dev.mulberry.node.replica;

import dev.mulberry.node.replica.codec.MessageHeaderDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.BackgroundScheduler;
import dev.mulberry.node.runtime.BackgroundWork;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.MessageHeaders;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.Stage;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.raft.RaftCodecs;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.raft.RaftSettings;
import dev.mulberry.storage.history.HistoryArchive;
import dev.mulberry.storage.wal.WalAppender;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Owns the replicas of one loop: it delivers their input, maintains them, and runs their {@link Pipeline}. */
public final class ReplicaHost implements Loop {
    private static final long MAINTENANCE_INTERVAL_NANOS = RaftSettings.DEFAULTS.heartbeatIntervalNanos();

    /** Each maintenance tick publishes the status of one replica in this many, which keeps the step short. */
    private static final int STATUS_TICK_COUNT = 5;

    /**
     * A tick's maintenance is spread over iterations. For 64 replicas at once it would delay orders by half a
     * millisecond.
     */
    private static final int MAINTAINED_REPLICAS_PER_POLL = 8;

    private static final long DISK_HANG_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_TRANSFER_COUNT = 4;
    private static final int MAX_AWAITED_TRANSFER_COUNT = 2 * MAX_TRANSFER_COUNT;

    /** With pages of 128 KiB, a loop serves 130 MB/s as background work, and on a busy node 16 MB/s. */
    private static final int ROWS_PER_TRANSFER_READ = 4096;

    /** The cost of a read whose page {@code bufferScale} has made very small. */
    private static final int MIN_ROWS_PER_TRANSFER_READ = 256;

    /** The time after {@code NodeHealth.beginShutdown} within which a responsive loop sends its last Raft messages. */
    public static final Duration SHUTDOWN_DELAY = Duration.ofNanos(2 * MAINTENANCE_INTERVAL_NANOS);

    /**
     * Each handover costs the new leader its unapplied entries and every gateway a new subscription, so they are
     * spaced.
     */
    private static final int DRAINED_REPLICAS_PER_TICK = 2;

    private final NodeContext node;
    private final LoopContext loop;
    private final ReplicaStorage storage;
    private final ReplicaStatusTable statuses;
    private final List<Replica> replicas = new ArrayList<>();
    private final @Nullable Replica[] replicasByGroup = new Replica[Topology.CONTROL_GROUP + 1];

    private final MutableDirectBuffer sendBuffer = new ExpandableArrayBuffer();
    private final RaftCodecs raftCodecs = new RaftCodecs();
    private final RaftSettings raftSettings;
    private final Pipeline pipeline;
    private final BackgroundScheduler backgroundScheduler;
    private final HistoryArchive archive;
    private final ReplayExecutor historyExecutor;
    private final LogMemoryBudget memoryBudget;
    private final StorageMonitor storageMonitor = new StorageMonitor(this, replicas);
    private final HistoryIndexer historyIndexer = new HistoryIndexer(this, replicas);
    private final FailureDetector failureDetector = new FailureDetector(this::onPeerSuspected);
    private @Nullable WalAppender appender;
    private @Nullable Checkpointer checkpointer;
    private long durablePosition;
    private long diskProgressNanos;
    private long nextMaintenanceNanos;
    private int statusPhase;
    private int nextMaintainedIndex = Integer.MAX_VALUE;
    private boolean nodeHealthy;
    private int drainedReplicaCount;

    public ReplicaHost(NodeContext node, LoopContext loop, ReplicaStorage storage, ReplicaStatusTable statuses) {
        this.node = node;
        this.loop = loop;
        this.storage = storage;
        this.statuses = statuses;
        this.raftSettings = node.getHeapBudget().createRaftSettings();
        this.pipeline = new Pipeline(replicas, node, loop);
        this.backgroundScheduler = new BackgroundScheduler(loop.getTimeSource());
        this.archive = new HistoryArchive(storage.getFileSystem(), loop.getArchiveExecutor());
        this.historyExecutor = new ReplayExecutor(loop.getBackgroundExecutor());
        this.memoryBudget = new LogMemoryBudget(node.getSettings(), raftSettings, replicas);
        storage.registerHost(this);
    }

    /** Returns whether messages of {@code schemaId} belong to {@link #onMessage}. */
    public static boolean isReplicaSchema(int schemaId) {
        return schemaId == RaftGroup.SCHEMA_ID || schemaId == MessageHeaderDecoder.SCHEMA_ID;
    }

    /** Loads the snapshot of {@code group} into {@code stateMachine}. Blocks, and is called only at start. */
    public Replica openReplica(int group, ReplicatedStateMachine stateMachine) throws IOException {
        Replica replica = new Replica(this, replicas.size(), group, stateMachine);
        replicas.add(replica);
        replicasByGroup[group] = replica;
        storage.registerReplica(replica);
        return replica;
    }

    @Override
    public void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        int group = Address.getRole(destination) == LoopRole.CONTROL
                ? Topology.CONTROL_GROUP
                : Address.getIndex(destination);
        Replica replica = group < replicasByGroup.length ? replicasByGroup[group] : null;
        if (replica != null && Address.getSite(source) == node.getSite()) {
            long nowNanos = getNowNanos();
            if (node.getSettings().fastFailureDetection()
                    && MessageHeaders.getSchemaId(buffer, offset, length) == RaftGroup.SCHEMA_ID) {
                failureDetector.recordMessage(Address.getNodeId(source), nowNanos);
            }
            replica.onMessage(Address.getNodeId(source), buffer, offset, length, nowNanos);
        } else if (replica != null
                && group != Topology.CONTROL_GROUP
                && MessageHeaders.getSchemaId(buffer, offset, length) != RaftGroup.SCHEMA_ID) {
            replica.onRemoteTransferMessage(Address.getNodeId(source), buffer, offset, length, getNowNanos());
        }
    }

    @Override
    public void onPeerDisconnected(int nodeId) {
        for (Replica replica : replicas) {
            replica.getRaftGroup().onPeerDisconnected(nodeId, getNowNanos());
            replica.requestPoll();
        }
    }

    @Override
    public long poll() {
        long nowNanos = getNowNanos();
        deliverDurability(nowNanos);
        if (nowNanos >= nextMaintenanceNanos) {
            // A saturated loop may not have finished the previous tick.
            maintainReplicas(replicas.size());
            startMaintenance(nowNanos);
        }
        boolean isMaintained = maintainReplicas(MAINTAINED_REPLICAS_PER_POLL);
        getCheckpointer().poll(nowNanos);
        long deadlineNanos = Math.min(isMaintained ? nextMaintenanceNanos : nowNanos, failureDetector.poll(nowNanos));

        deadlineNanos = Math.min(deadlineNanos, historyIndexer.poll(nowNanos));
        loop.recordDuration(Stage.MAINTAIN, getNowNanos() - nowNanos);
        deadlineNanos = Math.min(deadlineNanos, pipeline.runStages(getAppender()));
        return Math.min(deadlineNanos, backgroundScheduler.poll());
    }

    /** Returns the loop's scheduler, which {@link #poll} runs last. */
    public BackgroundScheduler getBackgroundScheduler() {
        return backgroundScheduler;
    }

    void attachLog(WriteAheadLog log) {
        historyExecutor.finishReplay();
        appender = log.createAppender(loop::wake);
        checkpointer = new Checkpointer(log, appender, replicas, node);
    }

    /**
     * Returns whether another replica may start to fetch a snapshot. The limit paces the rebuild of a whole node. It is
     * higher if {@code majorityWaits}, so that a stalled shard does not queue behind throttled transfers.
     */
    boolean hasTransferCapacity(boolean majorityWaits) {
        return replicas.stream().filter(Replica::isFetchingSnapshot).count()
                < (majorityWaits ? MAX_AWAITED_TRANSFER_COUNT : MAX_TRANSFER_COUNT);
    }

    /** Returns the number of replicas that are fetching a snapshot or history. */
    int countDownloads() {
        return (int) replicas.stream().filter(Replica::isDownloading).count();
    }

    /**
     * Starts the read of a page of {@code replica} for {@code peerId}: at once if that peer's catch-up is urgent, and
     * otherwise within the background share. The caller bounds its waiting reads.
     */
    void addTransferRead(Replica replica, int peerId, Runnable read) {
        if (replica.getRaftGroup().isCatchUpUrgent(peerId)) {
            replica.incrementCounter("transfer_pages_urgent");
            read.run();
            return;
        }
        int rowCount = node.getSettings().scaleSize(ROWS_PER_TRANSFER_READ, MIN_ROWS_PER_TRANSFER_READ);
        backgroundScheduler.addJob(BackgroundWork.STATE_TRANSFER.getOwnerId(), () -> {
            backgroundScheduler.spendRows(BackgroundWork.computeCost(rowCount, loop.getLoadPressure()));
            read.run();
        });
    }

    ReplayExecutor getHistoryExecutor() {
        return historyExecutor;
    }

    LogMemoryBudget getMemoryBudget() {
        return memoryBudget;
    }

    boolean isDiskStalled() {
        return storageMonitor.isDiskStalled();
    }

    HistoryArchive getArchive() {
        return archive;
    }

    RaftCodecs getRaftCodecs() {
        return raftCodecs;
    }

    RaftSettings getRaftSettings() {
        return raftSettings;
    }

    Pipeline getPipeline() {
        return pipeline;
    }

    NodeContext getNodeContext() {
        return node;
    }

    LoopContext getLoopContext() {
        return loop;
    }

    ReplicaStorage getStorage() {
        return storage;
    }

    ReplicaStatusTable getStatuses() {
        return statuses;
    }

    MutableDirectBuffer getSendBuffer() {
        return sendBuffer;
    }

    WalAppender getAppender() {
        return Objects.requireNonNull(appender, "the write-ahead log is not open");
    }

    Checkpointer getCheckpointer() {
        return Objects.requireNonNull(checkpointer, "the write-ahead log is not open");
    }

    long getNowNanos() {
        return loop.getTimeSource().getMonotonicNanos();
    }

    private boolean onPeerSuspected(int nodeId) {
        boolean isFollowed =
                replicas.stream().anyMatch(replica -> replica.getRaftGroup().getLeaderId() == nodeId);
        if (isFollowed) {
            node.getCounters().getCounter("leaders_suspected").increment();
            for (Replica replica : replicas) {
                replica.getRaftGroup().onPeerSuspected(nodeId, getNowNanos());
                replica.requestPoll();
            }
        }
        return isFollowed;
    }

    private void deliverDurability(long nowNanos) {
        long position = getAppender().getDurablePosition();
        if (position != durablePosition || position == getAppender().getAppendedPosition()) {
            diskProgressNanos = nowNanos;
        }
        if (position == durablePosition) {
            storageMonitor.getSlowDiskDetector().recordWait(nowNanos - diskProgressNanos);
            return;
        }
        storageMonitor.getSlowDiskDetector().recordCompletion();
        durablePosition = position;
        pipeline.onDurable(position);
    }

    private void exchangeDiskSpace(Replica replica) {
        replica.getRaftGroup().setDiskSpace(node.getDisk().getDiskSpace());
        node.getDisk()
                .setFollowerDiskSpace(replica.getGroup(), replica.getRaftGroup().getFollowerDiskSpace());
    }

    private void startMaintenance(long nowNanos) {
        nextMaintenanceNanos = Loop.computeNextTick(nowNanos, MAINTENANCE_INTERVAL_NANOS);
        boolean logProgresses = nowNanos - diskProgressNanos < DISK_HANG_TIMEOUT_NANOS;
        storageMonitor.checkStorage(logProgresses && getAppender().getFreeBytes() > 0, nowNanos);
        memoryBudget.limitRetainedEntries();
        memoryBudget.limitUnwrittenHistory();
        // Raft gets the disk space separately, because a node that lacks only that can take over from a drained leader.
        nodeHealthy = logProgresses && node.getClockGuard().mayStamp();
        drainedReplicaCount = node.getHealth().isDraining()
                ? Math.min(replicas.size(), drainedReplicaCount + DRAINED_REPLICAS_PER_TICK)
                : 0;
        statusPhase = (statusPhase + 1) % STATUS_TICK_COUNT;
        // All in one poll, so that each recipient wakes once for them.
        if (statusPhase == 0) {
            replicas.forEach(Replica::announceLeadership);
        }
        nextMaintainedIndex = 0;
    }

    /** Returns whether the current tick's maintenance is complete. */
    private boolean maintainReplicas(int maxCount) {
        if (nextMaintainedIndex >= replicas.size()) {
            return true;
        }
        int endIndex = Math.min(replicas.size(), nextMaintainedIndex + maxCount);
        for (int index = nextMaintainedIndex; index < endIndex; index++) {
            replicas.get(index).runMaintenance(nodeHealthy && index >= drainedReplicaCount);
            exchangeDiskSpace(replicas.get(index));
            if (index % STATUS_TICK_COUNT == statusPhase) {
                replicas.get(index).publishStatus();
            }
        }
        nextMaintainedIndex = endIndex;
        return endIndex == replicas.size();
    }
}
