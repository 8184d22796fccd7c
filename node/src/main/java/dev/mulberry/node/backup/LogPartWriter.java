package dev.mulberry.node.backup;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.HistoryPacker;
import dev.mulberry.node.backup.Manifest.LogPart;
import dev.mulberry.storage.RunningHash;
import dev.mulberry.storage.history.ArchiveSegmentWriter;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.IndexAndHash;
import java.io.IOException;

/** Continues one origin log in the next increment of a backup. */
final class LogPartWriter {
    private final BackupDirectory directory;
    private final int shard;
    private final int origin;
    private final LogPart previous;
    private final ArchiveSegmentWriter writer;
    private final HistoryEvent historyEvent = new HistoryEvent();
    private long lastIndex;
    private long runningHash;
    private long lastTimestamp;

    LogPartWriter(BackupDirectory directory, int shard, int origin, LogPart previous) {
        this.directory = directory;
        this.shard = shard;
        this.origin = origin;
        this.previous = previous;
        writer = directory.beginLogPart(shard, origin, previous);
        lastIndex = previous.end().index();
        runningHash = previous.end().runningHash();
        lastTimestamp = previous.lastTimestamp();
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getRunningHash() {
        return runningHash;
    }

    void appendEvent(Event event) throws IOException {
        runningHash = RunningHash.extend(runningHash, event.getBuffer(), event.getOffset(), event.getLength());
        lastTimestamp = event.getTimestamp();
        writer.appendEvent(HistoryPacker.describeEvent(event, historyEvent).setPosition(++lastIndex, runningHash));
    }

    /** Syncs the new files, and reads them back. */
    LogPart finishPart() throws IOException {
        LogPart part = new LogPart(new IndexAndHash(lastIndex, runningHash), lastTimestamp, writer.finishFiles());
        directory.checkLogPart(shard, origin, previous, part);
        return part;
    }
}
