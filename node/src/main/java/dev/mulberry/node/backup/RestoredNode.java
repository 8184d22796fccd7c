package dev.mulberry.node.backup;

import dev.mulberry.engine.EntryWriter;
import dev.mulberry.engine.HistoryReplayer;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.HistoryPacker;
import dev.mulberry.node.control.ChangeHistory;
import dev.mulberry.node.control.RulesVersionFile;
import dev.mulberry.node.recovery.ContinuityRecord;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.replica.InitialReplica;
import dev.mulberry.node.replica.ReplicaStorage;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.history.HistoryEvent;
import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Fills one node's empty data directory from a backup that ends with a restore. The nodes of a site get equal states.
 */
public final class RestoredNode {
    private final BackupDirectory directory;
    private final Manifest.Restore restore;
    private final int nodeId;
    private final int site;
    private final Topology topology;
    private final NodeSettings settings;

    public RestoredNode(BackupDirectory directory, int nodeId, Topology topology, NodeSettings settings) {
        directory.requireShape(topology.getSiteCount(), topology.getShardCount());
        restore = directory.getLastManifest().restore();
        if (restore.incarnation() == 0) {
            throw new IllegalArgumentException(
                    "the backup does not end with a restore; run `mulberry restore` on it once, and give every node that result");
        }
        this.directory = directory;
        this.nodeId = nodeId;
        site = NodeId.getSite(nodeId);
        this.topology = topology;
        this.settings = settings;
    }

    /**
     * Writes the log last. A node that starts after a failure before that counts its disk as lost, and votes in no
     * group.
     */
    public void bootstrapNode(FileSystem fileSystem, ContinuityRecord continuity, ShardExecutor executor)
            throws IOException {
        directory.requireComplete();
        SplittableRandom siteRandom = new SplittableRandom(restore.seed() + site);
        SiteIdentity identity = SiteIdentity.generate(restore.incarnation(), siteRandom);
        ChangeHistory changes = directory.readChanges();
        ReplicaStorage.bootstrap(fileSystem, continuity, nodeId, identity, topology, settings.logBytes(), () -> {
            RulesVersionFile.writeVersion(fileSystem, EntryWriter.MAX_RULES_VERSION);
            var _ = executor.runTasks(
                    topology.getShardCount(),
                    shard -> isVoter(shard) && writeShard(fileSystem, shard, changes.getRestoreWallNanos()));
            if (isVoter(Topology.CONTROL_GROUP)) {
                new InitialReplica(fileSystem, Topology.CONTROL_GROUP, 0, settings)
                        .writeSnapshot(
                                getVoters(Topology.CONTROL_GROUP), changes.withInstallation(site, siteRandom)::writeTo);
            }
        });
    }

    private boolean writeShard(FileSystem fileSystem, int shard, long restoreWallNanos) throws IOException {
        InitialReplica replica = new InitialReplica(fileSystem, shard, topology.getSiteCount(), settings);
        HistoryEvent historyEvent = new HistoryEvent();
        EngineListener historyWriter = new EngineListener() {
            @Override
            public void onEvent(int origin, long index, long runningHash, Event event) {
                replica.appendEvent(
                        origin, HistoryPacker.describeEvent(event, historyEvent).setPosition(index, runningHash));
            }
        };
        try (HistoryReplayer replayer = BackupVerifier.replayShard(
                directory,
                shard,
                settings.createEngineSettings(site, topology.getSiteCount()),
                restore.incarnation(),
                historyWriter)) {
            // The site's log starts with one change of its own.
            replayer.setControlVersion(1L + restore.earlierChangeCount());
            replayer.setRestoreTime(restoreWallNanos);
            ShardEngine engine = replayer.getEngine();
            replica.writeSnapshot(getVoters(shard), engine.captureSnapshot()::writeTo);
        }
        return true;
    }

    private boolean isVoter(int group) {
        return Arrays.stream(getVoters(group)).anyMatch(voter -> voter == nodeId);
    }

    private int[] getVoters(int group) {
        return topology.getInitialVoters(site, group);
    }
}
