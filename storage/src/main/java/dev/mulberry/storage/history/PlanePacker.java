package dev.mulberry.storage.history;

import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The body of block format 1, which suits events of any encoding but needs compression. It holds the fixed fields as
 * byte planes (byte 0 of every event's timestamp delta, then byte 1, and so on), followed by the events' bytes.
 */
final class PlanePacker implements EventPacker {
    static final PlanePacker INSTANCE = new PlanePacker();

    // The first plane of each field.
    private static final int TIMESTAMP_DELTA_LOW = 0;
    private static final int TIMESTAMP_DELTA_HIGH = 4;
    private static final int FIRST_ACCOUNT = 8;
    private static final int SECOND_ACCOUNT = 12;
    private static final int INSTRUMENT = 16;
    private static final int LENGTH = 20;
    private static final int PLANE_COUNT = 24;

    private PlanePacker() {}

    @Override
    public int packEvents(EventBatch block, byte[] body) {
        int eventCount = block.getEventCount();
        Planes planes = new Planes(body, eventCount);
        HistoryEvent event = new HistoryEvent();
        block.copyPayloadTo(body, eventCount * PLANE_COUNT);

        long timestamp = 0;
        for (int row = 0; row < eventCount; row++) {
            long timestampDelta = block.getEvent(row, event).getTimestamp() - timestamp;
            timestamp = event.getTimestamp();
            planes.putField(TIMESTAMP_DELTA_LOW, row, (int) timestampDelta);
            planes.putField(TIMESTAMP_DELTA_HIGH, row, (int) (timestampDelta >> Integer.SIZE));
            planes.putField(FIRST_ACCOUNT, row, event.getFirstAccount());
            planes.putField(SECOND_ACCOUNT, row, event.getSecondAccount());
            planes.putField(INSTRUMENT, row, event.getInstrument());
            planes.putField(LENGTH, row, event.getLength());
        }
        return eventCount * PLANE_COUNT + block.getPayloadBytes();
    }

    @Override
    public void unpackEvents(byte[] body, int eventCount, Consumer<HistoryEvent> consumer) {
        Planes planes = new Planes(body, eventCount);
        HistoryEvent event = new HistoryEvent();
        UnsafeBuffer buffer = new UnsafeBuffer(body);
        int offset = eventCount * PLANE_COUNT;
        long timestamp = 0;
        for (int row = 0; row < eventCount; row++) {
            int length = planes.getField(LENGTH, row);
            timestamp += Integer.toUnsignedLong(planes.getField(TIMESTAMP_DELTA_LOW, row));
            timestamp += (long) planes.getField(TIMESTAMP_DELTA_HIGH, row) << Integer.SIZE;
            consumer.accept(event.setTimestamp(timestamp)
                    .setKeys(
                            planes.getField(FIRST_ACCOUNT, row),
                            planes.getField(SECOND_ACCOUNT, row),
                            planes.getField(INSTRUMENT, row))
                    .setBytes(buffer, offset, length));
            offset += length;
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Planes(byte[] body, int eventCount) {
        void putField(int firstPlane, int row, int value) {
            for (int i = 0; i < Integer.BYTES; i++) {
                body[(firstPlane + i) * eventCount + row] = (byte) (value >> (i * Byte.SIZE));
            }
        }

        int getField(int firstPlane, int row) {
            int value = 0;
            for (int i = 0; i < Integer.BYTES; i++) {
                value |= Byte.toUnsignedInt(body[(firstPlane + i) * eventCount + row]) << (i * Byte.SIZE);
            }
            return value;
        }
    }
}
