package dev.mulberry.storage.history;

import dev.mulberry.storage.FormatHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header of a stored block, which a key filter and the body follow.
 *
 * @param hasPlanes whether the block has format 1, whose body is that of {@link PlanePacker}
 * @param previous the log's position before the block's first event
 * @param last the log's position at the block's last event
 * @param uncompressedBytes the size of the body before compression, or {@link #NOT_COMPRESSED}
 */
record BlockHeader(
        boolean hasPlanes,
        IndexAndHash previous,
        IndexAndHash last,
        long lastTimestamp,
        int filterChecksum,
        int uncompressedBytes,
        int bodyBytes,
        int bodyChecksum) {
    private static final FormatHeader FORMAT_1 = new FormatHeader(
            "history block", 0x4B4C424D, 1, 2 * IndexAndHash.SIZE_BYTES + Long.BYTES + 4 * Integer.BYTES);
    private static final FormatHeader FORMAT_2 =
            new FormatHeader("history block", 0x324C424D, 2, FORMAT_1.fieldBytes());
    static final int SIZE_BYTES = FORMAT_1.getSizeBytes();
    static final int NOT_COMPRESSED = 0;

    /** Returns the intact header at {@code offset}, or null. */
    static @Nullable BlockHeader decode(byte[] bytes, int offset) throws IOException {
        ByteBuffer format2Fields = FORMAT_2.decodeFields(bytes, offset, bytes.length);
        ByteBuffer fields = format2Fields != null ? format2Fields : FORMAT_1.decodeFields(bytes, offset, bytes.length);
        if (fields == null) {
            return null;
        }
        return new BlockHeader(
                format2Fields == null,
                IndexAndHash.decode(fields),
                IndexAndHash.decode(fields),
                fields.getLong(),
                fields.getInt(),
                fields.getInt(),
                fields.getInt(),
                fields.getInt());
    }

    void encode(byte[] target) {
        FormatHeader format = hasPlanes ? FORMAT_1 : FORMAT_2;
        ByteBuffer fields = format.beginEncoding(format.allocateBuffer());
        previous.encode(fields);
        last.encode(fields);
        fields.putLong(lastTimestamp).putInt(filterChecksum);
        fields.putInt(uncompressedBytes).putInt(bodyBytes).putInt(bodyChecksum);
        format.finishEncoding(fields, target);
    }

    boolean isCompressed() {
        return uncompressedBytes != NOT_COMPRESSED;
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
