package dev.mulberry.storage.history;

import com.github.luben.zstd.Zstd;
import dev.mulberry.storage.Compressor;
import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FormatHeader;
import dev.mulberry.storage.RunningHash;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.MutableLong;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Converts between a block in memory and its stored form. Running hashes are incompressible and are recomputed instead
 * of stored, which also verifies the block end to end.
 */
final class BlockCodec {
    private static final ThreadLocal<ExpandableArrayBuffer> BUFFERS =
            ThreadLocal.withInitial(ExpandableArrayBuffer::new);

    private BlockCodec() {}

    /**
     * Returns the header, filter and body of a non-empty block that follows {@code previous}. The result starts at
     * index 0 of its array, and is valid until this thread's next call.
     */
    static DirectBuffer encodeBlock(IndexAndHash previous, EventBatch block, HistorySettings settings) {
        int eventCount = block.getEventCount();
        byte[] filterBits = new byte[KeyFilter.computeSizeBytes(eventCount)];
        KeyFilter filter = new KeyFilter(filterBits);
        HistoryEvent event = new HistoryEvent();
        for (int row = 0; row < eventCount; row++) {
            filter.addKeys(block.getEvent(row, event));
        }

        int bodyOffset = BlockHeader.SIZE_BYTES + filterBits.length;
        ExpandableArrayBuffer buffer = BUFFERS.get();
        long maxPackedBytes = (long) eventCount * EventPacker.MAX_OVERHEAD_BYTES + block.getPayloadBytes();
        buffer.checkLimit(bodyOffset + Math.toIntExact(Zstd.compressBound(maxPackedBytes)));
        byte[] bytes = buffer.byteArray();
        int packedBytes = settings.packer().packEvents(block, bytes);
        int bodyBytes = moveBody(bytes, packedBytes, bodyOffset, settings.compress());
        buffer.putBytes(BlockHeader.SIZE_BYTES, filterBits);
        BlockHeader header = new BlockHeader(
                settings.packer() instanceof PlanePacker,
                previous,
                block.getLastPosition(),
                event.getTimestamp(),
                FormatHeader.computeChecksum(filterBits, 0, filterBits.length),
                settings.compress() ? packedBytes : BlockHeader.NOT_COMPRESSED,
                bodyBytes,
                FormatHeader.computeChecksum(bytes, bodyOffset, bodyBytes));
        header.encode(bytes);
        return new UnsafeBuffer(bytes, 0, header.getBlockBytes());
    }

    /** Decodes a body that matches the checksum in {@code header}. */
    static EventBatch decodeBlock(BlockHeader header, byte[] storedBody, EventPacker packer)
            throws CorruptDataException {
        byte[] body = header.isCompressed() ? Zstd.decompress(storedBody, header.uncompressedBytes()) : storedBody;
        EventBatch block = new EventBatch();
        MutableLong hash = new MutableLong(header.previous().runningHash());
        (header.hasPlanes() ? PlanePacker.INSTANCE : packer).unpackEvents(body, header.getEventCount(), event -> {
            hash.set(RunningHash.extend(hash.get(), event.getBuffer(), event.getOffset(), event.getLength()));
            block.add(event.setPosition(header.previous().index() + 1 + block.getEventCount(), hash.get()));
        });
        if (hash.get() != header.last().runningHash()) {
            throw new CorruptDataException("decoded events do not match " + header.last());
        }
        return block;
    }

    /** Moves the body from index 0 to {@code bodyOffset}, and returns its stored length. */
    private static int moveBody(byte[] bytes, int length, int bodyOffset, boolean compress) {
        if (!compress) {
            System.arraycopy(bytes, 0, bytes, bodyOffset, length);
            return length;
        }
        ByteBuffer frame = Compressor.compressFrame(bytes, length);
        frame.get(0, bytes, bodyOffset, frame.limit());
        return frame.limit();
    }
}
