package dev.mulberry.storage.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A file on the local disk.
 *
 * <p>A {@code DIRECT} file is opened with {@code O_DIRECT | O_DSYNC}. On Linux a write is then one system call that
 * returns when the data is durable, and {@link #sync} has nothing left to do. The JDK copies heap arrays through an
 * aligned buffer.
 */
final class LocalFile implements StorageFile {
    /** Larger background writes delay concurrent commits; see journal/measurements/background-write-pacing.md. */
    private static final int PACED_WRITE_BYTES = 128 * 1024;

    /** On macOS only {@code F_FULLFSYNC}, which {@link FileChannel#force} issues, flushes the drive's cache. */
    private final boolean isDsyncDurable = System.getProperty("os.name").equals("Linux");

    private final Path path;
    private final OpenMode mode;
    private final FileChannel channel;
    private final @Nullable Writeback writeback;
    private final WritebackBackoff backoff;
    private long dirtyBytes;
    private boolean isDirectoryEntrySynced;
    private boolean hasUnsyncedChanges = true;

    LocalFile(Path path, OpenMode mode, WritebackBackoff backoff) throws IOException {
        this.backoff = backoff;
        this.path = path;
        this.mode = mode;
        channel = switch (mode) {
            case READ -> FileChannel.open(path, READ);
            case PACED -> FileChannel.open(path, READ, WRITE, CREATE);
            case DIRECT -> openDirect(path);
        };
        writeback = mode == OpenMode.PACED && Writeback.IS_SUPPORTED ? new Writeback(path) : null;
    }

    private static FileChannel openDirect(Path path) throws IOException {
        if (LocalFileSystem.BLOCK_BYTES % Files.getFileStore(path.getParent()).getBlockSize() != 0) {
            return FileChannel.open(path, READ, WRITE, CREATE, DSYNC);
        }
        try {
            // Naming this exported JDK class in source causes a compiler warning that cannot be suppressed.
            OpenOption direct = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            return FileChannel.open(path, READ, WRITE, CREATE, DSYNC, direct);
        } catch (ReflectiveOperationException | UnsupportedOperationException | IOException e) {
            // Some file systems, such as tmpfs, reject O_DIRECT. O_DSYNC alone is equally durable.
            return FileChannel.open(path, READ, WRITE, CREATE, DSYNC);
        }
    }

    @Override
    public int read(long position, byte[] destination, int offset, int length) throws IOException {
        int totalBytes = 0;
        do {
            ByteBuffer remainder = ByteBuffer.wrap(destination, offset + totalBytes, length - totalBytes);
            totalBytes += Math.max(0, channel.read(remainder, position + totalBytes));
        } while (totalBytes < length && position + totalBytes < channel.size());
        return totalBytes;
    }

    @Override
    public void write(long position, byte[] source, int offset, int length) throws IOException {
        int maxPieceBytes = mode == OpenMode.DIRECT ? length : PACED_WRITE_BYTES;
        hasUnsyncedChanges |= mode != OpenMode.DIRECT || !isDsyncDurable;
        int totalBytes = 0;
        while (totalBytes < length) {
            int pieceBytes = Math.min(maxPieceBytes, length - totalBytes);
            totalBytes +=
                    channel.write(ByteBuffer.wrap(source, offset + totalBytes, pieceBytes), position + totalBytes);
            dirtyBytes += pieceBytes;
            if (writeback != null && dirtyBytes >= PACED_WRITE_BYTES / 2) {
                backoff.runUnlessSuspended(writeback::writeDirtyPages);
                dirtyBytes = 0;
            }
        }
    }

    @Override
    public void sync() throws IOException {
        if (hasUnsyncedChanges) {
            channel.force(false);
            hasUnsyncedChanges = false;
        }
        if (!isDirectoryEntrySynced) {
            DurableFiles.syncDirectoryEntry(path);
            isDirectoryEntrySynced = true;
        }
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
        channel.truncate(sizeBytes);
        hasUnsyncedChanges = true;
    }

    @Override
    public long getSizeBytes() throws IOException {
        return channel.size();
    }

    /** A file that an interrupt has closed is not damaged. */
    @Override
    public boolean isReadErrorDamage() {
        return channel.isOpen();
    }

    @Override
    public void close() throws IOException {
        if (writeback != null) {
            writeback.close();
        }
        channel.close();
    }
}
