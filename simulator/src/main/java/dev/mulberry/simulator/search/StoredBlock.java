package dev.mulberry.simulator.search;

import dev.mulberry.storage.file.MemoryFileSystem;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The location of a history block on a disk, and its events: those after {@code previousIndex} through
 * {@code lastIndex}.
 */
record StoredBlock(String path, int startOffset, int endOffset, long previousIndex, long lastIndex) {
    // The layout of docs/internals/formats.md.
    private static final int MAGIC = 0x324C424D;
    private static final int PREVIOUS_INDEX_OFFSET = 8;
    private static final int LAST_INDEX_OFFSET = 24;
    private static final int HEADER_BYTES = 68;

    /** Lists the blocks of the segments in {@code directory}. */
    static List<StoredBlock> listBlocks(MemoryFileSystem disk, String directory) {
        List<StoredBlock> blocks = new ArrayList<>();
        for (String fileName : disk.listFiles(directory)) {
            String path = directory + "/" + fileName;
            ByteBuffer bytes = ByteBuffer.wrap(disk.getContents(path)).order(ByteOrder.LITTLE_ENDIAN);
            int endOffset = bytes.capacity();
            for (int offset = endOffset - HEADER_BYTES; offset >= 0; offset--) {
                if (bytes.getInt(offset) == MAGIC) {
                    blocks.add(new StoredBlock(
                            path,
                            offset,
                            endOffset,
                            bytes.getLong(offset + PREVIOUS_INDEX_OFFSET),
                            bytes.getLong(offset + LAST_INDEX_OFFSET)));
                    endOffset = offset;
                }
            }
        }
        return blocks;
    }

    boolean sharesEventsWith(StoredBlock other) {
        return previousIndex < other.lastIndex && other.previousIndex < lastIndex;
    }
}
