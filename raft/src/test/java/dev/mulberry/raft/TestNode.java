package dev.mulberry.raft;

import dev.mulberry.raft.TestDisk.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A host for one replica in a {@link TestCluster}. Its state machine is the list of applied command ids. */
final class TestNode implements RaftHost {
    final int nodeId;
    final List<Long> commands = new ArrayList<>();
    private final TestCluster cluster;

    TestDisk disk = new TestDisk();

    /** Null while the node is stopped. */
    RaftGroup group;

    /** The continuity record's flag, which lasts until a reboot or a change of disk. */
    boolean diskVerified;

    boolean diskBootstrapped = true;

    boolean applyPaused;

    boolean paused;
    boolean diskHung;
    boolean logFull;
    boolean snapshotFetchHung;

    /** A planted bug: the disk reports records as durable without syncing them. */
    boolean syncSkipped;

    private boolean syncing;
    private boolean snapshotBusy;
    private long pollTimeNanos;

    TestNode(TestCluster cluster, int nodeId) {
        this.cluster = cluster;
        this.nodeId = nodeId;
    }

    boolean isRunning() {
        return group != null;
    }

    boolean isServingLeader() {
        if (!isRunning() || paused) {
            return false;
        }
        RaftStatus status = getStatus();
        return status.role() == RaftStatus.RoleName.LEADER && status.waitReason() == RaftStatus.WaitReason.NONE;
    }

    RaftStatus getStatus() {
        return group.getStatus();
    }

    void start() {
        group = new RaftGroup(
                nodeId, cluster.settings, cluster.codecs, this, cluster.random.split(), disk.snapshot.metadata());
        restoreCommands(disk.snapshot);
        for (byte[] record : disk.records.subList(disk.releasedCount, disk.records.size())) {
            group.replayRecord(new UnsafeBuffer(record), 0, record.length);
        }
        if (disk.damaged) {
            group.markLogDamaged();
        }
        disk.damaged = false;
        paused = false;
        diskHung = false;
        syncing = false;
        snapshotBusy = false;
        pollTimeNanos = RaftGroup.NO_DEADLINE;
        requestPoll();
    }

    /** Stops the node without a connection reset and drops its unsynced records. */
    void cutPower() {
        group = null;
        disk.truncateLog(disk.durableCount);
    }

    /** Stops the node and resets its connections. A random prefix of its unsynced records survives. */
    void kill() {
        disk.durableCount = cluster.random.nextInt(disk.durableCount, disk.records.size() + 1);
        cutPower();
        cluster.resetConnections(nodeId);
    }

    void shutDown() {
        if (isRunning()) {
            group.shutDown();
            kill();
        }
    }

    void restartOn(TestDisk newDisk) {
        cutPower();
        diskVerified &= newDisk.equals(disk);
        diskBootstrapped &= newDisk.equals(disk);
        disk = newDisk;
        start();
    }

    void reboot() {
        setDiskVerified(false);
        restartOn(disk);
    }

    /** Runs {@code task} and then polls, unless this incarnation has ended. A pause delays it. */
    void schedule(long delayNanos, Runnable task) {
        scheduleWithoutPoll(delayNanos, () -> {
            task.run();
            requestPoll();
        });
    }

    void requestPoll() {
        schedulePoll(cluster.nowNanos);
    }

    void takeSnapshot() {
        if (snapshotBusy) {
            return;
        }
        int obsoleteCount = disk.records.size();
        SnapshotMetadata metadata = group.checkpoint();
        int requiredCount = disk.records.size();
        Snapshot snapshot = new Snapshot(metadata, List.copyOf(commands));
        writeSnapshot(snapshot, () -> {
            if (disk.durableCount >= requiredCount) {
                // Whole segments are released, so some obsolete records usually remain.
                disk.releasedCount = cluster.random.nextInt(disk.releasedCount, obsoleteCount + 1);
            }
        });
    }

    @Override
    public void send(int receiverId, DirectBuffer message, int offset, int length) {
        cluster.transmit(
                new TestCluster.Message(nodeId, receiverId, new UnsafeBuffer(copyBytes(message, offset, length))));
    }

    @Override
    public boolean isDiskVerified() {
        return diskVerified;
    }

    @Override
    public boolean isDiskBootstrapped() {
        return diskBootstrapped;
    }

    @Override
    public void setDiskVerified(boolean isVerified) {
        diskVerified = isVerified;
        diskBootstrapped = false;
    }

