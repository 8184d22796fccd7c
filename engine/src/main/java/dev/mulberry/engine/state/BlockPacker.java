package dev.mulberry.engine.state;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Removes the zero bytes from the blocks of a snapshot, after an exclusive or of each cell with the one in the previous
 * row. That leaves a fifth of the bytes for the compressor, which is several times slower; see
 * journal/decisions/paged-state.md.
 *
 * <p>A block is its length and then groups of 8 cells. A group is a byte with one bit for each non-zero cell, and for
 * each of those a byte with one bit for each non-zero byte, followed by those bytes.
 */
final class BlockPacker {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = LOW_BITS << 7;
    private static final int GROUP_CELL_COUNT = Byte.SIZE;
    private static final int MAX_PACKED_BYTES = Table.MAX_BLOCK_LONGS * (Long.BYTES + 2);

    private final byte[] bytes = new byte[MAX_PACKED_BYTES];

    /** Writes the first {@code cellCount} cells, which are rows of {@code width}. */
    void writeBlock(long[] cells, int cellCount, int width, DataOutput output) throws IOException {
        int length = 0;
        for (int groupStart = 0; groupStart < cellCount; groupStart += GROUP_CELL_COUNT) {
            int groupOffset = length++;
            int cellMask = 0;
            for (int cell = groupStart; cell < Math.min(cellCount, groupStart + GROUP_CELL_COUNT); cell++) {
                long value = cells[cell] ^ (cell >= width ? cells[cell - width] : 0);
                // No branch on the value, which is unpredictable. The next cell overwrites what a zero wrote.
                long byteFlags = ((((value & ~HIGH_BITS) + ~HIGH_BITS) | value) & HIGH_BITS) >>> 7;
                int nonZero = (int) (-byteFlags >>> (Long.SIZE - 1));
                bytes[length] = (byte) Long.compress(byteFlags, LOW_BITS);
                WORDS.set(bytes, length + 1, Long.compress(value, byteFlags * 0xFF));
                length += nonZero + Long.bitCount(byteFlags);
                cellMask |= nonZero << (cell - groupStart);
            }
            bytes[groupOffset] = (byte) cellMask;
        }
        output.writeShort(length);
        output.write(bytes, 0, length);
    }

    void readBlock(DataInput input, long[] cells, int cellCount, int width) throws IOException {
        int length = Math.min(input.readUnsignedShort(), MAX_PACKED_BYTES);
        input.readFully(bytes, 0, length);
        int position = 0;
        int cellMask = 0;
        for (int cell = 0; cell < cellCount; cell++) {
            cellMask = cell % GROUP_CELL_COUNT == 0 ? bytes[position++] : cellMask >> 1;
            cells[cell] = cell >= width ? cells[cell - width] : 0;
            if ((cellMask & 1) != 0) {
                long byteFlags = Long.expand(bytes[position], LOW_BITS);
                cells[cell] ^= Long.expand((long) WORDS.get(bytes, position + 1), byteFlags * 0xFF);
                position += 1 + Long.bitCount(byteFlags);
            }
        }
        if (position != length) {
            throw new IOException("engine snapshot has a block of " + length + " bytes whose cells take " + position);
        }
    }
}
