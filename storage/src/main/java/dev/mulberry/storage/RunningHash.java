package dev.mulberry.storage;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/**
 * The 64-bit hash that chains the events of a log: equal hashes at an index imply equal logs up to that index.
 *
 * <p>It detects divergence and corruption, not forgery. The function is part of the disk and wire formats. Each step is
 * a bijection of the state, so two logs that differ in one word keep different hashes however they are extended.
 */
public final class RunningHash {
    /** The hash of an empty log. */
    public static final long INITIAL = 0;

    /** 2^64 divided by the golden ratio. It is odd, so multiplication by it is invertible. */
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private RunningHash() {}

    /** Returns the hash of the log whose hash was {@code previous} after appending one event. */
    public static long extend(long previous, DirectBuffer buffer, int offset, int length) {
        long hash = mixWord(previous, length + 1L);
        int end = offset + length;
        int position = offset;
        for (; position + Long.BYTES <= end; position += Long.BYTES) {
            hash = mixWord(hash, buffer.getLong(position, ByteOrder.LITTLE_ENDIAN));
        }
        return mixWord(hash, readLastBytes(buffer, offset, length));
    }

    /** Returns the bytes that follow the last whole word, as a big-endian number. */
    private static long readLastBytes(DirectBuffer buffer, int offset, int length) {
        if (length >= Long.BYTES) {
            // One load instead of a loop, whose varying length defeats branch prediction.
            long mask = (1L << (length % Long.BYTES * Byte.SIZE)) - 1;
            return buffer.getLong(offset + length - Long.BYTES, ByteOrder.BIG_ENDIAN) & mask;
        }
        long bytes = 0;
        for (int index = 0; index < length; index++) {
            bytes = (bytes << Byte.SIZE) | Byte.toUnsignedLong(buffer.getByte(offset + index));
        }
        return bytes;
    }

    private static long mixWord(long hash, long word) {
        long mixed = (hash ^ word) * MULTIPLIER;
        mixed = (mixed ^ (mixed >>> 32)) * MULTIPLIER;
        return mixed ^ (mixed >>> 29);
    }
}