    @Override
    public List<Integer> getNodeIds() {
        return cluster.nodes.stream().map(node -> node.nodeId).toList();
    }

    @Override
    public boolean hasCapacityForEntries() {
        return !logFull;
    }

    @Override
    public long persist(DirectBuffer record, int offset, int length) {
        disk.records.add(copyBytes(record, offset, length));
        startSync();
        return disk.records.size();
    }

    @Override
    public void apply(long index, DirectBuffer command, int offset, int length) {
        commands.add(TestCluster.decodeCommand(command, offset, length));
        cluster.checker.onApplied(nodeId, index, commands);
    }

    @Override
    public void onLeadershipChanged(boolean servingLeader) {
        if (servingLeader) {
            cluster.countEvent("leader served");
            cluster.checker.onServing(nodeId, group.getTerm(), commands.size());
        }
    }

    @Override
    public void onLeadershipTransferFailed() {
        cluster.countEvent("transfer failed");
    }

    @Override
    public void onSnapshotRequired(int leaderId, boolean majorityWaits) {
        if (snapshotFetchHung) {
            cluster.countEvent(majorityWaits ? "snapshot awaited by majority" : "snapshot required");
            return;
        }
        TestNode source = cluster.getNode(leaderId);
        SnapshotMetadata metadata = snapshotBusy || !source.isRunning() ? null : source.group.checkpoint();
        if (metadata == null || metadata.index() <= group.getAppliedIndex()) {
            return;
        }
        Snapshot snapshot = new Snapshot(SnapshotMetadata.fromBytes(metadata.toBytes()), List.copyOf(source.commands));
        writeSnapshot(snapshot, () -> {
            if (group.installSnapshot(snapshot.metadata())) {
                cluster.countEvent("snapshot installed");
                restoreCommands(snapshot);
            }
        });
    }

    @Override
    public void onRemoved() {
        cluster.countEvent("log dropped");
        commands.clear();
    }

    @Override
    public void onRecoveringFromWitness() {
        cluster.countEvent("witnessed recovery");
    }

    private void writeSnapshot(Snapshot snapshot, Runnable completion) {
        snapshotBusy = true;
        schedule(20 * cluster.drawSyncNanos(), () -> {
            snapshotBusy = false;
            disk.snapshot = snapshot;
            completion.run();
        });
    }

    private void restoreCommands(Snapshot snapshot) {
        commands.clear();
        commands.addAll(snapshot.commands());
    }

    private void startSync() {
        if (syncing) {
            return;
        }
        syncing = true;
        int recordCount = disk.records.size();
        schedule(diskHung ? 10 * TestCluster.MILLISECOND : cluster.drawSyncNanos(), () -> {
            syncing = false;
            if (!diskHung) {
                disk.durableCount = syncSkipped ? disk.durableCount : recordCount;
                group.onDurable(recordCount);
            }
            if (diskHung || recordCount < disk.records.size()) {
                startSync();
            }
        });
    }

    private void schedulePoll(long timeNanos) {
        if (timeNanos >= pollTimeNanos) {
            return;
        }
        pollTimeNanos = timeNanos;
        scheduleWithoutPoll(timeNanos - cluster.nowNanos + cluster.random.nextLong(1, 50_000), () -> {
            if (pollTimeNanos == timeNanos) {
                pollTimeNanos = RaftGroup.NO_DEADLINE;
                cluster.countEvent("poll");
                long deadlineNanos = group.poll(cluster.nowNanos);
                if (!applyPaused && group.getAppliedIndex() < group.getCommitIndex()) {
                    boolean hasMoreEntries = group.applyEntries(cluster.settings.maxBatchBytes());
                    deadlineNanos = hasMoreEntries ? cluster.nowNanos : group.poll(cluster.nowNanos);
                }
                schedulePoll(deadlineNanos);
                cluster.checker.onPolled(nodeId, group);
            }
        });
    }

    private void scheduleWithoutPoll(long delayNanos, Runnable task) {
        RaftGroup incarnation = group;
        cluster.schedule(delayNanos, () -> {
            if (incarnation == null || !incarnation.equals(group)) {
                return;
            }
            if (paused) {
                scheduleWithoutPoll(20 * TestCluster.MILLISECOND, task);
            } else {
                task.run();
            }
        });
    }

    private static byte[] copyBytes(DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return bytes;
    }
}
