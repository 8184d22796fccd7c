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
 * uint8   type code, plus 128 in the extended layout
 * int64   hybrid timestamp
 * varint  lead of the timestamp over the wall clock, in units of 65,536 ns
 * varint  each field of the type
 * varint  item count, then four varints per item (only for types with items)
 * uint32  sender tag, if any (only in the extended layout)
 * bytes   the {@link Trailer}, if any (likewise)
 * </pre>
 *
 * Rules version 6 logs the extended layout, in which request ids may be {@link RelativeIds}. The lead is shifted left
 * by three flags: a relative request id (1), a relative target or posting id (2) and a sender tag (4). An item's site
 * is shifted left by one flag, which marks a relative id.
 *
 * <p>Fixed-size fields are little-endian and varints are unsigned LEB128. Length, type and timestamp are at fixed
 * offsets, so that shipping and merging need not decode an event.
 */
public final class EventCodec {
    public static final int MAX_EVENT_BYTES = 4095;
    public static final int EXTENDED_LAYOUT_RULES_VERSION = 6;

    private static final int FORMAT_VERSION = 1;
    private static final int LENGTH_BITS = 12;
    static final int TYPE_OFFSET = 2;
    private static final int TIMESTAMP_OFFSET = 3;
    static final int HEADER_BYTES = 11;
    private static final int WALL_UNIT_BITS = 16;
    private static final int EXTENDED_CODE_BIT = 0x80;
    private static final int FLAG_COUNT = 3;
    private static final int TAG_FLAG = 4;
    private static final int FIRST_ID_SLOT = EventField.REQUEST_ID.getSlot();
    private static final int TARGET_ID_SLOT = EventField.TARGET_REQUEST_ID.getSlot();
    private static final int POSTING_ID_SLOT = EventField.POSTING_REQUEST_ID.getSlot();
    private static final int FILL_REMAINDER_INDEX =
            EventPeeker.getVarintIndex(EventType.FILL, EventField.REMAINING_QUANTITY);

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
            SLOTS_BY_CODE[type.getCode() | EXTENDED_CODE_BIT] = SLOTS_BY_CODE[type.getCode()];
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
        return EventType.findByCode((byte) (readCode(buffer, offset) & ~EXTENDED_CODE_BIT));
    }

    /** Returns whether the event at {@code offset} is a fill that leaves its order a remainder, without decoding it. */
    public static boolean isPartialFill(DirectBuffer buffer, int offset) {
        if (readType(buffer, offset) != EventType.FILL) {
            return false;
        }
        int end = offset + readLength(buffer, offset);
        int skippedCount = FILL_REMAINDER_INDEX;
        for (int start = offset + HEADER_BYTES; start < end; start += Long.SIZE) {
            long lastBytes = Varints.findLastBytes(buffer, start, Math.min(end, start + Long.SIZE));
            if (skippedCount < Long.bitCount(lastBytes)) {
                // Only the varint of 0 ends with a 0.
                return buffer.getByte(start + Long.numberOfTrailingZeros(Long.expand(1L << skippedCount, lastBytes)))
                        != 0;
            }
            skippedCount -= Long.bitCount(lastBytes);
        }
        return false;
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

    /**
     * Encodes {@code event} at {@code offset} as rules versions 1 to 5 do, unless it has a sender tag or a trailer, and
     * returns its length. It may overwrite the 7 bytes that follow.
     */
    public static int encode(Event event, MutableDirectBuffer buffer, int offset) {
        return encode(event, event.getSenderTag() != 0 || event.getTrailerLength() != 0, buffer, offset);
    }

    /** Like {@link #encode(Event, MutableDirectBuffer, int)}, but in the extended layout if {@code extended}. */
    public static int encode(Event event, boolean extended, MutableDirectBuffer buffer, int offset) {
        long[] values = event.values;
        int code = event.getType().getCode() | (extended ? EXTENDED_CODE_BIT : 0);
        int secondIdSlot = getSecondIdSlot(event.getType());
        long baseId = RelativeIds.computeBaseId(event.getTimestamp());
        long firstId = values[FIRST_ID_SLOT];
        long secondId = values[secondIdSlot];
        long wallLead = (event.getTimestamp() - event.getWallNanos()) >>> WALL_UNIT_BITS;
        values[Event.WALL_LEAD_SLOT] = wallLead;
        int tagFlag = extended && event.getSenderTag() != 0 ? TAG_FLAG : 0;
        if (extended) {
            int firstBit = RelativeIds.computeRelativeBit(firstId, baseId);
            int secondBit = RelativeIds.computeRelativeBit(secondId, baseId);
            values[Event.WALL_LEAD_SLOT] = (wallLead << FLAG_COUNT) | tagFlag | (secondBit << 1) | firstBit;
            values[FIRST_ID_SLOT] = RelativeIds.encodeId(firstId, baseId, firstBit);
            values[secondIdSlot] = RelativeIds.encodeId(secondId, baseId, secondBit);
        }
        int position = Varints.writeRun(buffer, offset + HEADER_BYTES, SLOTS_BY_CODE[code], values);
        values[Event.WALL_LEAD_SLOT] = wallLead;
        values[FIRST_ID_SLOT] = firstId;
        values[secondIdSlot] = secondId;
        if (event.getItemCount() > 0) {
            position = writeItems(event, extended, baseId, buffer, position);
        }
        if (tagFlag != 0) {
            buffer.putInt(position, event.getSenderTag(), ByteOrder.LITTLE_ENDIAN);
            position += Integer.BYTES;
        }
        int length = (extended ? event.writeTrailer(buffer, position) : position) - offset;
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
                Varints.readRun(buffer, offset + HEADER_BYTES, end, SLOTS_BY_CODE[readCode(buffer, offset)], values, 0);
        boolean extended = isExtended(buffer, offset);
        long baseId = RelativeIds.computeBaseId(timestamp);
        long flags = extended ? values[Event.WALL_LEAD_SLOT] : 0;
        if (extended) {
            int secondIdSlot = getSecondIdSlot(type);
            values[Event.WALL_LEAD_SLOT] = flags >>> FLAG_COUNT;
            values[FIRST_ID_SLOT] = RelativeIds.decodeId(values[FIRST_ID_SLOT], baseId, flags);
            values[secondIdSlot] = RelativeIds.decodeId(values[secondIdSlot], baseId, flags >>> 1);
        }
        event.setTime(timestamp, timestamp - (values[Event.WALL_LEAD_SLOT] << WALL_UNIT_BITS));
        if (values[Event.ITEM_COUNT_SLOT] != 0) {
            position = readItems(buffer, position, end, extended, baseId, event);
        }
        if ((flags & TAG_FLAG) != 0) {
            if (end - position < Integer.BYTES) {
                return false;
            }
            event.setSenderTag(buffer.getInt(position, ByteOrder.LITTLE_ENDIAN));
            position += Integer.BYTES;
        }
        event.setEncoding(buffer, offset, end - offset);
        if (extended && position < end) {
            event.setTrailer(buffer, position, end - position);
            return true;
        }
        return position == end;
    }

    static boolean isExtended(DirectBuffer buffer, int offset) {
        return (readCode(buffer, offset) & EXTENDED_CODE_BIT) != 0;
    }

    /** No type has both fields. */
    private static int getSecondIdSlot(EventType type) {
        return type.hasField(EventField.POSTING_REQUEST_ID) ? POSTING_ID_SLOT : TARGET_ID_SLOT;
    }

    private static int writeItems(Event event, boolean extended, long baseId, MutableDirectBuffer buffer, int offset) {
        int position = offset;
        for (int item = 0; item < event.getItemCount(); item++) {
            long requestId = event.getItemRequestId(item);
            long postingSite = event.getItemPostingSite(item);
            int relativeBit = extended ? RelativeIds.computeRelativeBit(requestId, baseId) : 0;
            long[] codes = event.itemCodes;
            codes[0] = event.getItemAccountId(item);
            codes[1] = RelativeIds.encodeId(requestId, baseId, relativeBit);
            codes[2] = extended ? (postingSite << 1) | relativeBit : postingSite;
            codes[3] = event.getItemQuantity(item);
            position = Varints.writeRun(buffer, position, ITEM_SLOTS, codes);
        }
        return position;
    }

    private static int readItems(DirectBuffer buffer, int offset, int end, boolean extended, long baseId, Event event) {
        if (Long.compareUnsigned(event.values[Event.ITEM_COUNT_SLOT], Event.MAX_ITEM_COUNT) > 0) {
            return Varints.MALFORMED;
        }
        long[] items = event.items;
        int position = offset;
        for (int item = 0; item < event.getItemCount() && position != Varints.MALFORMED; item++) {
            int base = item * Event.ITEM_WIDTH;
            position = Varints.readRun(buffer, position, end, ITEM_SLOTS, items, base);
            if (extended) {
                items[base + 1] = RelativeIds.decodeId(items[base + 1], baseId, items[base + 2]);
                items[base + 2] >>= 1;
            }
        }
        return position;
    }

    static void writeHeader(MutableDirectBuffer buffer, int offset, int length, byte typeCode, long timestamp) {
        buffer.putShort(offset, (short) ((FORMAT_VERSION << LENGTH_BITS) | length), ByteOrder.LITTLE_ENDIAN);
        buffer.putByte(offset + TYPE_OFFSET, typeCode);
        buffer.putLong(offset + TIMESTAMP_OFFSET, timestamp, ByteOrder.LITTLE_ENDIAN);
    }

    private static int readCode(DirectBuffer buffer, int offset) {
        return Byte.toUnsignedInt(buffer.getByte(offset + TYPE_OFFSET));
    }
}
