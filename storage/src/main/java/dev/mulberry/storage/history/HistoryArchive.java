package dev.mulberry.storage.history;

import dev.mulberry.storage.BackgroundExecutor;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the expired segments of one loop's logs to the {@code archive} directory, and reads them there. Confined to
 * that loop; no method blocks.
 *
 * <p>The nodes of a site may share one archive volume, so its failure must not stop them. Every access therefore runs
 * on an executor for which no other work waits, and no task throws.
 */
public final class HistoryArchive {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryArchive.class);

    private final FileSystem fileSystem;
    private final BackgroundExecutor executor;
    private final Set<String> movingLogNames = new HashSet<>();

    /** The logs in which segments expired after the running move may have listed them. */
    private final Set<String> repeatedLogNames = new HashSet<>();

    private final Map<String, String> moveFailuresByLogName = new TreeMap<>();
    private final AtomicLong progressCount = new AtomicLong();
    private int pendingReadCount;

    public HistoryArchive(FileSystem fileSystem, BackgroundExecutor executor) {
        this.fileSystem = fileSystem;
        this.executor = executor;
    }

    public boolean hasPendingTasks() {
        return pendingReadCount > 0 || !movingLogNames.isEmpty();
    }

    /**
     * Returns a number that rises with each finished access. If it stands still while tasks are pending, the volume
     * hangs.
     */
    public long getProgressCount() {
        return progressCount.get();
    }

    /** Returns the error of a move that has not succeeded since. */
    public Optional<String> findMoveFailure() {
        return moveFailuresByLogName.values().stream().findFirst();
    }

    public void retryFailedMoves() {
        List.copyOf(moveFailuresByLogName.keySet()).forEach(this::moveExpiredSegments);
    }

    void moveExpiredSegments(String logName) {
        if (!movingLogNames.add(logName)) {
            repeatedLogNames.add(logName);
            return;
        }
        executor.submit(() -> tryMoveFiles(logName), failure -> {
            movingLogNames.remove(logName);
            moveFailuresByLogName.compute(logName, (_, _) -> failure.orElse(null));
            if (repeatedLogNames.remove(logName)) {
                moveExpiredSegments(logName);
            }
        });
    }

    ArchiveReader createReader(String logName, EventPacker packer) {
        return new ArchiveReader(
                fileSystem,
                List.of(formatArchiveDirectory(logName), SegmentDirectory.formatExpiredDirectory(logName)),
                packer,
                progressCount::incrementAndGet);
    }

    /** Runs {@code read}, which uses an {@link ArchiveReader}, as a task. */
    void submitRead(Runnable read, Runnable callback) {
        pendingReadCount++;
        executor.execute(
                () -> {
                    read.run();
                    progressCount.incrementAndGet();
                },
                () -> {
                    pendingReadCount--;
                    callback.run();
                });
    }

    /** Returns the error at which it stopped, if any. */
    private Optional<String> tryMoveFiles(String logName) {
        String expiredDirectory = SegmentDirectory.formatExpiredDirectory(logName);
        try {
            for (ArchivedSegment segment : ArchivedSegment.listSegments(fileSystem, expiredDirectory)) {
                archiveFile(
                        expiredDirectory + "/" + segment.fileName(),
                        formatArchiveDirectory(logName) + "/" + segment.fileName());
                progressCount.incrementAndGet();
            }
            return Optional.empty();
        } catch (IOException | UncheckedIOException e) {
            return Optional.of(e.toString());
        } finally {
            progressCount.incrementAndGet();
        }
    }

    /** Replaces no different file: one of the same name may be another node's, and either of the two may be damaged. */
    private void archiveFile(String source, String target) throws IOException {
        String path = target;
        for (int copyNumber = 1; !fileSystem.moveIfAbsent(source, path); copyNumber++) {
            if (hasEqualContents(source, path)) {
                // The file or its name may exist only in the page cache. After a failed sync, a second one would not
                // write it.
                fileSystem.move(source, path);
                return;
            }
            path = target + ".~" + copyNumber + "~";
        }
    }

    private boolean hasEqualContents(String source, String target) throws IOException {
        byte[] contents = readFile(source);
        try {
            return Arrays.equals(contents, readFile(target));
        } catch (IOException e) {
            LOGGER.warn("cannot read {}, so this node's copy gets another name: {}", target, e.toString());
            return false;
        }
    }

    private byte[] readFile(String path) throws IOException {
        try (StorageFile file = fileSystem.open(path, OpenMode.READ)) {
            return file.readExactly(0, Math.toIntExact(file.getSizeBytes()));
        }
    }

    private static String formatArchiveDirectory(String logName) {
        return "archive/" + logName;
    }
}
