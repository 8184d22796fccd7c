package dev.mulberry.node.backup;

import dev.mulberry.engine.HistoryReplayer;
import dev.mulberry.engine.event.EngineListener;
import dev.mulberry.engine.event.Event;
import dev.mulberry.node.backup.Manifest.LogPart;
import dev.mulberry.node.backup.Manifest.ShardPart;
import dev.mulberry.node.control.ChangeHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Appends a restore to a backup, once for the whole venue, so that every node is built from the same events. The lost
 * sites may have sold any quantity after the backup, so all of it goes into doubt.
 */
public final class VenueRestore {
    private VenueRestore() {}

    /** Verifies the backup, and returns the manifest of the new increment. */
    public static Manifest appendRestore(
            BackupDirectory directory, long wallNanos, RandomGenerator random, ShardExecutor executor)
            throws IOException {
        directory.requireComplete();
        directory.beginIncrement();
        Manifest previous = directory.getLastManifest();
        int siteCount = previous.siteCount();
        ChangeHistory changes = directory.readChanges();
        int incarnation = changes.chooseIncarnation(siteCount);
        List<ShardPart> shards =
                executor.runTasks(previous.shards().size(), shard -> restoreShard(directory, shard, incarnation));
        ChangeHistory restoredChanges = changes.withRestore(siteCount, incarnation, wallNanos, random);
        return directory.commitIncrement(
                siteCount,
                shards,
                restoredChanges,
                new Manifest.Restore(incarnation, random.nextLong(), changes.getCount()));
    }

    private static ShardPart restoreShard(BackupDirectory directory, int shard, int incarnation) throws IOException {
        ShardPart previous = directory.getLastManifest().shards().get(shard);
        List<LogPartWriter> writers = new ArrayList<>();
        for (LogPart log : previous.logs()) {
            writers.add(new LogPartWriter(directory, shard, writers.size(), log));
        }
        EngineListener newEventWriter = new EngineListener() {
            @Override
            public void onEvent(int origin, long index, long runningHash, Event event) {
                try {
                    if (index > writers.get(origin).getLastIndex()) {
                        writers.get(origin).appendEvent(event);
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        };
        try (HistoryReplayer replayer = BackupVerifier.replayShard(directory, shard, newEventWriter)) {
            replayer.appendRestore(incarnation, previous.throughTimestamp());
        }
        List<LogPart> logs = new ArrayList<>();
        for (LogPartWriter writer : writers) {
            logs.add(writer.finishPart());
        }
        return new ShardPart(previous.throughTimestamp(), previous.digest(), logs);
    }
}
