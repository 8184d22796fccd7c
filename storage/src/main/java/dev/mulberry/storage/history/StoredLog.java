package dev.mulberry.storage.history;

import static dev.mulberry.storage.history.HistoryEvent.NO_KEY;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The sealed blocks of one origin log on disk. All methods block; after construction only background tasks call them. */
final class StoredLog {
    /** Bounds the time for which one read delays the tasks behind it. */
    private static final int MAX_DECODED_BLOCKS_PER_READ = 16;

    /** Limits the search among archived files whose names lack the last index. Each of 48 nodes may contribute a copy. */
    private static final int MAX_OVERLAPPING_SEGMENT_COUNT = 48;

    private record DecodedBlock(BlockHeader header, EventBatch events) {}

    private final SegmentDirectory directory;
    private final List<Segment> segments;
    private final HistorySettings settings;
    private IndexAndHash lastPosition;
    /** The last segment, open only while it has unsynced blocks. */
    private @Nullable StorageFile unsyncedFile;

    /** A page usually ends inside a block, and the next page starts there. */
    private @Nullable DecodedBlock lastDecodedBlock;

    StoredLog(SegmentDirectory directory, HistorySettings settings, IndexAndHash expected) throws IOException {
        this.directory = directory;
        segments = directory.getSegments();
        this.settings = settings;
        lastPosition = new LogRecovery(directory, settings).recoverLog(expected);
    }

    IndexAndHash getStartPosition() {
        return segments.isEmpty() ? IndexAndHash.START : segments.getFirst().previous();
    }

    IndexAndHash getLastPosition() {
        return lastPosition;
    }

    void appendBlock(EventBatch block) throws IOException {
        if (segments.isEmpty() || getWritableFile().getSizeBytes() >= settings.segmentBytes()) {
            syncBlocks();
            directory.startSegment(new Segment(
                    lastPosition, block.getEvent(0, new HistoryEvent()).getTimestamp()));
        }
        DirectBuffer stored = BlockCodec.encodeBlock(lastPosition, block, settings);
        StorageFile file = getWritableFile();
        file.write(file.getSizeBytes(), stored.byteArray(), 0, stored.capacity());
        lastPosition = block.getLastPosition();
    }

    /** Makes all appended blocks durable, and leaves no file open. */
    void syncBlocks() throws IOException {
        if (unsyncedFile != null) {
            unsyncedFile.sync();
            unsyncedFile.close();
            unsyncedFile = null;
        }
    }

    /** Archives all events, and continues the log after {@code position}. */
    void restartAt(IndexAndHash position) throws IOException {
        syncBlocks();
        while (!segments.isEmpty()) {
            directory.archiveFirstSegment(getLastIndex(0));
        }
        directory.startSegment(new Segment(position, Long.MIN_VALUE));
        unsyncedFile = directory.openLastSegment();
        lastPosition = position;
    }

    /** Archives the oldest segments whose events are all within both limits, and returns the new start position. */
    IndexAndHash archiveSegments(long maxIndex, long maxTimestamp) throws IOException {
        while (segments.size() > 1
                && segments.get(1).previous().index() <= maxIndex
                && segments.get(1).timestampBound() <= maxTimestamp) {
            if (!directory.tryArchiveFirstSegment(getLastIndex(0))) {
                break;
            }
        }
        return getStartPosition();
    }

    /** Advances {@code page} through part of one segment. */
    void fillPage(HistoryPage page) throws IOException {
        if (page.getNextIndex() <= getStartPosition().index()) {
            page.setStatus(HistoryPage.Status.EXPIRED);
            return;
        }
        int segmentIndex = 0;
        while (segmentIndex + 1 < segments.size() && canSkipTo(segments.get(segmentIndex + 1), page)) {
            segmentIndex++;
        }
        Segment segment = segments.get(segmentIndex);
        page.skipThrough(segment.previous().index());
        try (BlockCursor cursor = directory.openCursor(segment)) {
            scanBlocks(cursor, getLastIndex(segmentIndex), page);
        } catch (CorruptDataException e) {
            page.setStatus(HistoryPage.Status.UNAVAILABLE);
            directory.createDamageMarker();
        }
    }

    /** Advances {@code page} through part of an archived segment, or marks it expired if none has its next event. */
    void fillPageFromArchive(HistoryPage page) throws IOException {
        long fromIndex = page.getNextIndex();
        List<ArchivedSegment> candidates = directory.listArchivedSegments().reversed().stream()
                .filter(segment -> segment.mayContain(fromIndex))
                .limit(MAX_OVERLAPPING_SEGMENT_COUNT)
                .toList();
        for (ArchivedSegment segment : candidates) {
            try (BlockCursor cursor = directory.openArchivedCursor(segment)) {
                scanBlocks(cursor, Long.MAX_VALUE, page);
            } catch (IOException _) {
                // The file has ended, is damaged or is being moved. No replica depends on it, so the node carries on.
            }
            if (page.getNextIndex() > fromIndex) {
                return;
            }
        }
        page.setStatus(HistoryPage.Status.EXPIRED);
    }

    private long getLastIndex(int segmentIndex) {
        return (segmentIndex + 1 < segments.size()
                        ? segments.get(segmentIndex + 1).previous()
                        : lastPosition)
                .index();
    }

    private static boolean canSkipTo(Segment segment, HistoryPage page) {
        return segment.previous().index() < page.getNextIndex()
                || segment.timestampBound() < page.getQuery().minTimestamp();
    }

    private void scanBlocks(BlockCursor cursor, long lastIndex, HistoryPage page) throws IOException {
        HistoryQuery query = page.getQuery();
        boolean hasKeys = !query.accounts().isEmpty() || query.instrument() != NO_KEY;
        int decodedCount = 0;
        while (cursor.getPosition().index() < lastIndex
                && !page.isFinished()
                && decodedCount < MAX_DECODED_BLOCKS_PER_READ) {
            BlockHeader header = cursor.readHeader();
            if (header.last().index() >= page.getNextIndex()
                    && header.lastTimestamp() >= query.minTimestamp()
                    && (!hasKeys || cursor.readFilter(header).mayMatch(query))) {
                page.scanBlock(readEvents(cursor, header));
                decodedCount++;
            } else {
                page.skipThrough(header.last().index());
            }
            cursor.advance(header);
        }
    }

    private EventBatch readEvents(BlockCursor cursor, BlockHeader header) throws IOException {
        if (lastDecodedBlock == null || !lastDecodedBlock.header.equals(header)) {
            lastDecodedBlock = new DecodedBlock(header, cursor.readEvents(header, settings.packer()));
        }
        return lastDecodedBlock.events;
    }

    private StorageFile getWritableFile() throws IOException {
        if (unsyncedFile == null) {
            unsyncedFile = directory.openLastSegment();
        }
        return unsyncedFile;
    }
}
