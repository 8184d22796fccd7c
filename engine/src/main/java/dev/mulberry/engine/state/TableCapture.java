package dev.mulberry.engine.state;

import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The content of a {@link Table} at one moment, which another thread reads block by block while the engine writes on.
 *
 * <p>The engine saves a copy of a block before its first write to it. The reader copies the live block and then marks
 * it as read, in one atomic step with looking for a saved copy. If there is none, no write preceded that step, so the
 * reader's copy is right. Neither thread waits, and the engine copies no block that has been read.
 */
final class TableCapture {
    private static final long[] READ = {};
    private static final long[] ZERO_BLOCK = new long[Table.MAX_BLOCK_LONGS];

    private final PageArena arena;
    private final long[] pages;
    private final int blocksPerPage;
    private final int rowBytes;
    private final int blockShift;
    private final int width;
    private final int blockLongs;
    private final AtomicReferenceArray<long @Nullable []> savedBlocks;
    private volatile boolean closed;

    TableCapture(PageArena arena, long[] pages, int blocksPerPage, int width, int rowBytes) {
        this.arena = arena;
        this.pages = pages;
        this.blocksPerPage = blocksPerPage;
        this.width = width;
        this.rowBytes = rowBytes;
        blockShift = Integer.numberOfTrailingZeros(Table.computeRowsPerBlock(width));
        blockLongs = width << blockShift;
        savedBlocks = new AtomicReferenceArray<>(pages.length * blocksPerPage);
    }

    int getWidth() {
        return width;
    }

    int getBlockCount() {
        return savedBlocks.length();
    }

    int getBlockLongs() {
        return blockLongs;
    }

    /** Called on the engine's thread before each write to {@code row}. */
    void saveBlockOfRow(int row) {
        int block = row >>> blockShift;
        if (block < getBlockCount() && savedBlocks.get(block) == null && isAllocated(block)) {
            long[] copy = new long[blockLongs];
            copyLiveBlock(block, copy);
            savedBlocks.compareAndSet(block, null, copy);
        }
    }

    /**
     * Reads a block, once, into {@code target}. Returns false, leaving {@code target} undefined, if it is all zeros.
     */
    boolean readBlock(int block, long[] target) {
        if (!isAllocated(block)) {
            return false;
        }
        copyLiveBlock(block, target);
        long[] saved = savedBlocks.getAndSet(block, READ);
        if (saved != null) {
            System.arraycopy(saved, 0, target, 0, blockLongs);
        }
        return !Arrays.equals(target, 0, blockLongs, ZERO_BLOCK, 0, blockLongs);
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
    }

    private boolean isAllocated(int block) {
        return pages[block / blocksPerPage] != Table.ZERO_PAGE;
    }

    private void copyLiveBlock(int block, long[] target) {
        long address = pages[block / blocksPerPage] + ((long) (block % blocksPerPage) << blockShift) * rowBytes;
        int contiguousLongs = rowBytes == width * Long.BYTES ? blockLongs : width;
        try {
            for (int index = 0; index < blockLongs; index += contiguousLongs, address += rowBytes) {
                Cells.copyToArray(address, 0, target, index, contiguousLongs);
            }
        } finally {
            Reference.reachabilityFence(arena);
        }
    }
}
