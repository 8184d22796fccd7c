package dev.mulberry.storage.wal;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The word that precedes each record, in memory and on disk: the group in the high byte, the length below it. */
final class RecordHeader {
    static final int SIZE_BYTES = Integer.BYTES;

    private static final int GROUP_SHIFT = 24;
    static final int MAX_LENGTH = (1 << GROUP_SHIFT) - 1;

    private RecordHeader() {}

    static void encode(MutableDirectBuffer buffer, int offset, int group, int length) {
        buffer.putInt(offset, (group << GROUP_SHIFT) | length, ByteOrder.LITTLE_ENDIAN);
    }

    static int getGroup(DirectBuffer buffer, int offset) {
        return buffer.getInt(offset, ByteOrder.LITTLE_ENDIAN) >>> GROUP_SHIFT;
    }

    static int getLength(DirectBuffer buffer, int offset) {
        return buffer.getInt(offset, ByteOrder.LITTLE_ENDIAN) & MAX_LENGTH;
    }
}
