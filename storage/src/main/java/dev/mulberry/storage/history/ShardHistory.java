package dev.mulberry.storage.history;

import dev.mulberry.storage.BackgroundExecutor;
import dev.mulberry.storage.FileSystem;
import java.io.IOException;
import java.util.List;

/**
 * The origin logs of one shard replica. Confined to the shard's loop once it is open.
 *
 * <p>The command log can reproduce every event after the latest snapshot. History is therefore synced only before a
 * snapshot is written, and is cut back to the snapshot's positions when it is opened.
 */
public final class ShardHistory {
    private final OriginLog[] logs;

    private ShardHistory(OriginLog[] logs) {
        this.logs = logs;
    }

    /**
     * Opens one log for each of {@code snapshotPositions} and discards the events after it. Blocks, so it runs at
     * start-up or in a task of {@code executor}.
     *
     * <p>A log that is missing, short or damaged ends before its position. The caller compares {@link
     * OriginLog#getLastIndex} and appends the rest from a peer.
     *
     * @param damageListener runs on the loop when a later read finds damage. Opening the history again, in this process
     *     or the next, then cuts the log before the damage
     */
    public static ShardHistory open(
            FileSystem fileSystem,
            BackgroundExecutor executor,
            HistorySettings settings,
            int shardId,
            List<IndexAndHash> snapshotPositions,
            Runnable damageListener)
            throws IOException {
        OriginLog[] logs = new OriginLog[snapshotPositions.size()];
        for (int origin = 0; origin < logs.length; origin++) {
            SegmentDirectory directory = new SegmentDirectory(fileSystem, shardId, origin);
            StoredLog storedLog = new StoredLog(directory, settings, snapshotPositions.get(origin));
            logs[origin] = new OriginLog(storedLog, executor, settings, damageListener);
        }
        return new ShardHistory(logs);
    }

    /** Deletes the closed history of a shard that has left this node, except its archive. Blocks. */
    public static void delete(FileSystem fileSystem, int shardId, int originCount) throws IOException {
        for (int origin = 0; origin < originCount; origin++) {
            new SegmentDirectory(fileSystem, shardId, origin).deleteAllSegments();
        }
    }

    /** Returns the paths of one origin log's segments, without the other files of its directory. Blocks. */
    public static List<String> listPaths(FileSystem fileSystem, int shardId, int origin) throws IOException {
        List<Segment> segments = new SegmentDirectory(fileSystem, shardId, origin).getSegments();
        return segments.stream()
                .map(segment -> segment.formatPath(formatDirectory(shardId, origin)))
                .toList();
    }

    /** Returns the directory of one origin log's files. */
    public static String formatDirectory(int shardId, int origin) {
        return "history/" + SegmentDirectory.formatLogName(shardId, origin);
    }

    public OriginLog getLog(int origin) {
        return logs[origin];
    }

    /** Returns whether the disk is so far behind that the caller must stop appending, to keep memory bounded. */
    public boolean isBacklogged() {
        for (OriginLog log : logs) {
            if (log.isBacklogged()) {
                return true;
            }
        }
        return false;
    }

    /** Makes every event appended so far durable, then runs {@code callback} on the loop. */
    public void sync(Runnable callback) {
        for (int origin = 0; origin < logs.length; origin++) {
            logs[origin].sync(origin == logs.length - 1 ? callback : () -> {});
        }
    }

    /** Closes the files in the background. A task submitted after this call may open or delete the history. */
    public void close() {
        sync(() -> {});
        for (OriginLog log : logs) {
            log.markClosed();
        }
    }
}
