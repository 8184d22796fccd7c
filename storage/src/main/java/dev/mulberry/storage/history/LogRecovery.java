package dev.mulberry.storage.history;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Cuts an origin log's files back to a snapshot's position, or to the last intact block before it.
 *
 * <p>Events after the position may be torn, and replaying the command log produces them again. A crash at any step of
 * recovery leaves every intact event up to the position on disk.
 */
final class LogRecovery {
    /** The intact prefix of a segment: whole blocks up to {@code position}, then the events of a partial block. */
    private record Prefix(int segmentIndex, long fileBytes, IndexAndHash position, EventBatch partialBlock) {
        long getLastIndex() {
            return position.index() + partialBlock.getEventCount();
        }
    }

    private final SegmentDirectory directory;
    private final HistorySettings settings;
    private final List<Segment> segments;
    private final HistoryEvent event = new HistoryEvent();

    LogRecovery(SegmentDirectory directory, HistorySettings settings) {
        this.settings = settings;
        this.directory = directory;
        segments = directory.getSegments();
    }

    /** Returns the position at which the log now ends: {@code expected}, or an earlier one. */
    IndexAndHash recoverLog(IndexAndHash expected) throws IOException {
        while (!segments.isEmpty() && segments.getLast().previous().index() > expected.index()) {
            directory.deleteLastSegment();
        }
        IndexAndHash end = IndexAndHash.START;
        if (!segments.isEmpty()) {
            long budgetBytes = directory.hasDamageMarker() ? Long.MAX_VALUE : settings.verifiedBytes();
            Prefix prefix = findIntactPrefix(expected.index(), budgetBytes);
            if (prefix.getLastIndex() < expected.index()) {
                quarantineSuffix(prefix);
            }
            end = truncateLog(prefix);
        }
        if (end.index() == expected.index() && !end.equals(expected)) {
            // The files belong to another log, so no prefix of them can be trusted.
            while (!segments.isEmpty()) {
                directory.quarantineLastSegment();
            }
            end = IndexAndHash.START;
        }
        directory.deleteDamageMarker();
        return end;
    }

    /** Verifies segments from the newest backwards, and returns the prefix that ends at the earliest damage found. */
    private Prefix findIntactPrefix(long lastIndex, long budgetBytes) throws IOException {
        Prefix shortest = verifySegment(segments.size() - 1, lastIndex);
        long verifiedBytes = shortest.fileBytes;
        for (int i = segments.size() - 2; i >= 0 && verifiedBytes < budgetBytes; i--) {
            long segmentLastIndex = segments.get(i + 1).previous().index();
            Prefix prefix = verifySegment(i, segmentLastIndex);
            verifiedBytes += prefix.fileBytes;
            if (prefix.getLastIndex() < segmentLastIndex) {
                shortest = prefix;
            }
        }
        return shortest;
    }

    private Prefix verifySegment(int segmentIndex, long lastIndex) throws IOException {
        try (BlockCursor cursor = directory.openCursor(segments.get(segmentIndex))) {
            EventBatch partialBlock;
            try {
                partialBlock = advanceCursor(cursor, lastIndex);
            } catch (CorruptDataException e) {
                partialBlock = new EventBatch();
            }
            return new Prefix(segmentIndex, cursor.getFileOffset(), cursor.getPosition(), partialBlock);
        }
    }

    /** Advances over the blocks up to {@code lastIndex}, and returns the start of a block that extends beyond it. */
    private EventBatch advanceCursor(BlockCursor cursor, long lastIndex) throws IOException {
        EventBatch partialBlock = new EventBatch();
        while (cursor.getPosition().index() + partialBlock.getEventCount() < lastIndex) {
            BlockHeader header = cursor.readHeader();
            cursor.verifyBlock(header);
            if (header.last().index() <= lastIndex) {
                cursor.advance(header);
            } else {
                EventBatch block = cursor.readEvents(header, settings.packer());
                for (int row = 0; row < lastIndex - header.previous().index(); row++) {
                    partialBlock.add(block.getEvent(row, event));
                }
            }
        }
        return partialBlock;
    }

    private void quarantineSuffix(Prefix prefix) throws IOException {
        while (segments.size() > prefix.segmentIndex + 1) {
            directory.quarantineLastSegment();
        }
        directory.copyLastSegmentToQuarantine();
    }

    private IndexAndHash truncateLog(Prefix prefix) throws IOException {
        EventBatch partialBlock = prefix.partialBlock;
        try (StorageFile file = directory.openLastSegment()) {
            if (partialBlock.getEventCount() == 0) {
                file.truncate(prefix.fileBytes);
            }
            file.sync();
        }
        if (partialBlock.getEventCount() == 0) {
            return prefix.position;
        }
        // Rewriting the block in place could tear it. A new segment that starts with it hides the old copy instead.
        Segment segment = prefix.fileBytes == 0
                ? segments.getLast()
                : new Segment(prefix.position, partialBlock.getEvent(0, event).getTimestamp());
        DirectBuffer stored = BlockCodec.encodeBlock(prefix.position, partialBlock, settings);
        directory.installSegment(segment, Arrays.copyOf(stored.byteArray(), stored.capacity()));
        return partialBlock.getLastPosition();
    }
}
