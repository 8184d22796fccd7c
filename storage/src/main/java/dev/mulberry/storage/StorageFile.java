package dev.mulberry.storage;

import java.io.Closeable;
import java.io.IOException;

/** An open file with positional access, used by one thread at a time. */
public interface StorageFile extends Closeable {
    /** Reads {@code length} bytes, or fewer at the end of the file, and returns the count. */
    int read(long position, byte[] destination, int offset, int length) throws IOException;

    /** Writes all {@code length} bytes. Until {@link #sync} returns, a power loss may keep any part of them. */
    void write(long position, byte[] source, int offset, int length) throws IOException;

    /** Makes the file and all earlier writes durable. After a failure those writes may be gone: never retry. */
    void sync() throws IOException;

    /** Shortens the file to at most {@code sizeBytes}. */
    void truncate(long sizeBytes) throws IOException;

    long getSizeBytes() throws IOException;

    /**
     * Reads exactly {@code length} bytes into a new array.
     *
     * @throws CorruptDataException if the range is not inside the file
     */
    default byte[] readExactly(long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        if (position < 0 || read(position, bytes, 0, length) < length) {
            throw new CorruptDataException("file is too short to hold " + length + " bytes at position " + position);
        }
        return bytes;
    }
}
