package dev.mulberry.storage.wal;

import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.Quarantine;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Start-up recovery: replays the longest intact prefix of the live segments and removes whatever follows it.
 *
 * <p>Only one write is ever in flight, so an invalid batch followed by a newer one is damage. An invalid last batch is
 * either a torn write or damage, and nothing on this disk can tell which. Consensus therefore treats every restart as a
 * possible loss of the log's end. Damage is recorded in the {@link PoolManifest} before any file is removed.
 *
 * <p>A sector that the disk cannot read counts as zeros, and as damage wherever it may hide a batch. A later start may
 * read it, so a segment ends where its successor starts, even if further batches are intact.
 *
 * <p>A file belongs to the log only if both its name and its contents say so. Any other file is left as it is.
 */
final class LogReplay {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogReplay.class);

    /** A file that starts with this many zeros is unused. Fewer may be a lost block of a segment. */
    private static final int UNUSED_CHECK_BYTES = 1 << 20;

    /** A file and the newest intact header found in it. */
    private record Segment(String path, BatchHeader header) {}

    /** The start of a file, with zeros for the sectors at {@code unreadableOffsets}. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Contents(byte[] bytes, NavigableSet<Integer> unreadableOffsets) {
        boolean hasReadError(int offset, int length) {
            return !unreadableOffsets.subSet(offset, offset + length).isEmpty();
        }
    }

    /** Where writing resumes. */
    record Result(long firstLiveSegmentNumber, long lastSegmentNumber, long nextBatchNumber, boolean isDamaged) {}

    private final NavigableMap<Long, Segment> segments = new TreeMap<>();
    private final List<String> obsoletePaths = new ArrayList<>();
    private final FileSystem fileSystem;
    private final SegmentFiles files;
    private final RecordHandler recordHandler;
    private final Runnable segmentEndHandler;
    private long nextBatchNumber;
    private boolean isDamaged;

    LogReplay(FileSystem fileSystem, SegmentFiles files, RecordHandler recordHandler, Runnable segmentEndHandler) {
        this.fileSystem = fileSystem;
        this.files = files;
        this.recordHandler = recordHandler;
        this.segmentEndHandler = segmentEndHandler;
    }

    /** Replays the log and adds the files that remain to the pool. */
    Result replayLog() throws IOException {
        PoolManifest manifest = PoolManifest.readFrom(fileSystem);
        List<String> paths = SegmentFiles.listPaths(fileSystem);
        isDamaged = manifest.isDamaged()
                || paths.size() < manifest.fileCount()
                || sumFileBytes(paths) < manifest.totalBytes();
        for (String path : paths) {
            identifyFile(path);
        }
        long firstLiveNumber =
                segments.isEmpty() ? 1 : segments.lastEntry().getValue().header.firstLiveSegmentNumber();
        long lastNumber = replayLiveSegments(firstLiveNumber);
        for (Map.Entry<Long, Segment> entry : segments.entrySet()) {
            Segment segment = entry.getValue();
            if (entry.getKey() <= lastNumber) {
                files.addExistingFile(segment.path, entry.getKey());
            } else {
                isDamaged |= entry.getKey() > lastNumber + 1;
                obsoletePaths.add(segment.path);
            }
        }
        removeObsoleteFiles();
        return new Result(firstLiveNumber, lastNumber, nextBatchNumber, isDamaged);
    }

    private long sumFileBytes(List<String> paths) throws IOException {
        long totalBytes = 0;
        for (String path : paths) {
            try (StorageFile file = fileSystem.open(path, OpenMode.READ)) {
                totalBytes += file.getSizeBytes();
            }
        }
        return totalBytes;
    }

    private void removeObsoleteFiles() throws IOException {
        files.recordDamage(isDamaged);
        for (String path : obsoletePaths) {
            if (isDamaged) {
                Quarantine.moveFile(fileSystem, path, path);
            } else {
                fileSystem.delete(path);
            }
        }
    }

    private void identifyFile(String path) throws IOException {
        Contents contents = readFile(path, UNUSED_CHECK_BYTES);
        if (contents.hasReadError(0, BatchHeader.SIZE_BYTES)) {
            // If it stayed and became readable, it could be replayed in place of a later segment.
            isDamaged = true;
            obsoletePaths.add(path);
            return;
        }
        byte[] start = contents.bytes;
        int nonZeroOffset = Arrays.mismatch(start, new byte[start.length]);
        BatchHeader header = BatchHeader.decode(start, 0, start.length);
        if (header == null && nonZeroOffset >= 0) {
            header = findNewestHeader(readFile(path, Integer.MAX_VALUE).bytes, 0);
        }
        if (header == null && (nonZeroOffset < 0 ? start.length : nonZeroOffset) >= BatchHeader.SIZE_BYTES) {
            files.addExistingFile(path, SegmentFiles.UNUSED);
        } else if (start.length == 0) {
            // The process ended between the creation of this file and its first write.
            obsoletePaths.add(path);
        } else if (header == null) {
            LOGGER.warn("ignoring {}, which holds no batch of the write-ahead log and can be deleted", path);
        } else if (segments.putIfAbsent(header.segmentNumber(), new Segment(path, header)) != null) {
            // If it stayed, it could be replayed in place of a later segment that is given the same number.
            LOGGER.warn("removing {}, which is a second copy of segment {}", path, header.segmentNumber());
            obsoletePaths.add(path);
        }
    }

    /** Returns the number of the last segment that contributed a batch. */
    private long replayLiveSegments(long firstLiveNumber) throws IOException {
        for (long number = firstLiveNumber; ; number++) {
            Segment segment = segments.get(number);
            if (segment != null && number == firstLiveNumber) {
                nextBatchNumber = segment.header.batchNumber();
            }
            if (segment == null || !replaySegment(number, readFile(segment.path, Integer.MAX_VALUE))) {
                return number - 1;
            }
            segmentEndHandler.run();
        }
    }

    /** Returns whether the segment continues the log with at least one batch. */
    private boolean replaySegment(long segmentNumber, Contents contents) throws IOException {
        byte[] bytes = contents.bytes;
        int offset = 0;
        int previousChecksum = 0;
        Segment successor = segments.get(segmentNumber + 1);
        BatchHeader header = BatchHeader.decode(bytes, offset, bytes.length);
        while (header != null
                && !startsWithNextBatch(successor)
                && header.segmentNumber() == segmentNumber
                && header.batchNumber() == nextBatchNumber
                && (offset == 0 || header.previousChecksum() == previousChecksum)
                && header.hasIntactPayload(bytes, offset)) {
            replayRecords(new UnsafeBuffer(bytes, offset + BatchHeader.SIZE_BYTES, header.payloadBytes()));
            nextBatchNumber++;
            previousChecksum = header.payloadChecksum();
            offset += header.paddedBytes();
            header = BatchHeader.decode(bytes, offset, bytes.length);
        }
        if (!startsWithNextBatch(successor)) {
            BatchHeader later = findNewestHeader(bytes, offset + fileSystem.getBlockBytes());
            isDamaged |= successor != null
                    || (later != null && later.segmentNumber() == segmentNumber)
                    || contents.hasReadError(offset, header == null ? BatchHeader.SIZE_BYTES : header.paddedBytes());
        }
        return offset > 0;
    }

    private boolean startsWithNextBatch(@Nullable Segment segment) {
        return segment != null && segment.header.batchNumber() == nextBatchNumber;
    }

    private void replayRecords(UnsafeBuffer payload) throws IOException {
        int offset = 0;
        while (offset < payload.capacity()) {
            int length = RecordHeader.getLength(payload, offset);
            recordHandler.onRecord(
                    RecordHeader.getGroup(payload, offset), payload, offset + RecordHeader.SIZE_BYTES, length);
            offset += RecordHeader.SIZE_BYTES + length;
        }
    }

    private @Nullable BatchHeader findNewestHeader(byte[] bytes, int startOffset) throws IOException {
        BatchHeader newest = null;
        for (int offset = startOffset; offset < bytes.length; offset += fileSystem.getBlockBytes()) {
            BatchHeader header = BatchHeader.decode(bytes, offset, bytes.length);
            if (header != null && (newest == null || header.segmentNumber() > newest.segmentNumber())) {
                newest = header;
            }
        }
        return newest;
    }

    private Contents readFile(String path, int maxBytes) throws IOException {
        try (StorageFile file = fileSystem.open(path, OpenMode.READ)) {
            NavigableSet<Integer> unreadableOffsets = new TreeSet<>();
            byte[] bytes =
                    file.readReadableSectors((int) Math.min(maxBytes, file.getSizeBytes()), unreadableOffsets::add);
            if (!unreadableOffsets.isEmpty()) {
                LOGGER.warn(
                        "cannot read {} sectors of {}, the first at offset {}; check the disk",
                        unreadableOffsets.size(),
                        path,
                        unreadableOffsets.first());
            }
            return new Contents(bytes, unreadableOffsets);
        }
    }
}
