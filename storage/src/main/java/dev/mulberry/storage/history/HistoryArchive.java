package dev.mulberry.storage.history;

import dev.mulberry.storage.BackgroundExecutor;
import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the expired segments of one loop's logs to the {@code archive} directory, and reads them there. Confined to that loop;
 * no method blocks.
 *
 * <p>The nodes of a site may share one archive volume, so its failure must not stop them. Every access therefore runs on an
 * executor for which no other work waits, and no task throws.
 */
public final class HistoryArchive {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryArchive.class);

    /** Limits the search among archived files whose names lack the last index. Each of 48 nodes may contribute a copy. */
    private static final int MAX_OVERLAPPING_SEGMENT_COUNT = 48;

    private final FileSystem fileSystem;
    private final BackgroundExecutor executor;
    private final Set<String> movingLogNames = new HashSet<>();

    /** The logs in which segments expired after the running move may have listed them. */
    private final Set<String> repeatedLogNames = new HashSet<>();

    private final Map<String, String> moveFailuresByLogName = new TreeMap<>();
    private final AtomicLong progressCount = new AtomicLong();
    private int pendingReadCount;

    /** Only tasks use it. */
    private final Set<String> unreadablePaths = new HashSet<>();

    public HistoryArchive(FileSystem fileSystem, BackgroundExecutor executor) {
        this.fileSystem = fileSystem;
        this.executor = executor;
    }

    public boolean hasPendingTasks() {
        return pendingReadCount > 0 || !movingLogNames.isEmpty();
    }

    /** Returns a number that rises with each finished access. If it stands still while tasks are pending, the volume hangs. */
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

    /** Advances {@code page} through part of an expired segment, or marks it expired if none has its next event. */
    void fillPage(String logName, BlockScanner scanner, HistoryPage page, Runnable callback) {
        pendingReadCount++;
        executor.execute(
                () -> {
                    if (!scanDirectory(SegmentDirectory.formatExpiredDirectory(logName), scanner, page)
                            && !scanDirectory(formatArchiveDirectory(logName), scanner, page)) {
                        page.setStatus(HistoryPage.Status.EXPIRED);
                    }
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
            for (ArchivedSegment segment : listSegments(expiredDirectory)) {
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

    /** Returns whether a segment in {@code directory} has advanced {@code page}. Those of two replicas may overlap. */
    private boolean scanDirectory(String directory, BlockScanner scanner, HistoryPage page) {
        long fromIndex = page.getNextIndex();
        for (ArchivedSegment segment : listCandidates(directory, fromIndex)) {
            String path = directory + "/" + segment.fileName();
            try (BlockCursor cursor = new BlockCursor(fileSystem.open(path, OpenMode.READ), segment.segment())) {
                scanner.scanBlocks(cursor, segment.lastIndex(), page);
            } catch (CorruptDataException e) {
                // The file has ended or is damaged. Another one may hold the event.
                if (e.getCause() instanceof IOException readError) {
                    warnUnreadable(path, readError);
                }
            } catch (IOException e) {
                warnUnreadable(path, e);
            }
            if (page.getNextIndex() > fromIndex) {
                return true;
            }
        }
        return false;
    }

    private List<ArchivedSegment> listCandidates(String directory, long index) {
        try {
            return listSegments(directory).reversed().stream()
                    .filter(segment -> segment.mayContain(index))
                    .limit(MAX_OVERLAPPING_SEGMENT_COUNT)
                    .toList();
        } catch (IOException | UncheckedIOException e) {
            warnUnreadable(directory, e);
            return List.of();
        }
    }

    /** Lists the directory anew, because the operator removes and restores the archive's files. */
    private List<ArchivedSegment> listSegments(String directory) throws IOException {
        return fileSystem.listFiles(directory).stream()
                .map(ArchivedSegment::parseFileName)
                .filter(Objects::nonNull)
                .toList();
    }

    private void warnUnreadable(String path, Exception error) {
        if (unreadablePaths.add(path)) {
            LOGGER.warn("cannot read {}, so its events count as missing: {}", path, error.toString());
        }
    }

    private static String formatArchiveDirectory(String logName) {
        return "archive/" + logName;
    }
}
