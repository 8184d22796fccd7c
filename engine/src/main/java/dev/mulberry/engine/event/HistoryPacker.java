package dev.mulberry.engine.event;

import static dev.mulberry.engine.event.EventCodec.HEADER_BYTES;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.history.EventBatch;
import dev.mulberry.storage.history.EventPacker;
import dev.mulberry.storage.history.HistoryEvent;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The body of history block format 2. It shortens each event's header from 11 bytes to about 4, and derives the keys
 * when it reads. That is nearly as small as compressing the events, at a fifth of the cost; see
 * journal/decisions/history-files.md.
 *
 * <pre>
 * uint8   type code
 * varint  length of the fields
 * varint  physical part of the timestamp, less the previous event's
 * varint  logical counter of the timestamp
 * bytes   the fields, as {@link EventCodec} encodes them
 * </pre>
 */
public final class HistoryPacker implements EventPacker {
    private static final int COUNTER_BITS = 16;

    @Override
    public int packEvents(EventBatch block, byte[] body) {
        HistoryEvent event = new HistoryEvent();
        int position = 0;
        long previousPhysical = 0;
        for (int row = 0; row < block.getEventCount(); row++) {
            long timestamp = block.getEvent(row, event).getTimestamp();
            long physical = timestamp >>> COUNTER_BITS;
            int fieldBytes = event.getLength() - HEADER_BYTES;
            body[position] = event.getBuffer().getByte(event.getOffset() + EventCodec.TYPE_OFFSET);
            position = writeVarint(body, position + 1, fieldBytes);
            position = writeVarint(body, position, physical - previousPhysical);
            position = writeVarint(body, position, timestamp - (physical << COUNTER_BITS));
            event.getBuffer().getBytes(event.getOffset() + HEADER_BYTES, body, position, fieldBytes);
            position += fieldBytes;
            previousPhysical = physical;
        }
        return position;
    }

    @Override
    public void unpackEvents(byte[] body, int eventCount, Consumer<HistoryEvent> consumer) throws CorruptDataException {
        ByteBuffer input = ByteBuffer.wrap(body);
        UnsafeBuffer encoding = new UnsafeBuffer(new byte[EventCodec.MAX_EVENT_BYTES]);
        HistoryEvent historyEvent = new HistoryEvent();
        Event event = new Event();
        long physical = 0;
        for (int row = 0; row < eventCount; row++) {
            byte typeCode = input.get();
            int length = HEADER_BYTES + (int) readVarint(input);
            physical += readVarint(input);
            EventCodec.writeHeader(encoding, 0, length, typeCode, (physical << COUNTER_BITS) + readVarint(input));
            input.get(encoding.byteArray(), HEADER_BYTES, length - HEADER_BYTES);
            if (!EventCodec.decode(encoding, 0, length, event)) {
                throw new CorruptDataException("event " + row + " of a history block is malformed");
            }
            consumer.accept(describeEvent(event, historyEvent));
        }
    }

    /** Points {@code target} at an encoded event, except for its index and running hash. */
    public static HistoryEvent describeEvent(Event event, HistoryEvent target) {
        return target.setTimestamp(event.getTimestamp())
                .setKeys(event.getAccountId(), event.getPostingAccountId(), event.getInstrumentId())
                .setBytes(event.getBuffer(), event.getOffset(), event.getLength());
    }

    private static int writeVarint(byte[] body, int offset, long value) {
        int position = offset;
        long rest = value;
        for (; (rest >>> 7) != 0; rest >>>= 7) {
            body[position++] = (byte) (rest | 0x80);
        }
        body[position] = (byte) rest;
        return position + 1;
    }

    private static long readVarint(ByteBuffer input) {
        byte first = input.get();
        return first >= 0 ? first : (first & 0x7F) | (readVarint(input) << 7);
    }
}
