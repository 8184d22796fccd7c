package dev.mulberry.storage.history;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the expired segments of one log. Confined to the archive's tasks; no method throws.
 *
 * <p>The directories may also hold files of another cluster, or of a history that a restore has abandoned. A file is
 * therefore served only if its running hash leads, through later files, to the start of the retained log.
 */
final class ArchiveReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveReader.class);

    /**
     * Limits the search among archived files whose names lack the last index. Each of 48 nodes may contribute a copy.
     */
    private static final int MAX_OVERLAPPING_SEGMENT_COUNT = 48;

    private record SegmentFile(String path, ArchivedSegment name) {
        IndexAndHash getPrevious() {
            return name.segment().previous();
        }
    }

    private final FileSystem fileSystem;
    private final List<String> directories;
    private final EventPacker packer;
    private final BlockScanner scanner;
    private final Runnable progressListener;

    /**
     * Positions that are known to be in this log. Each read checks its file against them, because the operator replaces
     * files.
     */
    private final Set<IndexAndHash> verifiedPositions = ConcurrentHashMap.newKeySet();

    private final Set<String> reportedPaths = new HashSet<>();

    ArchiveReader(FileSystem fileSystem, List<String> directories, EventPacker packer, Runnable progressListener) {
        this.fileSystem = fileSystem;
        this.directories = directories;
        this.packer = packer;
        this.progressListener = progressListener;
        scanner = new BlockScanner(packer);
    }

    /** Records a position of this log, so that the files before it need no later ones. Any thread may call this. */
    void addVerifiedPosition(IndexAndHash position) {
        verifiedPositions.add(position);
    }

    /**
     * Advances {@code page} through part of a file that precedes {@code start}, or marks it expired if none has its
     * next event.
     */
    void fillPage(HistoryPage page, IndexAndHash start) {
        verifiedPositions.add(start);
        // Another replica's file may span this position, so files are checked there and not at their ends.
        long verifiedIndex = verifiedPositions.stream()
                .mapToLong(IndexAndHash::index)
                .filter(index -> index >= page.getNextIndex())
                .min()
                .orElse(start.index());
        List<SegmentFile> files = directories.stream()
                .flatMap(this::listFiles)
                .sorted(Comparator.comparingLong(file -> file.getPrevious().index()))
                .toList()
                .reversed();
        List<SegmentFile> candidates = selectCandidates(files, page.getNextIndex());
        if (scanCandidates(candidates, files, verifiedIndex, page)) {
            return;
        }
        if (!candidates.isEmpty()) {
            verifyFilesAfter(page.getNextIndex(), files, verifiedIndex);
        }
        if (!scanCandidates(candidates, files, verifiedIndex, page)) {
            page.setStatus(HistoryPage.Status.EXPIRED);
            candidates.forEach(file -> reportPath(
                    file.path(), "it is damaged, belongs to another history, or a later file of this log is missing"));
        }
    }

    /** Returns whether one of {@code candidates} has advanced {@code page}. Those of two replicas may overlap. */
    private boolean scanCandidates(
            List<SegmentFile> candidates, List<SegmentFile> files, long verifiedIndex, HistoryPage page) {
        long fromIndex = page.getNextIndex();
        for (SegmentFile file : candidates) {
            IndexAndHash end = readEndPosition(file, verifiedIndex);
            if (end.index() >= fromIndex && verifyFile(file, end, files, verifiedIndex)) {
                try (BlockCursor cursor = openCursor(file)) {
                    scanner.scanBlocks(cursor, end.index(), page);
                } catch (IOException e) {
                    reportReadError(file, e);
                }
            }
            if (page.getNextIndex() > fromIndex) {
                return true;
            }
        }
        return false;
    }

    /**
     * Follows the chain of {@code files}, which are newest first, from {@code verifiedIndex} back to {@code minIndex}.
     */
    private void verifyFilesAfter(long minIndex, List<SegmentFile> files, long verifiedIndex) {
        long reachedIndex = verifiedIndex;
        for (SegmentFile file : files) {
            if (reachedIndex >= minIndex
                    && file.name().mayContain(reachedIndex)
                    && verifyFile(file, readEndPosition(file, verifiedIndex), files, verifiedIndex)) {
                reachedIndex = file.getPrevious().index();
            }
        }
    }

    /**
     * Returns whether {@code end}, and so all of {@code file} before it, is verified or lies within a verified file.
     */
    private boolean verifyFile(SegmentFile file, IndexAndHash end, List<SegmentFile> files, long verifiedIndex) {
        boolean isVerified = verifiedPositions.contains(end)
                || selectCandidates(files, end.index()).stream()
                        .anyMatch(other -> !other.equals(file)
                                && verifiedPositions.contains(readEndPosition(other, verifiedIndex))
                                && readEndPosition(other, end.index()).equals(end));
        if (isVerified) {
            verifiedPositions.add(end);
            verifiedPositions.add(file.getPrevious());
        }
        return isVerified;
    }

    /** Returns the position of {@code file} at {@code maxIndex}, or where it ends or becomes unreadable before that. */
    private IndexAndHash readEndPosition(SegmentFile file, long maxIndex) {
        long lastIndex = Math.min(maxIndex, file.name().lastIndex());
        IndexAndHash position = file.getPrevious();
        try (BlockCursor cursor = openCursor(file)) {
            while (position.index() < lastIndex) {
                BlockHeader header = cursor.readHeader();
                if (header.last().index() <= lastIndex) {
                    position = header.last();
                } else {
                    HistoryEvent event = cursor.readEvents(header, packer)
                            .getEvent((int) (lastIndex - position.index() - 1), new HistoryEvent());
                    position = new IndexAndHash(lastIndex, event.getRunningHash());
                }
                cursor.advance(header);
            }
        } catch (IOException e) {
            reportReadError(file, e);
        }
        progressListener.run();
        return position;
    }

    private BlockCursor openCursor(SegmentFile file) throws IOException {
        return new BlockCursor(
                fileSystem.open(file.path(), OpenMode.READ), file.name().segment());
    }

    private static List<SegmentFile> selectCandidates(List<SegmentFile> files, long index) {
        return files.stream()
                .filter(file -> file.name().mayContain(index))
                .limit(MAX_OVERLAPPING_SEGMENT_COUNT)
                .toList();
    }

    private Stream<SegmentFile> listFiles(String directory) {
        try {
            return ArchivedSegment.listSegments(fileSystem, directory).stream()
                    .map(name -> new SegmentFile(directory + "/" + name.fileName(), name));
        } catch (IOException | UncheckedIOException e) {
            reportPath(directory, e.toString());
            return Stream.empty();
        }
    }

    /** A file that has ended or is damaged is no error here, because another one may hold the event. */
    private void reportReadError(SegmentFile file, IOException error) {
        if (!(error instanceof CorruptDataException)) {
            reportPath(file.path(), error.toString());
        } else if (error.getCause() instanceof IOException cause) {
            reportPath(file.path(), cause.toString());
        }
    }

    private void reportPath(String path, String cause) {
        if (reportedPaths.add(path)) {
            LOGGER.warn("cannot read {}, so its events count as missing: {}", path, cause);
        }
    }
}
