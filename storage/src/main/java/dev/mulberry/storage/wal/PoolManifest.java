package dev.mulberry.storage.wal;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FormatHeader;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * What the segment files cannot say about themselves. The pool only grows while the log is open, so fewer files or
 * bytes at the next start prove a loss, even of the newest segment.
 *
 * @param isDamaged whether a start found damage that the log's user has not yet recorded
 */
record PoolManifest(int fileCount, long totalBytes, boolean isDamaged) {
    private static final String PATH = SegmentFiles.DIRECTORY + "/manifest";
    private static final FormatHeader FORMAT = new FormatHeader(PATH, 0x4C4F504D, 1, Integer.BYTES + Long.BYTES + 1);
    private static final PoolManifest EMPTY = new PoolManifest(0, 0, false);

    /** A missing manifest, as of release 0.5.0 or earlier, or a damaged one makes no claim about the segment files. */
    static PoolManifest readFrom(FileSystem fileSystem) throws IOException {
        if (!fileSystem.exists(PATH)) {
            return EMPTY;
        }
        try {
            ByteBuffer fields = FORMAT.readFile(fileSystem, PATH);
            return new PoolManifest(fields.getInt(), fields.getLong(), fields.get() != 0);
        } catch (CorruptDataException _) {
            return EMPTY;
        }
    }

    void writeTo(FileSystem fileSystem) throws IOException {
        FORMAT.replaceFile(
                fileSystem,
                PATH,
                fields -> fields.putInt(fileCount).putLong(totalBytes).put((byte) (isDamaged ? 1 : 0)));
    }
}
