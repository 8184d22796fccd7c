package dev.mulberry.engine.event;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes every event type from the table in {@link EventType}.
 *
 * <pre>
 * uint16  format version (high 4 bits) and total length (low 12 bits)
 * uint8   type code
 * int64   hybrid timestamp
 * varint  lead of the timestamp over the wall clock, in units of 65,536 ns
 * varint  each field of the type
 * varint  item count, then four varints per item (only for types with items)
 * </pre>
 *
 * Fixed-size fields are little-endian and varints are unsigned LEB128. Length, type and timestamp are at fixed offsets,
 * so that shipping and merging need not decode an event.
 */
public final class EventCodec {
    public static final int MAX_EVENT_BYTES = 4095;

    private static final int FORMAT_VERSION = 1;
    private static final int LENGTH_BITS = 12;
    private static final int TYPE_OFFSET = 2;
    private static final int TIMESTAMP_OFFSET = 3;
    private static final int HEADER_BYTES = 11;
    private static final int WALL_UNIT_BITS = 16;
    private static final int MALFORMED = Integer.MAX_VALUE;

    private static final long PAYLOAD_BITS = 0x7F7F7F7F7F7F7F7FL;
    private static final long CONTINUATION_BITS = ~PAYLOAD_BITS;

    private EventCodec() {}

    /** Returns the length of the event at {@code offset}, which must be well-formed. */
    public static int readLength(DirectBuffer buffer, int offset) {
        return buffer.getShort(offset, ByteOrder.LITTLE_ENDIAN) & MAX_EVENT_BYTES;
    }

    public static long readTimestamp(DirectBuffer buffer, int offset) {
        return buffer.getLong(offset + TIMESTAMP_OFFSET, ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the type of the event at {@code offset}, or null if its code is unknown. */
    public static @Nullable EventType readType(DirectBuffer buffer, int offset) {
        return EventType.findByCode(buffer.getByte(offset + TYPE_OFFSET));
    }

    /** Returns whether the event at {@code offset} is a fill that leaves its order a remainder, without decoding it. */
    public static boolean isPartialFill(DirectBuffer buffer, int offset) {
        // A fill ends with its remaining quantity and one byte of flags, and only the varint of 0 ends with a 0.
        return readType(buffer, offset) == EventType.FILL
                && buffer.getByte(offset + readLength(buffer, offset) - 2) != 0;
    }

    /** Returns whether an event of this format version starts at {@code offset} and ends by {@code limit}. */
    public static boolean hasValidHeader(DirectBuffer buffer, int offset, int limit) {
        if (limit - offset < HEADER_BYTES) {
            return false;
        }
        int version = Short.toUnsignedInt(buffer.getShort(offset, ByteOrder.LITTLE_ENDIAN)) >>> LENGTH_BITS;
        int length = readLength(buffer, offset);
        return version == FORMAT_VERSION && length > HEADER_BYTES && length <= limit - offset;
    }

    /** Encodes {@code event} at {@code offset} and returns its length. It may overwrite the 7 bytes that follow. */
    public static int encode(Event event, MutableDirectBuffer buffer, int offset) {
        EventType type = event.getType();
        buffer.putByte(offset + TYPE_OFFSET, type.getCode());
        buffer.putLong(offset + TIMESTAMP_OFFSET, event.getTimestamp(), ByteOrder.LITTLE_ENDIAN);
        long wallLead = (event.getTimestamp() - event.getWallNanos()) >>> WALL_UNIT_BITS;
        int position = writeVarint(buffer, offset + HEADER_BYTES, wallLead);
        for (int slot : type.getSlots()) {
            position = writeVarint(buffer, position, event.values[slot]);
        }
        if (type.hasItems()) {
            position = writeVarint(buffer, position, event.itemCount);
            for (int slot = 0; slot < event.itemCount * Event.ITEM_WIDTH; slot++) {
                position = writeVarint(buffer, position, event.items[slot]);
            }
        }
        int length = position - offset;
        buffer.putShort(offset, (short) ((FORMAT_VERSION << LENGTH_BITS) | length), ByteOrder.LITTLE_ENDIAN);
        event.setEncoding(buffer, offset, length);
        return length;
    }

    /**
     * Decodes the event at {@code offset} into {@code event}, reading nothing at or after {@code limit}.
     *
     * @return false if the bytes are malformed, which leaves {@code event} undefined
     */
    public static boolean decode(DirectBuffer buffer, int offset, int limit, Event event) {
        EventType type = hasValidHeader(buffer, offset, limit) ? readType(buffer, offset) : null;
        if (type == null) {
            return false;
        }
        int end = offset + readLength(buffer, offset);
        long timestamp = readTimestamp(buffer, offset);
        // items[0] is free until the items are read, and holds the two varints that are not fields.
        int position = readVarint(buffer, offset + HEADER_BYTES, end, event.items, 0);
        event.reset(type).setTime(timestamp, timestamp - (event.items[0] << WALL_UNIT_BITS));
        for (int slot : type.getSlots()) {
            position = readVarint(buffer, position, end, event.values, slot);
        }
        if (type.hasItems()) {
            position = readVarint(buffer, position, end, event.items, 0);
            if (event.items[0] < 0 || event.items[0] > Event.MAX_ITEM_COUNT) {
                return false;
            }
            event.itemCount = (int) event.items[0];
            for (int slot = 0; slot < event.itemCount * Event.ITEM_WIDTH; slot++) {
                position = readVarint(buffer, position, end, event.items, slot);
            }
        }
        event.setEncoding(buffer, offset, end - offset);
        return position == end;
    }

    private static int writeVarint(MutableDirectBuffer buffer, int offset, long value) {
        // One word without a loop, because the varying lengths of fields defeat branch prediction.
        int lastByte = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / 7;
        if (lastByte < Long.BYTES && offset + Long.BYTES <= buffer.capacity()) {
            long continuations = CONTINUATION_BITS & ((1L << (lastByte * Byte.SIZE)) - 1);
            buffer.putLong(offset, Long.expand(value, PAYLOAD_BITS) | continuations, ByteOrder.LITTLE_ENDIAN);
            return offset + lastByte + 1;
        }
        int position = offset;
        long remainingBits = value;
        while ((remainingBits & ~0x7FL) != 0) {
            buffer.putByte(position++, (byte) (remainingBits | 0x80));
            remainingBits >>>= 7;
        }
        buffer.putByte(position, (byte) remainingBits);
        return position + 1;
    }

    /** Returns the offset after the varint, or {@link #MALFORMED}, which every later call returns too. */
    private static int readVarint(DirectBuffer buffer, int offset, int end, long[] target, int slot) {
        if (offset < end) {
            // Near the event's end the word starts earlier, in the header at most, and is shifted.
            int wordOffset = Math.min(offset, end - Long.BYTES);
            long word = buffer.getLong(wordOffset, ByteOrder.LITTLE_ENDIAN);
            int skippedBits = (offset - wordOffset) * Byte.SIZE;
            long terminators = (~word & CONTINUATION_BITS) >>> skippedBits;
            if (terminators != 0) {
                target[slot] = Long.compress((word >>> skippedBits) & (terminators ^ (terminators - 1)), PAYLOAD_BITS);
                return offset + (Long.numberOfTrailingZeros(terminators) >> 3) + 1;
            }
        }
        return readLongVarint(buffer, offset, end, target, slot);
    }

    private static int readLongVarint(DirectBuffer buffer, int offset, int end, long[] target, int slot) {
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
