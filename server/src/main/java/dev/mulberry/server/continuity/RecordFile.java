package dev.mulberry.server.continuity;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.mulberry.node.recovery.ContinuityRecord;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;

/** A {@link ContinuityRecord} in a mapped file, which only one process writes. */
public final class RecordFile implements Closeable {
    private final FileChannel channel;
    private final ContinuityRecord record;

    private RecordFile(FileChannel channel) throws IOException {
        this.channel = channel;
        if (channel.size() != ContinuityRecord.SIZE_BYTES) {
            // A write reports a full file system as an error, whereas a store into a hole would raise SIGBUS.
            channel.truncate(0).write(ByteBuffer.allocate(ContinuityRecord.SIZE_BYTES));
        }
        record = new ContinuityRecord(
                new UnsafeBuffer(channel.map(FileChannel.MapMode.READ_WRITE, 0, ContinuityRecord.SIZE_BYTES)),
                new SecureRandom());
    }

    /**
     * If another process holds {@code file}, it runs the same node on another data directory. The file is then replaced
     * by an empty one, so that neither directory is verified by what the other process writes.
     */
    static RecordFile openFile(Path file) throws IOException {
        while (true) {
            FileChannel channel = FileChannel.open(
                    file,
                    Set.of(CREATE, READ, WRITE),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            try {
                if (channel.tryLock() != null) {
                    return new RecordFile(channel);
                }
            } catch (IOException | RuntimeException e) {
                channel.close();
                throw e;
            }
            channel.close();
            Files.deleteIfExists(file);
        }
    }

    public ContinuityRecord getRecord() {
        return record;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
