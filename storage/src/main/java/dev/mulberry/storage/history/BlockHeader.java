package dev.mulberry.storage.history;

import dev.mulberry.storage.FormatHeader;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The header of a stored block, which a key filter and the compressed body follow.
 *
 * @param previous the log's position before the block's first event
 * @param last the log's position at the block's last event
 */
record BlockHeader(
        IndexAndHash previous,
        IndexAndHash last,
        long lastTimestamp,
        int filterChecksum,
        int uncompressedBytes,
        int bodyBytes,
        int bodyChecksum) {
    private static final FormatHeader FORMAT = new FormatHeader(
            "history block", 0x4B4C424D, 1, 2 * IndexAndHash.SIZE_BYTES + Long.BYTES + 4 * Integer.BYTES);
    static final int SIZE_BYTES = FORMAT.getSizeBytes();

    static BlockHeader readFrom(StorageFile file, long position) throws IOException {
        ByteBuffer fields = FORMAT.readFields(file, position);
        return new BlockHeader(
                IndexAndHash.decode(fields),
                IndexAndHash.decode(fields),
                fields.getLong(),
                fields.getInt(),
                fields.getInt(),
                fields.getInt(),
                fields.getInt());
    }

    void encode(byte[] target) {
        ByteBuffer fields = FORMAT.beginEncoding(FORMAT.allocateBuffer());
        previous.encode(fields);
        last.encode(fields);
        fields.putLong(lastTimestamp).putInt(filterChecksum);
        fields.putInt(uncompressedBytes).putInt(bodyBytes).putInt(bodyChecksum);
        FORMAT.finishEncoding(fields, target);
    }

    int getEventCount() {
        return (int) (last.index() - previous.index());
    }

    int getFilterBytes() {
        return KeyFilter.computeSizeBytes(getEventCount());
    }

    int getBodyOffset() {
        return SIZE_BYTES + getFilterBytes();
    }

    int getBlockBytes() {
        return getBodyOffset() + bodyBytes;
    }
}
