package dev.mulberry.storage.wal;

import dev.mulberry.storage.FormatHeader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.BitUtil;

/** The batch that the writer is assembling. It is reused, so a group commit allocates nothing here. */
final class BatchBuffer {
    private final ByteBuffer header = BatchHeader.FORMAT.allocateBuffer();
    private final int blockBytes;
    private byte[] bytes;
    private int previousChecksum;
    private int sizeBytes = BatchHeader.SIZE_BYTES;

    BatchBuffer(int blockBytes) {
        this.blockBytes = blockBytes;
        bytes = new byte[blockBytes];
    }

    void clear() {
        sizeBytes = BatchHeader.SIZE_BYTES;
    }

    int getPayloadBytes() {
        return sizeBytes - BatchHeader.SIZE_BYTES;
    }

    /** Batches never share a block, so a torn write cannot damage an earlier commit. */
    int getPaddedBytes() {
        return BitUtil.align(sizeBytes, blockBytes);
    }

    void addRecord(byte[] source, int offset, int length) {
        if (sizeBytes + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, BitUtil.findNextPositivePowerOfTwo(sizeBytes + length));
        }
        System.arraycopy(source, offset, bytes, sizeBytes, length);
        sizeBytes += length;
    }

    /** Completes the header and the padding, and returns an array that starts with the batch. */
    byte[] encode(long segmentNumber, long firstLiveSegmentNumber, long batchNumber) {
        Arrays.fill(bytes, sizeBytes, getPaddedBytes(), (byte) 0);
        int payloadChecksum = FormatHeader.computeChecksum(bytes, BatchHeader.SIZE_BYTES, getPayloadBytes());
        BatchHeader.FORMAT
                .beginEncoding(header)
                .putLong(segmentNumber)
                .putLong(firstLiveSegmentNumber)
                .putLong(batchNumber)
                .putInt(getPaddedBytes())
                .putInt(getPayloadBytes())
                .putInt(payloadChecksum)
                .putInt(previousChecksum);
        previousChecksum = payloadChecksum;
        BatchHeader.FORMAT.finishEncoding(header, bytes);
        return bytes;
    }
}
