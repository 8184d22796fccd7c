package dev.mulberry.engine.event;

import java.nio.ByteOrder;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes every event type from the table in {@link EventType}.
 *
 * <pre>
 * uint16  format version (high 4 bits) and total length (low 12 bits)
 * uint8   type code, plus 128 if the event has a sender tag
 * int64   hybrid timestamp
 * varint  lead of the timestamp over the wall clock, in units of 65,536 ns
 * varint  each field of the type
 * varint  sender tag, if any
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
    static final int TYPE_OFFSET = 2;
    private static final int TIMESTAMP_OFFSET = 3;
    static final int HEADER_BYTES = 11;
    private static final int WALL_UNIT_BITS = 16;
    private static final int TAGGED_CODE_BIT = 0x80;
    private static final int MALFORMED = Integer.MAX_VALUE;

    static final long PAYLOAD_BITS = 0x7F7F7F7F7F7F7F7FL;
    private static final long CONTINUATION_BITS = ~PAYLOAD_BITS;

    private static final int[] ITEM_SLOTS = IntStream.range(0, Event.ITEM_WIDTH).toArray();

    /** For each type code, the slots in {@link Event#values} of the varints that precede its items. */
    private static final int[][] SLOTS_BY_CODE = new int[1 << Byte.SIZE][];

    static {
        for (EventType type : EventType.values()) {
            IntStream.Builder slots = IntStream.builder().add(Event.WALL_LEAD_SLOT);
            type.getFields().forEach(field -> slots.add(field.getSlot()));
            if (type.hasItems()) {
                slots.add(Event.ITEM_COUNT_SLOT);
            }
            SLOTS_BY_CODE[type.getCode()] = slots.build().toArray();
            SLOTS_BY_CODE[type.getCode() | TAGGED_CODE_BIT] = IntStream.concat(
                            IntStream.of(SLOTS_BY_CODE[type.getCode()]), IntStream.of(Event.SENDER_TAG_SLOT))
                    .toArray();
        }
    }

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
        return EventType.findByCode((byte) (readCode(buffer, offset) & ~TAGGED_CODE_BIT));
    }

    /** Returns whether the event at {@code offset} is a fill that leaves its order a remainder, without decoding it. */
    public static boolean isPartialFill(DirectBuffer buffer, int offset) {
        if (readType(buffer, offset) != EventType.FILL) {
            return false;
        }
        int lastByteOffset = offset + readLength(buffer, offset) - 1;
        if ((readCode(buffer, offset) & TAGGED_CODE_BIT) != 0) {
            do {
                lastByteOffset--;
            } while (lastByteOffset > offset + HEADER_BYTES && buffer.getByte(lastByteOffset) < 0);
        }
        // The fields end with the remaining quantity and one byte of flags, and only the varint of 0 ends with a 0.
        return buffer.getByte(lastByteOffset - 1) != 0;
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
        int code = event.getType().getCode() | (event.getSenderTag() == 0 ? 0 : TAGGED_CODE_BIT);
        event.values[Event.WALL_LEAD_SLOT] = (event.getTimestamp() - event.getWallNanos()) >>> WALL_UNIT_BITS;
        int position = offset + HEADER_BYTES;
        for (int slot : SLOTS_BY_CODE[code]) {
            position = writeVarint(buffer, position, event.values[slot]);
        }
        for (int slot = 0; slot < event.getItemCount() * Event.ITEM_WIDTH; slot++) {
            position = writeVarint(buffer, position, event.items[slot]);
        }
        int length = position - offset;
        writeHeader(buffer, offset, length, (byte) code, event.getTimestamp());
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
        long[] values = event.reset(type).values;
        int position =
                readVarints(buffer, offset + HEADER_BYTES, end, SLOTS_BY_CODE[readCode(buffer, offset)], values, 0);
        event.setTime(timestamp, timestamp - (values[Event.WALL_LEAD_SLOT] << WALL_UNIT_BITS));
        if (Long.compareUnsigned(values[Event.ITEM_COUNT_SLOT], Event.MAX_ITEM_COUNT) > 0) {
            return false;
        }
        for (int item = 0; item < event.getItemCount() && position != MALFORMED; item++) {
            position = readVarints(buffer, position, end, ITEM_SLOTS, event.items, item * Event.ITEM_WIDTH);
        }
        event.setEncoding(buffer, offset, end - offset);
        return position == end;
    }

    static void writeHeader(MutableDirectBuffer buffer, int offset, int length, byte typeCode, long timestamp) {
        buffer.putShort(offset, (short) ((FORMAT_VERSION << LENGTH_BITS) | length), ByteOrder.LITTLE_ENDIAN);
        buffer.putByte(offset + TYPE_OFFSET, typeCode);
        buffer.putLong(offset + TIMESTAMP_OFFSET, timestamp, ByteOrder.LITTLE_ENDIAN);
    }

    private static int readCode(DirectBuffer buffer, int offset) {
        return Byte.toUnsignedInt(buffer.getByte(offset + TYPE_OFFSET));
    }

    private static int writeVarint(MutableDirectBuffer buffer, int offset, long value) {
        // One word without a loop, because the varying lengths of fields defeat branch prediction.
        int lastByte = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / 7;
        if (lastByte < Long.BYTES && offset + Long.BYTES <= buffer.capacity()) {
            long continuations = CONTINUATION_BITS & ((1L << (lastByte * Byte.SIZE)) - 1);
            buffer.putLong(offset, Long.expand(value, PAYLOAD_BITS) | continuations, ByteOrder.LITTLE_ENDIAN);
            return offset + lastByte + 1;
        }
        return writeVarintBytes(buffer, offset, value);
    }

    private static int writeVarintBytes(MutableDirectBuffer buffer, int offset, long value) {
        int position = offset;
        long remainingBits = value;
        while ((remainingBits & ~0x7FL) != 0) {
            buffer.putByte(position++, (byte) (remainingBits | 0x80));
            remainingBits >>>= 7;
        }
        buffer.putByte(position, (byte) remainingBits);
        return position + 1;
    }

    /**
     * Reads one varint into {@code target[base + slot]} for each slot. Their ends are found first, so that no read waits
     * for the previous one.
     *
     * @return the offset after the last varint, or {@link #MALFORMED}
     */
    private static int readVarints(DirectBuffer buffer, int start, int end, int[] slots, long[] target, int base) {
        long lastBytes = findLastBytes(buffer, start, Math.min(end, start + Long.SIZE));
        int position = start;
        for (int slot : slots) {
            int next = start + Long.numberOfTrailingZeros(lastBytes) + 1;
            int unusedBits = Long.SIZE - (next - position) * Byte.SIZE;
            if (lastBytes != 0 && unusedBits >= 0) {
                long word = buffer.getLong(next - Long.BYTES, ByteOrder.LITTLE_ENDIAN);
                target[base + slot] = Long.compress(word >>> unusedBits, PAYLOAD_BITS);
                position = next;
            } else {
                position = readVarintBytes(buffer, position, end, target, base + slot);
                if (position == MALFORMED) {
                    break;
                }
            }
            lastBytes &= lastBytes - 1;
        }
        return position;
    }

    /** Returns a bit for each byte of the range that ends a varint. The lowest word read may start in the header. */
    static long findLastBytes(DirectBuffer buffer, int start, int end) {
        long lastBytes = 0;
        int position = end;
        while (position > start) {
            position -= Long.BYTES;
            long word = buffer.getLong(position, ByteOrder.LITTLE_ENDIAN);
            lastBytes = (lastBytes << Long.BYTES) | Long.compress(~word, CONTINUATION_BITS);
        }
        return lastBytes >>> (start - position);
    }

    private static int readVarintBytes(DirectBuffer buffer, int offset, int end, long[] target, int slot) {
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
