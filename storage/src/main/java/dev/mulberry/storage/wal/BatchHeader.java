package dev.mulberry.storage.wal;

import dev.mulberry.storage.FormatHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header of one group commit. Segments have no header of their own, so recycling a file costs no extra write.
 *
 * @param segmentNumber tells the file's current contents from what an earlier use left behind
 * @param firstLiveSegmentNumber the oldest segment that replay needs; the same in all batches of a segment
 * @param batchNumber consecutive across segments, which exposes a segment that lost its end
 * @param paddedBytes the distance to the next batch
 * @param previousChecksum the payload checksum of the preceding batch of this run. If damage hides a segment and its
 *     number is used again, this keeps its old batches from continuing the new ones
 */
record BatchHeader(
        long segmentNumber,
        long firstLiveSegmentNumber,
        long batchNumber,
        int paddedBytes,
        int payloadBytes,
        int payloadChecksum,
        int previousChecksum) {
    static final FormatHeader FORMAT =
            new FormatHeader("write-ahead log batch", 0x4C41574D, 1, 3 * Long.BYTES + 4 * Integer.BYTES);
    static final int SIZE_BYTES = FORMAT.getSizeBytes();

    /** Returns the intact header at {@code offset}, or null. */
    static @Nullable BatchHeader decode(byte[] bytes, int offset, int limit) throws IOException {
        ByteBuffer fields = FORMAT.decodeFields(bytes, offset, limit);
        return fields == null
                ? null
                : new BatchHeader(
                        fields.getLong(),
                        fields.getLong(),
                        fields.getLong(),
                        fields.getInt(),
                        fields.getInt(),
                        fields.getInt(),
                        fields.getInt());
    }

    /** Returns whether the payload that follows this header, found at {@code offset}, is intact. */
    boolean hasIntactPayload(byte[] bytes, int offset) {
        return payloadBytes <= bytes.length - offset - SIZE_BYTES
                && payloadChecksum == FormatHeader.computeChecksum(bytes, offset + SIZE_BYTES, payloadBytes);
    }
}
