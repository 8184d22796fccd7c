package dev.mulberry.engine.event;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/**
 * Reads single varints of an encoded event without decoding the others, for prefetching. A varint of over 8 bytes, or
 * one that ends beyond the first 64, reads as an arbitrary value.
 */
public final class EventPeeker {
    private static final int OWN_ID_INDEX = getVarintIndex(EventType.FILL, EventField.REQUEST_ID);

    private EventPeeker() {}

    /** Returns the index of {@code field} among the varints of {@code type}. */
    public static int getVarintIndex(EventType type, EventField field) {
        return 1 + type.getFields().indexOf(field);
    }

    /** Returns the index of the first item's account id among the varints of {@code type}. Its request id follows. */
    public static int getFirstItemIndex(EventType type) {
        return 2 + type.getFields().size();
    }

    /** Returns a bit for each byte that ends a varint of the event at {@code offset}, whose header must be valid. */
    public static long findVarintEnds(DirectBuffer buffer, int offset, int length) {
        int start = offset + EventCodec.HEADER_BYTES;
        return Varints.findLastBytes(buffer, start, Math.min(offset + length, start + Long.SIZE));
    }

    /** Returns the request id at {@code index}: the event's own, or else its target's or posting's. */
    public static long peekRequestId(DirectBuffer buffer, int offset, long varintEnds, int index) {
        int relativeBits = buffer.getByte(offset + EventCodec.HEADER_BYTES);
        return peekId(buffer, offset, varintEnds, index, index == OWN_ID_INDEX ? relativeBits : relativeBits >> 1);
    }

    /** Returns the request id of the item whose account id is at {@code itemIndex}. */
    public static long peekItemRequestId(DirectBuffer buffer, int offset, long varintEnds, int itemIndex) {
        return peekId(buffer, offset, varintEnds, itemIndex + 1, peekVarint(buffer, offset, varintEnds, itemIndex + 2));
    }

    private static long peekId(DirectBuffer buffer, int offset, long varintEnds, int index, long relativeBit) {
        return RelativeIds.decodeId(
                peekVarint(buffer, offset, varintEnds, index),
                RelativeIds.computeBaseId(EventCodec.readTimestamp(buffer, offset)),
                EventCodec.isExtended(buffer, offset) ? relativeBit : 0);
    }

    /** Returns the varint at {@code index}, which is at least 1. It reads no byte outside the event. */
    public static long peekVarint(DirectBuffer buffer, int offset, long varintEnds, int index) {
        long bounds = Long.expand(0b11L << (index - 1), varintEnds);
        int end = Long.SIZE - Long.numberOfLeadingZeros(bounds);
        int byteCount = end - 1 - Long.numberOfTrailingZeros(bounds);
        long word = buffer.getLong(offset + EventCodec.HEADER_BYTES + end - Long.BYTES, ByteOrder.LITTLE_ENDIAN);
        return Long.compress(word >>> ((Long.BYTES - byteCount) * Byte.SIZE), Varints.PAYLOAD_BITS);
    }
}
