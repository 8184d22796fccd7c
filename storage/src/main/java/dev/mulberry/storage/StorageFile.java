package dev.mulberry.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.function.IntConsumer;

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

    /** Returns whether a failed {@link #read} counts as damage, which callers discard and fetch from a peer. */
    default boolean isReadErrorDamage() {
        return true;
    }

    /**
     * Reads exactly {@code length} bytes into a new array.
     *
     * @throws CorruptDataException if the range is not inside the file, or the disk cannot read it
     */
    default byte[] readExactly(long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        if (position < 0 || readSectors(position, bytes, 0, length) < length) {
            throw new CorruptDataException("file is too short to hold " + length + " bytes at position " + position);
        }
        return bytes;
    }

    /**
     * Returns the first {@code length} bytes, with zeros for each sector of 512 bytes that the disk cannot read.
     *
     * @param errorListener takes the position of each such sector
     */
    default byte[] readReadableSectors(int length, IntConsumer errorListener) throws IOException {
        try {
            return readExactly(0, length);
        } catch (CorruptDataException _) {
            int sectorBytes = 512;
            byte[] bytes = new byte[length];
            for (int position = 0; position < length; position += sectorBytes) {
                try {
                    readSectors(position, bytes, position, Math.min(sectorBytes, length - position));
                } catch (CorruptDataException _) {
                    errorListener.accept(position);
                }
            }
            return bytes;
        }
    }

    /** Like {@link #read}, but reports a read error as damage if {@link #isReadErrorDamage}. */
    private int readSectors(long position, byte[] destination, int offset, int length) throws IOException {
        try {
            return read(position, destination, offset, length);
        } catch (IOException e) {
            if (!isReadErrorDamage()) {
                throw e;
            }
            throw new CorruptDataException(
                    "cannot read " + length + " bytes at position " + position + ": " + e.getMessage(), e);
        }
    }
}
