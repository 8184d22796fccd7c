package dev.mulberry.simulator.runtime;

import dev.mulberry.node.Node;
import dev.mulberry.node.NodeConfig;
import dev.mulberry.node.backup.BackupDirectory;
import dev.mulberry.node.backup.RestoredNode;
import dev.mulberry.node.backup.ShardExecutor;
import dev.mulberry.node.control.ControlLoop;
import dev.mulberry.node.placement.AttestCommand;
import dev.mulberry.node.recovery.ContinuityRecord;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.replica.ReplicaHost;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One machine: a disk, a clock and at most one node process. A fault that does not apply in the current state is
 * ignored.
 */
public final class SimulatedNode {
    public static final Duration NORMAL_DISK_LATENCY = Duration.ofNanos(300_000);

    private static final Duration ATTESTATION_INTERVAL = Duration.ofMillis(100);

    private final SortedMap<Integer, Shard> shardsById = new TreeMap<>();
    private final List<ReplacedHost> replacedHosts = new ArrayList<>();
    private final Cluster cluster;
    private final SimulatedClock clock;
    private final RandomGenerator lineageRandom;

    /** The operator's copy of the archives of this node's earlier disks. */
    private final MemoryFileSystem archiveBackup = new MemoryFileSystem();

    private NodeConfig config;
    private MemoryFileSystem disk = new MemoryFileSystem();
    private DiskProvenance provenance = new DiskProvenance();
    private ContinuityRecord continuity;
    private int attestationHoldCount;
    private long diskLatencyNanos = NORMAL_DISK_LATENCY.toNanos();
    private boolean isDiskHung;
    private boolean isArchiveHung;
    private boolean areApplyThreadsStarved;
    private double busyShare;
    private long eventCostNanos;
    private @Nullable NodeProcess process;

    SimulatedNode(Cluster cluster, NodeConfig config) {
        this.cluster = cluster;
        this.config = config;
        clock = new SimulatedClock(cluster.getScheduler());
        lineageRandom = new SplittableRandom(cluster.getScheduler().getSeed() + config.nodeId());
        continuity = ContinuityRecord.createInMemory(lineageRandom);
    }

    public int getId() {
        return config.nodeId();
    }

    public int getSite() {
        return NodeId.getSite(getId());
    }

    public String getName() {
        return NodeId.formatName(getId());
    }

    public SimulatedClock getClock() {
        return clock;
    }

    /** Returns the disk, to copy it or to inject its faults. */
    public MemoryFileSystem getDisk() {
        return disk;
    }

    /** Adds all history files that {@code source} has ever archived to this node's archive. */
    public void copyArchiveFrom(SimulatedNode source) {
        copyArchiveBackupFrom(source);
        copyArchive(source.disk, disk);
    }

    /** Copies only the archives of the earlier disks of {@code source}. */
    public void copyArchiveBackupFrom(SimulatedNode source) {
        copyArchive(source.archiveBackup, disk);
    }

    public boolean isRunning() {
        return process != null;
    }

    /** Returns the production node of the running process. */
    public Node getNode() {
        return Objects.requireNonNull(process, () -> this + " is not running").getNode();
    }

    /** Returns the running process's replica of a shard, which is empty if this node is no member. */
    public Shard getShard(int shardId) {
        return Objects.requireNonNull(shardsById.get(shardId), () -> this + " is not running");
    }

    /** Returns the running process's replica of a shard or of the control group. */
    public RaftGroup getRaftGroup(int group) {
        return group == Topology.CONTROL_GROUP
                ? getControlLoop().getControlReplica().getRaftGroup()
                : getShard(group).getRaftGroup();
    }

    public int[] getGroups() {
        return config.topology().getGroups();
    }

    /** Returns the number that follows the last synced batch of the write-ahead log. */
    public long getNextBatchNumber() {
        return provenance.getNextBatchNumber();
    }

    public boolean hasRunningReplacedHost() {
        return replacedHosts.stream().anyMatch(ReplacedHost::isRunning);
    }

