package dev.mulberry.server.os;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * The standard output of this process, to which nothing else can write. The JVM writes its logs and thread dumps to
 * descriptor 1 at any time, so that becomes a copy of standard error. Used by one thread at a time.
 */
public final class ExclusiveOutput extends OutputStream {
    private static final int STDOUT_FILENO = 1;
    private static final int STDERR_FILENO = 2;
    private static final int BUFFER_BYTES = 64 * 1024;

    private final LibcFunction writeFunction = new LibcFunction("write", "the write to standard output");
    private final MemorySegment buffer = Arena.ofAuto().allocate(BUFFER_BYTES);
    private final int descriptor;

    private ExclusiveOutput(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Call it once. On other systems than Linux, it returns the shared standard output. */
    public static OutputStream open() throws IOException {
        if (!Posix.isLinux()) {
            return System.out;
        }
        int descriptor = new LibcFunction("dup", "dup of standard output").callInt(STDOUT_FILENO, 0, 0);
        new LibcFunction("dup2", "dup2 of standard error").callInt(STDERR_FILENO, STDOUT_FILENO, 0);
        return new ExclusiveOutput(descriptor);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int position = offset; position < offset + length; ) {
            int chunkLength = Math.min(BUFFER_BYTES, offset + length - position);
            MemorySegment.copy(bytes, position, buffer, JAVA_BYTE, 0, chunkLength);
            position += (int) writeFunction.callLong(descriptor, buffer.address(), chunkLength, 0, 0, 0);
        }
    }
}
