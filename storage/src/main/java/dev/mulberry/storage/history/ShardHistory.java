package dev.mulberry.storage.history;

import dev.mulberry.storage.BackgroundExecutor;
import dev.mulberry.storage.FileSystem;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/**
 * The origin logs of one shard replica. Confined to the shard's loop once it is open.
 *
 * <p>The command log can reproduce every event after the latest snapshot. History is therefore synced only before a
 * snapshot is written, and is cut back to the snapshot's positions when it is opened. If the command log may adopt
 * another site's snapshot, it reproduces no event before that, so the caller passes {@link IndexAndHash#UNKNOWN}.
 */
public final class ShardHistory {
    private final OriginLog[] logs;

    /** Raft asks for this with every entry, so the logs report their changes. */
    private boolean backlogged;

    private boolean isTailGrowthAllowed = true;

    private ShardHistory(int originCount) {
        logs = new OriginLog[originCount];
    }

    /**
     * Opens one log for each of {@code snapshotPositions} and discards the events after it. Blocks, so it runs at
     * start-up or in a task of {@code executor}.
     *
     * <p>The caller fetches each log's {@linkplain OriginLog#getGaps gaps} from a peer. A log whose position is
     * {@link IndexAndHash#UNKNOWN} ends at its last intact event, and one whose files contradict its position is empty.
     *
     * @param damageListener runs on the loop when a later read finds a new gap
     */
    public static ShardHistory open(
            FileSystem fileSystem,
            BackgroundExecutor executor,
            HistoryArchive archive,
            HistorySettings settings,
            int shardId,
            List<IndexAndHash> snapshotPositions,
            Runnable damageListener)
            throws IOException {
        ShardHistory history = new ShardHistory(snapshotPositions.size());
        for (int origin = 0; origin < snapshotPositions.size(); origin++) {
            SegmentDirectory directory = new SegmentDirectory(fileSystem, shardId, origin);
            StoredLog storedLog = new StoredLog(directory, settings, snapshotPositions.get(origin));
            history.logs[origin] =
                    new OriginLog(storedLog, executor, archive, settings, damageListener, history::updateBacklog);
        }
        return history;
    }

    /** Deletes the closed history of a shard that has left this node, except its archive. Blocks. */
    public static void delete(FileSystem fileSystem, int shardId, int originCount) throws IOException {
        for (int origin = 0; origin < originCount; origin++) {
            for (String path : listPaths(fileSystem, shardId, origin)) {
                fileSystem.delete(path);
            }
        }
    }

    /** Returns the paths of one origin log's own files, without the other files of its directory. Blocks. */
    public static List<String> listPaths(FileSystem fileSystem, int shardId, int origin) throws IOException {
        return new SegmentDirectory(fileSystem, shardId, origin).listPaths();
    }

    /** Returns whether events of one origin log were ever synced for a snapshot. Blocks. */
    public static boolean wasSynced(FileSystem fileSystem, int shardId, int origin) throws IOException {
        return new SegmentDirectory(fileSystem, shardId, origin).isStartRecorded();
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
        return backlogged;
    }

    /** Returns the memory beyond the tails' size that blocks take while they wait for the disk. */
    public long getExcessTailBytes() {
        long excessBytes = 0;
        for (OriginLog log : logs) {
            excessBytes += log.getExcessTailBytes();
        }
        return excessBytes;
    }

    /** While growth is not allowed, any {@linkplain #getExcessTailBytes excess} makes the history backlogged. */
    public void setTailGrowthAllowed(boolean allowed) {
        if (isTailGrowthAllowed != allowed) {
            isTailGrowthAllowed = allowed;
            updateBacklog();
        }
    }

    /** Returns whether a log has a gap, or a repair that is not durable yet. */
    public boolean hasGaps() {
        for (OriginLog log : logs) {
            if (log.hasGaps()) {
                return true;
            }
        }
        return false;
    }

    /** Returns an upper estimate of the size of the segment files. */
    public long estimateSizeBytes() {
        return Arrays.stream(logs).mapToLong(OriginLog::estimateSizeBytes).sum();
    }

    /**
     * Makes gaps of the events that a log has skipped instead of archiving them. Only a node without a retention period
     * may call it.
     */
    public void reopenSkippedEvents() {
        Arrays.stream(logs).forEach(OriginLog::reopenSkippedEvents);
    }

    /** Like {@link #isBacklogged}, for {@link OriginLog#fillGap}. */
    public boolean isRepairBacklogged() {
        return Arrays.stream(logs).anyMatch(OriginLog::isRepairBacklogged);
    }

    /** Moves the segments that expired in an earlier run to the archive, if any are left. */
    public void resumeArchiving() {
        Arrays.stream(logs).forEach(OriginLog::moveExpiredSegments);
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

    private void updateBacklog() {
        backlogged = Arrays.stream(logs).anyMatch(OriginLog::isBacklogged)
                || (!isTailGrowthAllowed && getExcessTailBytes() > 0);
    }
}
