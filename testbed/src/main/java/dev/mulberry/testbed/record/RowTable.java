package dev.mulberry.testbed.record;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Fixed-size rows in native memory, allocated in small chunks so that growth never copies. One thread appends, and
 * another may read the rows that it was told about.
 */
final class RowTable implements AutoCloseable {
    private static final int CHUNK_SHIFT = 16;
    private static final int ROWS_PER_CHUNK = 1 << CHUNK_SHIFT;

    private final Arena arena = Arena.ofShared();
    private final int rowBytes;
    private final byte[] transferBuffer;
    private volatile UnsafeBuffer[] chunks = new UnsafeBuffer[1];
    private int chunkCount;
    private int rowCount;

    RowTable(int rowBytes) {
        this.rowBytes = rowBytes;
        transferBuffer = new byte[rowBytes];
    }

    int getRowCount() {
        return rowCount;
    }

    /** Allocates and zeroes memory now, so that appending up to {@code capacity} rows causes no page faults. */
    void ensureCapacity(long capacity) {
        while ((long) chunkCount * ROWS_PER_CHUNK < capacity) {
            MemorySegment chunk = arena.allocate((long) rowBytes * ROWS_PER_CHUNK, Long.BYTES);
            UnsafeBuffer[] current = chunks;
            if (chunkCount == current.length) {
                chunks = Arrays.copyOf(current, 2 * chunkCount);
            }
            chunks[chunkCount++] = new UnsafeBuffer(chunk.address(), (int) chunk.byteSize());
        }
    }

    /** Appends {@code count} zeroed rows and returns the index of the first. */
    int appendRows(int count) {
        int firstRow = rowCount;
        rowCount = Math.addExact(rowCount, count);
        ensureCapacity(rowCount);
        return firstRow;
    }

    MutableDirectBuffer getChunk(int row) {
        return chunks[row >>> CHUNK_SHIFT];
    }

    /** Returns the offset of {@code row} within its chunk. */
    int getOffset(int row) {
        return (row & (ROWS_PER_CHUNK - 1)) * rowBytes;
    }

    /** Returns the index of the next row, after padding the last chunk if it has no room for {@code count} more. */
    int reserveContiguousRows(int count) {
        int freeCount = ROWS_PER_CHUNK - rowCount % ROWS_PER_CHUNK;
        if (freeCount < count) {
            appendRows(freeCount);
        }
        ensureCapacity((long) rowCount + count);
        return rowCount;
    }

    void writeAllRows(DataOutputStream output) throws IOException {
        output.writeInt(rowCount);
        for (int row = 0; row < rowCount; row += ROWS_PER_CHUNK) {
            byte[] bytes = new byte[Math.min(ROWS_PER_CHUNK, rowCount - row) * rowBytes];
            getChunk(row).getBytes(0, bytes);
            output.write(bytes);
        }
    }

    /** Fills an empty table with the output of {@link #writeAllRows}. */
    void readAllRows(DataInputStream input) throws IOException {
        for (int row = appendRows(input.readInt()); row < rowCount; row += ROWS_PER_CHUNK) {
            getChunk(row).putBytes(0, input.readNBytes(Math.min(ROWS_PER_CHUNK, rowCount - row) * rowBytes));
        }
    }

    void writeRow(int row, DataOutputStream output) throws IOException {
        getChunk(row).getBytes(getOffset(row), transferBuffer);
        output.write(transferBuffer);
    }

    void readRow(int row, DataInputStream input) throws IOException {
        input.readFully(transferBuffer);
        getChunk(row).putBytes(getOffset(row), transferBuffer);
    }

    @Override
    public void close() {
        Arrays.fill(chunks, null);
        arena.close();
    }
}
