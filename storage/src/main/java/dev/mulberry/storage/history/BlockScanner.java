package dev.mulberry.storage.history;

import static dev.mulberry.storage.history.HistoryEvent.NO_KEY;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Copies the matching events of a segment's blocks to pages. Confined to the tasks of one executor. */
final class BlockScanner {
    /** Bounds the time for which one read delays the tasks behind it. */
    private static final int MAX_DECODED_BLOCKS_PER_READ = 16;

    private record DecodedBlock(BlockHeader header, EventBatch events) {}

    private final EventPacker packer;

    /** A page usually ends inside a block, and the next page starts there. */
    private @Nullable DecodedBlock lastDecodedBlock;

    BlockScanner(EventPacker packer) {
        this.packer = packer;
    }

    void scanBlocks(BlockCursor cursor, long lastIndex, HistoryPage page) throws IOException {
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
                page.scanBlock(readEvents(cursor, header), lastIndex);
                decodedCount++;
            } else {
                page.skipThrough(header.last().index());
            }
            cursor.advance(header);
        }
    }

    private EventBatch readEvents(BlockCursor cursor, BlockHeader header) throws IOException {
        if (lastDecodedBlock == null || !lastDecodedBlock.header.equals(header)) {
            lastDecodedBlock = new DecodedBlock(header, cursor.readEvents(header, packer));
        }
        return lastDecodedBlock.events;
    }
}
