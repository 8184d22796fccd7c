package dev.mulberry.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Sends a file's dirty pages to the device with Linux's {@code sync_file_range}, which the JDK does not expose.
 *
 * <p>Left alone, the kernel collects dirty pages for 30 seconds and writes them in one burst that commits queue behind.
 * Unlike {@code fdatasync}, this call writes no metadata and flushes no device cache: it paces, and promises nothing
 * about durability. It uses a descriptor of its own, because a channel does not reveal one.
 */
final class Writeback implements Closeable {
    static final boolean IS_SUPPORTED =
            Linker.nativeLinker().defaultLookup().find("sync_file_range").isPresent();

    private static final int O_RDONLY = 0;
    private static final int WAIT_BEFORE_WRITE_WAIT_AFTER = 1 | 2 | 4;
    private static final int CLOSED = -1;

    /** Linked on first use, so only where {@link #IS_SUPPORTED} holds. */
    private static final class Libc {
        static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
        static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);
        static final MethodHandle SYNC_FILE_RANGE =
                linkFunction("sync_file_range", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

        @SuppressWarnings("restricted")
        private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(
                    linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
        }
    }

    private interface SystemCall {
        int invoke() throws Throwable;
    }

    private final Path path;
    private int descriptor;

    Writeback(Path path) throws IOException {
        this.path = path;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment name = arena.allocateFrom(path.toString());
            descriptor = invokeChecked("open", () -> (int) Libc.OPEN.invokeExact(name, O_RDONLY));
        }
    }

    /** Returns once the device has accepted every dirty page of the file. */
    void writeDirtyPages() throws IOException {
        invokeChecked("sync_file_range", () ->
                (int) Libc.SYNC_FILE_RANGE.invokeExact(descriptor, 0L, 0L, WAIT_BEFORE_WRITE_WAIT_AFTER));
    }

    @Override
    public void close() throws IOException {
        int openDescriptor = descriptor;
        descriptor = CLOSED;
        if (openDescriptor != CLOSED) {
            invokeChecked("close", () -> (int) Libc.CLOSE.invokeExact(openDescriptor));
        }
    }

    private int invokeChecked(String name, SystemCall call) throws IOException {
        int result;
        try {
            result = call.invoke();
        } catch (Throwable e) {
            throw new IOException("cannot call " + name + " for " + path, e);
        }
        if (result < 0) {
            throw new IOException(name + " failed for " + path);
        }
        return result;
    }
}
