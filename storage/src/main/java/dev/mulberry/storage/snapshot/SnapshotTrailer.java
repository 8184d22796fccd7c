package dev.mulberry.storage.snapshot;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FormatHeader;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The end of a snapshot file: the size and the CRC-32C of the compressed contents before it. */
record SnapshotTrailer(long contentBytes, int contentChecksum) {
    private static final FormatHeader FORMAT = new FormatHeader("snapshot", 0x504E534D, 1, Long.BYTES + Integer.BYTES);

    static SnapshotTrailer readFrom(StorageFile file) throws IOException {
        long position = file.getSizeBytes() - FORMAT.getSizeBytes();
        ByteBuffer fields = FORMAT.readFields(file, position);
        SnapshotTrailer trailer = new SnapshotTrailer(fields.getLong(), fields.getInt());
        if (trailer.contentBytes != position) {
            throw new CorruptDataException(
                    "snapshot has " + position + " content bytes, expected " + trailer.contentBytes);
        }
        return trailer;
    }

    void writeTo(StorageFile file) throws IOException {
        byte[] bytes = new byte[FORMAT.getSizeBytes()];
        FORMAT.finishEncoding(
                FORMAT.beginEncoding(FORMAT.allocateBuffer())
                        .putLong(contentBytes)
                        .putInt(contentChecksum),
                bytes);
        file.write(contentBytes, bytes, 0, bytes.length);
    }

    long getSnapshotId() {
        return (contentBytes << Integer.SIZE) | Integer.toUnsignedLong(contentChecksum);
    }
}
