package dev.mulberry.storage.history;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the damaged blocks of a segment, and keeps each of its intact blocks readable. */
final class SegmentVerifier {
    /** The intact prefix of a segment: whole blocks up to {@code position}, then the events of a partial block. */
    record Prefix(long fileBytes, IndexAndHash position, EventBatch partialBlock) {
        long getLastIndex() {
            return position.index() + partialBlock.getEventCount();
        }
    }

    private final SegmentDirectory directory;
    private final EventPacker packer;
    private final HistoryEvent event = new HistoryEvent();

    SegmentVerifier(SegmentDirectory directory, EventPacker packer) {
        this.directory = directory;
        this.packer = packer;
    }

    /** Verifies {@code segment} through {@code lastIndex}, or up to its first damage. */
    Prefix readPrefix(Segment segment, long lastIndex) throws IOException {
        try (BlockCursor cursor = directory.openCursor(segment)) {
            EventBatch partialBlock;
            try {
                partialBlock = advanceCursor(cursor, lastIndex);
            } catch (CorruptDataException e) {
                partialBlock = new EventBatch();
            }
            return new Prefix(cursor.getFileOffset(), cursor.getPosition(), partialBlock);
        }
    }

    /**
     * Returns the gaps of {@code segment}, which should reach {@code end}. The blocks after each gap are copied to a
     * new segment, so that every gap lies between two segments. The damaged bytes stay behind the end of the earlier
     * one.
     */
    List<HistoryGap> isolateDamage(Segment segment, IndexAndHash end) throws IOException {

        if (!directory.hasFile(segment)) {
            directory.deleteSegment(segment);
            return List.of(new HistoryGap(segment.previous(), end));
        }
        List<HistoryGap> gaps = new ArrayList<>();
        for (Segment current = segment; current != null; ) {
            Prefix prefix = readPrefix(current, end.index());
            if (prefix.getLastIndex() >= end.index()) {
                break;
            }
            Segment suffix = copyIntactSuffix(current, prefix, end.index());
            gaps.add(new HistoryGap(prefix.position, suffix == null ? end : suffix.previous()));
            if (prefix.fileBytes == 0) {
                directory.quarantineSegment(current);
            }
            current = suffix;
        }
        return gaps;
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
                EventBatch block = cursor.readEvents(header, packer);
                for (int row = 0; row < lastIndex - header.previous().index(); row++) {
                    partialBlock.add(block.getEvent(row, event));
                }
            }
        }
        return partialBlock;
    }

    /**
     * Returns a new segment that starts at the first intact block after {@code prefix}, or null if none starts by
     * {@code lastIndex}.
     */
    private @Nullable Segment copyIntactSuffix(Segment segment, Prefix prefix, long lastIndex) throws IOException {
        try (StorageFile file = directory.openSegment(segment)) {
            // A block with an unreadable sector fails its checksum.
            byte[] bytes = file.readReadableSectors(Math.toIntExact(file.getSizeBytes()), _ -> {});
            // A damaged header does not say where its block ends, so every offset is tried.
            for (int offset = (int) prefix.fileBytes; offset < bytes.length; offset++) {
                BlockHeader header = BlockHeader.decode(bytes, offset);
                if (header == null
                        || header.previous().index() <= prefix.position.index()
                        || header.previous().index() >= lastIndex) {
                    continue;
                }
                Segment suffix = describeSuffix(new BlockCursor(file, header.previous(), offset), header);
                if (suffix != null) {
                    directory.installSegment(suffix, Arrays.copyOfRange(bytes, offset, bytes.length));
                    return suffix;
                }
            }
            return null;
        }
    }

    /** Returns the segment that would start with the cursor's block, or null if that block is damaged. */
    private @Nullable Segment describeSuffix(BlockCursor cursor, BlockHeader header) throws IOException {
        try {
            cursor.verifyBlock(header);
            return new Segment(
                    header.previous(),
                    cursor.readEvents(header, packer).getEvent(0, event).getTimestamp());
        } catch (CorruptDataException _) {
            return null;
        }
    }
}
