package dev.mulberry.storage.history;

import com.github.luben.zstd.Zstd;
import dev.mulberry.storage.Compressor;
import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FormatHeader;
import dev.mulberry.storage.RunningHash;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Converts between a block in memory and its stored form.
 *
 * <p>The body holds the fixed fields as byte planes (byte 0 of every event's timestamp delta, then byte 1, and so on)
 * followed by the events' bytes. Most planes are constant, so they compress to almost nothing. Running hashes are
 * incompressible and are recomputed instead of stored, which also verifies the block end to end.
 */
final class BlockCodec {
    // The first plane of each field.
    private static final int TIMESTAMP_DELTA_LOW = 0;
    private static final int TIMESTAMP_DELTA_HIGH = 4;
    private static final int FIRST_ACCOUNT = 8;
    private static final int SECOND_ACCOUNT = 12;
    private static final int INSTRUMENT = 16;
    private static final int LENGTH = 20;
    private static final int PLANE_COUNT = 24;
    private static final ThreadLocal<ExpandableArrayBuffer> BUFFERS =
            ThreadLocal.withInitial(ExpandableArrayBuffer::new);

    private final HistoryEvent event = new HistoryEvent();
    private final byte[] body;
    private final int eventCount;

    private BlockCodec(byte[] body, int eventCount) {
        this.body = body;
        this.eventCount = eventCount;
    }

    /**
     * Returns the header, filter and body of a non-empty block that follows {@code previous}. The result starts at index
     * 0 of its array, and is valid until this thread's next call.
     */
    static DirectBuffer encodeBlock(IndexAndHash previous, EventBatch block) {
        int eventCount = block.getEventCount();
        int bodyBytes = eventCount * PLANE_COUNT + block.getPayloadBytes();
        ExpandableArrayBuffer buffer = BUFFERS.get();
        buffer.checkLimit(bodyBytes);
        byte[] filterBits = new byte[KeyFilter.computeSizeBytes(eventCount)];
        HistoryEvent lastEvent =
                new BlockCodec(buffer.byteArray(), eventCount).encodeEvents(block, new KeyFilter(filterBits));
        ByteBuffer compressed = Compressor.compressFrame(buffer.byteArray(), bodyBytes);

        int bodyOffset = BlockHeader.SIZE_BYTES + filterBits.length;
        buffer.putBytes(BlockHeader.SIZE_BYTES, filterBits);
        buffer.putBytes(bodyOffset, compressed, 0, compressed.limit());
        BlockHeader header = new BlockHeader(
                previous,
                block.getLastPosition(),
                lastEvent.getTimestamp(),
                FormatHeader.computeChecksum(filterBits, 0, filterBits.length),
                bodyBytes,
                compressed.limit(),
                FormatHeader.computeChecksum(buffer.byteArray(), bodyOffset, compressed.limit()));
        header.encode(buffer.byteArray());
        return new UnsafeBuffer(buffer.byteArray(), 0, header.getBlockBytes());
    }

    /** Decodes a body that matches the checksum in {@code header}. */
    static EventBatch decodeBlock(BlockHeader header, byte[] compressed) throws CorruptDataException {
        byte[] body = Zstd.decompress(compressed, header.uncompressedBytes());
        return new BlockCodec(body, header.getEventCount()).decodeEvents(header);
    }

    /** Fills the body and the filter, and returns the last event. */
    private HistoryEvent encodeEvents(EventBatch block, KeyFilter filter) {
        block.copyPayloadTo(body, eventCount * PLANE_COUNT);

        long timestamp = 0;
        for (int row = 0; row < eventCount; row++) {
            filter.addKeys(block.getEvent(row, event));
            long timestampDelta = event.getTimestamp() - timestamp;
            timestamp = event.getTimestamp();
            putField(TIMESTAMP_DELTA_LOW, row, (int) timestampDelta);
            putField(TIMESTAMP_DELTA_HIGH, row, (int) (timestampDelta >> Integer.SIZE));
            putField(FIRST_ACCOUNT, row, event.getFirstAccount());
            putField(SECOND_ACCOUNT, row, event.getSecondAccount());
            putField(INSTRUMENT, row, event.getInstrument());
            putField(LENGTH, row, event.getLength());
        }
        return event;
    }

    private EventBatch decodeEvents(BlockHeader header) throws CorruptDataException {
        EventBatch block = new EventBatch();
        UnsafeBuffer buffer = new UnsafeBuffer(body);
        int offset = eventCount * PLANE_COUNT;
        long runningHash = header.previous().runningHash();
        long timestamp = 0;
        for (int row = 0; row < eventCount; row++) {
            int length = getField(LENGTH, row);
            timestamp += Integer.toUnsignedLong(getField(TIMESTAMP_DELTA_LOW, row));
            timestamp += (long) getField(TIMESTAMP_DELTA_HIGH, row) << Integer.SIZE;
            runningHash = RunningHash.extend(runningHash, buffer, offset, length);
            block.add(event.setPosition(header.previous().index() + 1 + row, runningHash)
                    .setTimestamp(timestamp)
                    .setKeys(getField(FIRST_ACCOUNT, row), getField(SECOND_ACCOUNT, row), getField(INSTRUMENT, row))
                    .setBytes(buffer, offset, length));
            offset += length;
        }
        if (runningHash != header.last().runningHash()) {
            throw new CorruptDataException("decoded events do not match " + header.last());
        }
        return block;
    }

    private void putField(int firstPlane, int row, int value) {
        for (int i = 0; i < Integer.BYTES; i++) {
            body[(firstPlane + i) * eventCount + row] = (byte) (value >> (i * Byte.SIZE));
        }
    }

    private int getField(int firstPlane, int row) {
        int value = 0;
        for (int i = 0; i < Integer.BYTES; i++) {
            value |= Byte.toUnsignedInt(body[(firstPlane + i) * eventCount + row]) << (i * Byte.SIZE);
        }
        return value;
    }
}
