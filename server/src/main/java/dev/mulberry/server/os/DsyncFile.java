package dev.mulberry.server.os;

import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static java.nio.file.StandardOpenOption.READ;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An existing file, opened with {@code O_DSYNC} for the writes of an {@link IoUring}.
 *
 * <p>Such a write can outlive a killed process, and with it the lock of the data directory. So the file has an <em>open
 * file description lock</em>, which Linux releases only when the descriptor is closed and its last write has ended.
 */
public final class DsyncFile implements Closeable {
    /** Discards writes. All processes share it, so it is not locked. */
    public static final Path NULL_DEVICE = Path.of("/dev/null");

    private static final Logger LOGGER = LoggerFactory.getLogger(DsyncFile.class);

    private static final int O_WRONLY = 1;
    private static final int O_DSYNC = 0x1000;
    private static final int O_CLOEXEC = 0x80000;
    private static final int O_DIRECT = "aarch64".equals(System.getProperty("os.arch")) ? 0x10000 : 0x4000;
    private static final int F_SETFL = 4;
    private static final int F_OFD_SETLK = 37;
    private static final short F_WRLCK = 1;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int FLOCK_BYTES = 32;

    private final Path path;
    private final int descriptor;
    private final boolean isDirect;

    /**
     * Opens and locks {@code path}. If {@code mayUseDirectIo}, it uses {@code O_DIRECT} where the file system has it.
     */
    public DsyncFile(Path path, boolean mayUseDirectIo) throws IOException {
        this.path = path;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = new LibcFunction("open", "opening " + path)
                    .callInt(arena.allocateFrom(path.toString()).address(), O_WRONLY | O_DSYNC | O_CLOEXEC, 0);
        }
        if (!path.equals(NULL_DEVICE)) {
            lockFile();
        }
        isDirect = mayUseDirectIo && enableDirectIo();
        if (isDirect) {
            dropCachedPages();
        }
    }

    /** Blocks until no {@code DsyncFile} of any process, live or dead, can write to {@code path}. */
    public static void waitForWrites(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            if (channel.tryLock(0, Long.MAX_VALUE, /* shared= */ true) == null) {
                LOGGER.info("waiting for the previous process's last write to {}", path);
                var _ = channel.lock(0, Long.MAX_VALUE, /* shared= */ true);
            }
        }
    }

    @Override
    public void close() throws IOException {
        new LibcFunction("close", "closing " + path).callInt(descriptor, 0, 0);
    }

    @Override
    public String toString() {
        return path.toString();
    }

    int getDescriptor() {
        return descriptor;
    }

    boolean isDirect() {
        return isDirect;
    }

    private void lockFile() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment wholeFileLock = arena.allocate(FLOCK_BYTES, Long.BYTES);
            wholeFileLock.set(JAVA_SHORT, 0, F_WRLCK);
            new LibcFunction("fcntl", "locking " + path).callInt(descriptor, F_OFD_SETLK, wholeFileLock.address());
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    /**
     * A direct write over pages that replay has cached cannot start at once, so the ring hands it to a worker thread,
     * which waits for a CPU; see journal/decisions/checkpoint-schedule.md. The call is only advice, so its result is
     * ignored.
     */
    private void dropCachedPages() throws IOException {
        var _ = new LibcFunction("posix_fadvise", "dropping the cached pages of " + path)
                .callLong(descriptor, 0, 0, POSIX_FADV_DONTNEED, 0, 0);
    }

    private boolean enableDirectIo() {
        try {
            new LibcFunction("fcntl", "setting O_DIRECT").callInt(descriptor, F_SETFL, O_DIRECT);
            return true;
        } catch (IOException _) {
            // O_DSYNC alone is equally durable.
            return false;
        }
    }
}
