package dev.mulberry.node.replica;

import dev.mulberry.node.recovery.ContinuityRecord;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.recovery.SiteIdentityFile;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.raft.RaftGroup;
import dev.mulberry.storage.BackgroundExecutor;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.snapshot.SnapshotStore;
import dev.mulberry.storage.wal.RecordHandler;
import dev.mulberry.storage.wal.WalAppender;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data directory that all replicas of a node share. A node starts in two steps: every replica loads its snapshot
 * and registers here, and then {@link #openLog} replays the one write-ahead log into all of them.
 */
public final class ReplicaStorage {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaStorage.class);

    private final FileSystem fileSystem;
    private final ContinuityRecord continuity;
    private final SnapshotStore snapshots;
    private final List<ReplicaHost> hosts = new ArrayList<>();
    private final Map<Integer, Replica> replicasByGroup = new TreeMap<>();
    private final Set<Integer> replayedGroups = new TreeSet<>();
    private final Set<Integer> damagedSnapshotGroups = new TreeSet<>();

    public ReplicaStorage(FileSystem fileSystem, ContinuityRecord continuity) {
        this.fileSystem = fileSystem;
        this.continuity = continuity;
        this.snapshots = new SnapshotStore(fileSystem);
    }

    /**
     * Writes the first configuration of each group that {@code nodeId} starts in. Only cluster creation calls it.
     *
     * @param stateWriter writes the snapshots of a restore, once the directory is known to be empty
     */
    public static void bootstrap(
            FileSystem fileSystem,
            ContinuityRecord continuity,
            int nodeId,
            SiteIdentity identity,
            Topology topology,
            long logBytes,
            BackgroundExecutor.Action stateWriter)
            throws IOException {
        if (!new SnapshotStore(fileSystem).listPaths().isEmpty()) {
            throw new IllegalStateException("cannot bootstrap node " + NodeId.formatName(nodeId)
                    + ": its data directory already holds snapshots");
        }
        RecordHandler rejectRecord = (group, _, _, _) -> {
            throw new IllegalStateException("cannot bootstrap node " + NodeId.formatName(nodeId)
                    + ": its data directory already holds records of group " + group);
        };
        try (WriteAheadLog log = WriteAheadLog.open(fileSystem, logBytes, rejectRecord)) {
            SiteIdentityFile.writeIdentity(fileSystem, identity);
            stateWriter.run();
            WalAppender appender = log.createAppender(() -> {});
            for (int group : topology.getGroups()) {
                int[] voters = topology.getInitialVoters(NodeId.getSite(nodeId), group);
                if (Arrays.stream(voters).anyMatch(voter -> voter == nodeId)) {
                    byte[] record = RaftGroup.createBootstrapRecord(voters);
                    appender.append(group, new UnsafeBuffer(record), 0, record.length);
                }
            }
            while (log.writeBatch()) {
                log.syncBatch();
            }
            // A new lineage starts here, whatever the host has recorded for an earlier directory.
            continuity.attachLog(fileSystem, log);
            Arrays.stream(topology.getGroups()).forEach(continuity::markBootstrapped);
        }
    }

    /** Replays the write-ahead log into the registered replicas and attaches their hosts to it. Blocks. */
    public WriteAheadLog openLog(long logBytes) throws IOException {
        WriteAheadLog log = WriteAheadLog.open(fileSystem, logBytes, this::replayRecord);
        continuity.attachLog(fileSystem, log);
        if (log.wasDamaged()) {
            LOGGER.warn(
                    "The write-ahead log is damaged or incomplete. Every replica fetches the lost entries from its peers");
        }
        recordLostLogs(log);
        hosts.forEach(host -> host.attachLog(log));
        return log;
    }

    /** Returns the voter count of the largest shard that the directory holds, or 0. Call it before the loops run. */
    public int getMaxVoterCount() {
        return replicasByGroup.entrySet().stream()
                .filter(entry -> entry.getKey() != Topology.CONTROL_GROUP)
                .mapToInt(entry -> entry.getValue()
                        .getRaftGroup()
                        .getConfiguration()
                        .voters()
                        .size())
                .max()
                .orElse(0);
    }

    FileSystem getFileSystem() {
        return fileSystem;
    }

    ContinuityRecord getContinuity() {
        return continuity;
    }

    SnapshotStore getSnapshots() {
        return snapshots;
    }

    void registerHost(ReplicaHost host) {
        hosts.add(host);
    }

    void registerReplica(Replica replica) {
        replicasByGroup.put(replica.getGroup(), replica);
    }

    void reportDamagedSnapshot(int group) {
        damagedSnapshotGroups.add(group);
    }

    /**
     * Writes each loss to its group's log, where it stays until the replica has recovered, and only then removes the
     * evidence. An unreadable snapshot stays, and counts as a loss only for this start, because a read error may be
     * transient.
     */
    private void recordLostLogs(WriteAheadLog log) throws IOException {
        List<Integer> lostGroups = new ArrayList<>();
        replicasByGroup.forEach((group, replica) -> {
            // Every checkpoint writes a record before its snapshot, so a snapshot without records has lost its log.
            boolean isLost = log.wasDamaged()
                    || damagedSnapshotGroups.contains(group)
                    || !replayedGroups.contains(group)
                    || hasOutdatedSnapshot(replica);
            // An empty log counts as lost without a record, but a damaged one can yield entries at the next start, from
            // older segments.
            if (isLost
                    && (replica.getRaftGroup().getLastIndex() > 0
                            || log.wasDamaged()
                            || replica.hasUnreadableSnapshot())) {
                lostGroups.add(group);
            }
        });
        DirectBuffer lossRecord = new UnsafeBuffer(RaftGroup.createLossRecord());
        log.recordLoss(lostGroups, lossRecord);
        // Raft writes a replayed loss with its next hard state, and so before a checkpoint releases any record.
        for (Replica replica : replicasByGroup.values()) {
            if (lostGroups.contains(replica.getGroup()) || replica.hasUnreadableSnapshot()) {
                replayRecord(replica.getGroup(), lossRecord, 0, lossRecord.capacity());
            }
        }
        for (int group : damagedSnapshotGroups) {
            snapshots.delete(group);
        }
        replicasByGroup.forEach((group, replica) -> {
            if (!replica.hasUnreadableSnapshot()) {
                continuity.setSnapshotIndex(group, replica.getSnapshotIndex());
            }
        });
    }

    /** Replay skips the records that do not continue an outdated snapshot, so the log would look intact. */
    private boolean hasOutdatedSnapshot(Replica replica) {
        long recordedIndex = continuity.getSnapshotIndex(replica.getGroup());
        boolean isOutdated = !replica.hasUnreadableSnapshot() && replica.getSnapshotIndex() < recordedIndex;
        if (isOutdated) {
            LOGGER.warn(
                    "Group {} has a snapshot at index {}, but this host wrote one at {}: the file is missing or an old copy",
                    replica.getGroup(),
                    replica.getSnapshotIndex(),
                    recordedIndex);
        }
        return isOutdated;
    }

    private void replayRecord(int group, DirectBuffer buffer, int offset, int length) throws IOException {
        Replica replica = replicasByGroup.get(group);
        if (replica == null) {
            throw new IllegalStateException("the write-ahead log holds shard " + group
                    + ", which the configuration lacks; the shard count is fixed when the cluster is created");
        }
        replayedGroups.add(group);
        replica.replayRecord(buffer, offset, length);
    }
}