    /** Gives a stopped node the disk of a newly created site. */
    public void bootstrap(SiteIdentity identity) {
        replaceDisk(new MemoryFileSystem());
        provenance = new DiskProvenance();
        cluster.getHostListeners().forEach(listener -> listener.onBootstrap(this));
        try {
            Node.bootstrap(disk, continuity, getId(), identity, config.topology(), config.settings());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Gives a stopped node the disk of a restored venue. */
    public void bootstrapFromBackup(BackupDirectory backup) {
        replaceDisk(new MemoryFileSystem());
        provenance = new DiskProvenance();
        try {
            new RestoredNode(backup, getId(), config.topology(), config.settings())
                    .bootstrapNode(disk, continuity, ShardExecutor.SEQUENTIAL);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sets the settings of the next start. */
    public void setSettings(NodeSettings settings) {
        config = new NodeConfig(getId(), config.topology(), settings, config.operatorSecretHash());
    }

    /** Sets the cluster file of the next start. */
    public void setTopology(Topology topology) {
        config = new NodeConfig(getId(), topology, config.settings(), config.operatorSecretHash());
    }

    /** Starts the process, which stays down if its disk fails meanwhile. */
    public void start() {
        if (process != null) {
            return;
        }
        cluster.getRecorder().recordOccurrence("process.started", this);
        // A replaced host shares the clock, and its monotonic time must not jump.
        if (!hasRunningReplacedHost()) {
            clock.resetMonotonicOrigin();
        }
        cluster.getHostListeners().forEach(listener -> listener.onProcessStarting(this));
        try {
            process = new NodeProcess(this, cluster, config);
        } catch (IOException e) {
            stopOnDiskError(e);
        } catch (RuntimeException e) {
            throw new Violation("node " + this + " cannot start: " + e, e);
        }
        if (process != null) {
            if (!provenance.recordStart(getNode().getWriteAheadLog().getNextBatchNumber(), getGroups())) {
                cluster.getHostListeners().forEach(listener -> listener.onContinuityLost(this));
            }
            cluster.getHostListeners().forEach(listener -> listener.onProcessStarted(this));
            scheduleAttestation(process);
        }
    }

    /** Kills the process. Its connections are reset, and its unsynced writes stay in the page cache. */
    public void kill() {
        NodeProcess killed = process;
        if (killed != null) {
            terminateProcess("process.killed");
            List.copyOf(killed.getClientLinks()).forEach(ClientLink::reset);
            cluster.sendResets(this);
        }
    }

    /** Stops the replicas as a clean exit does, without a handover, and kills the process a little later. */
    public void shutDown() {
        NodeProcess stopping = process;
        if (stopping != null) {
            stopping.getNode().getContext().getHealth().beginShutdown();
            cluster.getScheduler().schedule(ReplicaHost.SHUTDOWN_DELAY, () -> {
                if (stopping.equals(process)) {
                    kill();
                }
            });
        }
    }

    /** Cuts the power. Peers and clients hear nothing, and unsynced writes are lost or torn. */
    public void cutPower() {
        terminateProcess("process.lost_power");
        disk.losePower(cluster.getScheduler().getRandom());
        clearContinuityRecord();
    }

    /** Kills the process and erases the continuity record. The disk loses nothing, and the node stays down. */
    public void reboot() {
        kill();
        clearContinuityRecord();
    }

    /** Gives the node's part of {@code site attest}, whether or not it is true. */
    public void attestDisk() {
        Objects.requireNonNull(process, () -> this + " is not running")
                .getLoopContext(Address.ofControl(getId()))
                .addInput(() -> {
                    var _ = getControlLoop()
                            .callNode(
                                    getId(),
                                    Duration.ofSeconds(1),
                                    AttestCommand.NAME,
                                    getName(),
                                    AttestCommand.SKIP_LOST_LOGS);
                });
    }

    /** Keeps the operator away, who otherwise attests a node that asks for it as soon as that is true. */
    public Fault withholdAttestation() {
        attestationHoldCount++;
        return () -> attestationHoldCount--;
    }

    /** Kills the process and installs another disk: an empty one, or an earlier {@link MemoryFileSystem#copy}. */
    public void replaceDisk(MemoryFileSystem replacement) {
        copyArchive(disk, archiveBackup);
        kill();
        disk = replacement;
        provenance = provenance.createSuccessor(getGroups());
    }

    /**
     * Like {@link #replaceDisk}. The heal stops the node and puts its own disk back, unless another has been installed.
     *
     * @param isForeign whether {@code interimDisk} belongs to another incarnation of the site, so that nothing which
     *     the node does on it outdates its own disk
     */
    public Fault swapDisk(MemoryFileSystem interimDisk, boolean isForeign) {
        MemoryFileSystem ownDisk = disk;
        DiskProvenance ownProvenance = provenance;
        replaceDisk(interimDisk);
        DiskProvenance interimProvenance = provenance;
        return () -> {
            if (isForeign || disk.equals(interimDisk)) {
                replaceDisk(ownDisk);
                provenance = ownProvenance;
                if (!isForeign) {
                    provenance.recordAbsence(interimProvenance);
                }
            }
        };
    }

    /** Freezes the running process, and starts another with the same name on a new host with an empty disk. */
    public ReplacedHost replaceHost() {
        NodeProcess frozen = Objects.requireNonNull(process, () -> this + " is not running");
        recordProcessEnd();
        frozen.setPaused(true);
        frozen.markHostReplaced();
        process = null;
        shardsById.clear();
        List.copyOf(frozen.getClientLinks()).forEach(ClientLink::reset);
        replaceDisk(new MemoryFileSystem());
        replacedHosts.add(new ReplacedHost(frozen));
        cluster.getHostListeners().forEach(listener -> listener.onHostReplaced(this, replacedHosts.getLast()));
        clearContinuityRecord();
        start();
        return replacedHosts.getLast();
    }

    /** Freezes the process. Its input queues up. */
    public Fault pause() {
        setPaused(true);
        return () -> setPaused(false);
    }

    /** Freezes the shard loops, as a host without idle CPUs can, while the process's other threads run. */
    public Fault pauseShardLoops() {
        List<SimulatedLoop> loops =
                Objects.requireNonNull(process, () -> this + " is not running").getLoops(LoopRole.SHARD);
        loops.forEach(loop -> loop.setPaused(true));
        return () -> loops.forEach(loop -> loop.setPaused(false));
    }

    /** Blocks every disk access of the running process. */
    public Fault hangDisk() {
        setDiskHung(true);
        return () -> setDiskHung(false);
    }

    /** Blocks every access to the archive volume. */
    public Fault hangArchive() {
        isArchiveHung = true;
        return () -> isArchiveHung = false;
    }

    /** Denies the apply threads all CPU time. */
    public Fault starveApplyThreads() {
        areApplyThreadsStarved = true;
        return () -> areApplyThreadsStarved = false;
    }

    /** Sets the share of time for which the node measures its busiest loop to be busy. Its steps take no longer. */
    public void setBusyShare(double share) {
        busyShare = share;
    }

    /** Makes each event that the node produces or imports as a leader occupy its shard loop for {@code cost}. */
    public void setEventCost(Duration cost) {
        eventCostNanos = cost.toNanos();
    }

    public void setDiskLatency(Duration typicalLatency) {
        diskLatencyNanos = typicalLatency.toNanos();
    }

    /** Resets the connections of a process that keeps running. */
    public void resetConnections() {
        if (process != null) {
            List.copyOf(process.getClientLinks()).forEach(ClientLink::reset);
            cluster.sendResets(this);
        }
    }

    /** Ends pauses and disk faults, and starts the process if it is down. The clock and the disk's contents stay. */
    public void healAll() {
        setPaused(false);
        setDiskHung(false);
        isArchiveHung = false;
        areApplyThreadsStarved = false;
        setDiskLatency(NORMAL_DISK_LATENCY);
        disk.setFailNextSync(false);
        disk.failAfterChanges(Long.MAX_VALUE);
        disk.setCapacityBytes(Long.MAX_VALUE);
        start();
    }

    @Override
    public String toString() {
        return getName();
    }

    @Nullable
    NodeProcess getProcess() {
        return process;
    }

    ContinuityRecord getContinuityRecord() {
        return continuity;
    }

    DiskProvenance getProvenance() {
        return provenance;
    }

    long getDiskLatencyNanos() {
        return diskLatencyNanos;
    }

    boolean areApplyThreadsStarved() {
        return areApplyThreadsStarved;
    }

    long getEventCostNanos() {
        return eventCostNanos;
    }

    double getBusyShare() {
        return busyShare;
    }

    boolean isArchiveHung() {
        return isArchiveHung;
    }

    boolean isDiskHung() {
        return isDiskHung;
    }

    void registerShard(Shard shard) {
        shardsById.put(shard.getShardId(), shard);
    }

    /**
     * The in-memory disk injects plain IOExceptions. A subclass is a missing file or damage that the node must handle.
     */
    void stopOnDiskError(IOException error) {
        if (error.getClass() != IOException.class) {
            throw new Violation("node " + this + " did not handle " + error, error);
        }
        cluster.getRecorder().recordOccurrence("process.stopped_on_disk_error", this, error.toString());
        kill();
    }

    private ControlLoop getControlLoop() {
        return (ControlLoop) getNode().getLoop(Address.ofControl(getId()));
    }

    private void clearContinuityRecord() {
        continuity = ContinuityRecord.createInMemory(lineageRandom);
        cluster.getHostListeners().forEach(listener -> listener.onContinuityLost(this));
    }

    private void scheduleAttestation(NodeProcess current) {
        current.scheduleAt(cluster.getScheduler().getNowNanos() + ATTESTATION_INTERVAL.toNanos(), () -> {
            if (current.equals(process)) {
                attestIfTrue();
                scheduleAttestation(current);
            }
        });
    }

    private void attestIfTrue() {
        updateProvenance();
        List<ReplicaStatus> replicas = getNode().getReplicaStatuses().getStatuses();
        if (attestationHoldCount == 0
                && replicas.stream()
                        .anyMatch(replica -> replica.isAwaitingAttestation()
                                && !replica.raft().logLost())
                && replicas.stream()
                        .filter(replica -> replica.raft().waitReason().isEndedByAttestation()
                                && !replica.raft().logLost())
                        .noneMatch(replica -> provenance.isOutdated(replica.group()))) {
            cluster.getRecorder().recordOccurrence("operator.attestation", this);
            attestDisk();
        }
    }

    private void updateProvenance() {
        for (int group : getGroups()) {
            provenance.recordReplica(group, getRaftGroup(group));
        }
    }

    private void recordProcessEnd() {
        updateProvenance();
        cluster.getHostListeners().forEach(listener -> listener.onProcessEnding(this));
    }

    private void setPaused(boolean paused) {
        if (process != null) {
            process.setPaused(paused);
        }
    }

    private void setDiskHung(boolean hung) {
        isDiskHung = hung;
        if (process != null) {
            process.retryDeferredActions();
        }
    }

    private void terminateProcess(String cause) {
        if (process != null) {
            cluster.getRecorder().recordOccurrence(cause, this);
            recordProcessEnd();
            getCounters().forEach(cluster.getRecorder()::addCount);
            process.terminate();
            process = null;
            shardsById.clear();
        }
    }

    Map<String, Long> getCounters() {
        return getNode().getContext().getCounters().getValues().entrySet().stream()
                .collect(Collectors.toMap(entry -> "node." + entry.getKey(), Map.Entry::getValue));
    }

    /** Keeps both of two different files with one name, as {@code cp --backup=numbered} does. */
    private static void copyArchive(MemoryFileSystem source, MemoryFileSystem target) {
        for (String path : source.listPaths("archive/")) {
            byte[] contents = source.getContents(path);
            if (!target.exists(path)) {
                target.setContents(path, contents);
            } else if (!Arrays.equals(target.getContents(path), contents)) {
                target.setContents(path + ".~" + Integer.toUnsignedString(Arrays.hashCode(contents)) + "~", contents);
            }
        }
    }
}
