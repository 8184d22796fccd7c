package dev.mulberry.engine.event;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;

/**
 * Reads and writes runs of unsigned LEB128 varints. Each varint of up to 8 bytes is one word access without a loop,
 * because their varying lengths defeat branch prediction. The bounds of a run are checked once.
 */
final class Varints {
    static final int MALFORMED = Integer.MAX_VALUE;
    static final long PAYLOAD_BITS = 0x7F7F7F7F7F7F7F7FL;

    private static final long CONTINUATION_BITS = ~PAYLOAD_BITS;
    private static final int MAX_VARINT_BYTES = 10;
    private static final int PAYLOAD_BITS_PER_WORD = 56;
    private static final boolean IS_LITTLE_ENDIAN = ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN);

    private Varints() {}

    /**
     * Writes {@code source[slot]} for each slot, and returns the offset after the last. It may overwrite the 7 bytes
     * that follow.
     */
    static int writeRun(MutableDirectBuffer buffer, int offset, int[] slots, long[] source) {
        boolean fitsBuffer = offset >= 0 && slots.length * MAX_VARINT_BYTES <= buffer.capacity() - offset;
        byte[] array = buffer.byteArray();
        long address = buffer.addressOffset();
        int position = offset;
        for (int slot : slots) {
            long value = source[slot];
            if (fitsBuffer && (value >>> PAYLOAD_BITS_PER_WORD) == 0) {
                long payload = Long.expand(value, PAYLOAD_BITS);
                int lastByteShift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(payload | 1)) & -Byte.SIZE;
                long continuations = CONTINUATION_BITS & ((1L << lastByteShift) - 1);
                UnsafeApi.putLong(array, address + position, convertByteOrder(payload | continuations));
                position += (lastByteShift >>> 3) + 1;
            } else {
                position = writeVarint(buffer, position, value);
            }
        }
        return position;
    }

    /**
     * Reads one varint into {@code target[base + slot]} for each slot. Their ends are found first, so that no read
     * waits for the previous one. It may read the 7 bytes before {@code start}.
     *
     * @return the offset after the last varint, or {@link #MALFORMED} if that is beyond {@code end}
     */
    static int readRun(DirectBuffer buffer, int start, int end, int[] slots, long[] target, int base) {
        int windowBytes = Math.min(end - start, Math.min(slots.length * Long.BYTES, Long.SIZE));
        long lastBytes = Long.expand((1L << slots.length) - 1, findLastBytes(buffer, start, start + windowBytes));
        if (Long.bitCount(lastBytes) < slots.length || hasLongVarint(lastBytes)) {
            int position = start;
            for (int slot : slots) {
                position = readVarint(buffer, position, end, target, base + slot);
            }
            return position;
        }
        byte[] array = buffer.byteArray();
        long wordAddress = buffer.addressOffset() + start - (Long.BYTES - 1);
        int previousLastByte = -1;
        for (int slot : slots) {
            int lastByte = Long.numberOfTrailingZeros(lastBytes);
            long word = convertByteOrder(UnsafeApi.getLong(array, wordAddress + lastByte));
            // A shift by minus the varint's bits keeps only those.
            target[base + slot] = Long.compress(word >>> ((previousLastByte - lastByte) * Byte.SIZE), PAYLOAD_BITS);
            previousLastByte = lastByte;
            lastBytes &= lastBytes - 1;
        }
        return start + previousLastByte + 1;
    }

    /**
     * Returns a bit for each byte of a range of up to 64 that ends a varint. It checks the bounds of the range and the
     * 7 bytes before it.
     */
    static long findLastBytes(DirectBuffer buffer, int start, int end) {
        buffer.boundsCheck(start - (Long.BYTES - 1), end - start + Long.BYTES - 1);
        byte[] array = buffer.byteArray();
        long address = buffer.addressOffset();
        long lastBytes = 0;
        int position = end;
        while (position > start) {
            position -= Long.BYTES;
            long word = convertByteOrder(UnsafeApi.getLong(array, address + position));
            lastBytes = (lastBytes << Long.BYTES) | Long.compress(~word, CONTINUATION_BITS);
        }
        return lastBytes >>> (start - position);
    }

    /** Returns whether 8 consecutive bytes before the highest bit of {@code lastBytes} end no varint. */
    private static boolean hasLongVarint(long lastBytes) {
        long runs = ~lastBytes & (Long.highestOneBit(lastBytes) - 1);
        runs &= runs >>> 1;
        runs &= runs >>> 2;
        return (runs & (runs >>> 4)) != 0;
    }

    private static long convertByteOrder(long word) {
        return IS_LITTLE_ENDIAN ? word : Long.reverseBytes(word);
    }

    private static int writeVarint(MutableDirectBuffer buffer, int offset, long value) {
        int position = offset;
        long remainingBits = value;
        while ((remainingBits & ~0x7FL) != 0) {
            buffer.putByte(position++, (byte) (remainingBits | 0x80));
            remainingBits >>>= 7;
        }
        buffer.putByte(position, (byte) remainingBits);
        return position + 1;
    }

    private static int readVarint(DirectBuffer buffer, int offset, int end, long[] target, int slot) {
        long value = 0;
        for (int position = offset, shift = 0; position < end && shift < Long.SIZE; position++, shift += 7) {
            byte next = buffer.getByte(position);
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                target[slot] = value;
                return position + 1;
            }
        }
        return MALFORMED;
    }
}
