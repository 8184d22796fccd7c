package dev.mulberry.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The envelope of every disk header: magic number, format version, fixed-size little-endian fields, CRC-32C.
 *
 * <p>The checksum is verified before the version, which tells a damaged header (repaired from peers) from one written
 * by another release (an error that stops the node and leaves the file alone).
 *
 * @param name the format's name in error messages
 * @param fieldBytes the size of the format's own fields
 */
public record FormatHeader(String name, int magic, int version, int fieldBytes) {
    private static final int ENVELOPE_BYTES = 3 * Integer.BYTES;

    /** Returns the CRC-32C of a range of {@code bytes}. */
    public static int computeChecksum(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    public int getSizeBytes() {
        return ENVELOPE_BYTES + fieldBytes;
    }

    /** Returns a buffer for {@link #beginEncoding}, which may be reused. */
    public ByteBuffer allocateBuffer() {
        return ByteBuffer.allocate(getSizeBytes()).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Starts a header in {@code buffer} and returns it positioned at the first field. */
    public ByteBuffer beginEncoding(ByteBuffer buffer) {
        return buffer.clear().putInt(magic).putInt(version);
    }

    /** Appends the checksum to the fields in {@code buffer} and copies the header to the start of {@code target}. */
    public void finishEncoding(ByteBuffer buffer, byte[] target) {
        int checkedBytes = getSizeBytes() - Integer.BYTES;
        buffer.get(0, target, 0, checkedBytes).putInt(computeChecksum(target, 0, checkedBytes));
        buffer.get(checkedBytes, target, checkedBytes, Integer.BYTES);
    }

    /**
     * Returns the fields of the header at {@code offset}, or null if there is no intact header before {@code limit}.
     *
     * @throws IOException if the header is intact but has another format version
     */
    public @Nullable ByteBuffer decodeFields(byte[] source, int offset, int limit) throws IOException {
        if (limit - offset < getSizeBytes()) {
            return null;
        }
        int checkedBytes = getSizeBytes() - Integer.BYTES;
        ByteBuffer buffer = ByteBuffer.wrap(source, offset, getSizeBytes()).order(ByteOrder.LITTLE_ENDIAN);
        if (buffer.getInt() != magic
                || buffer.getInt(offset + checkedBytes) != computeChecksum(source, offset, checkedBytes)) {
            return null;
        }
        int storedVersion = buffer.getInt();
        if (storedVersion != version) {
            throw new IOException(
                    name + " has format version " + storedVersion + ", but this release reads version " + version);
        }
        return buffer;
    }

    /**
     * Reads the header at {@code position} and returns its fields.
     *
     * @throws CorruptDataException if there is no intact header
     */
    public ByteBuffer readFields(StorageFile file, long position) throws IOException {
        ByteBuffer fields = decodeFields(file.readExactly(position, getSizeBytes()), 0, getSizeBytes());
        if (fields == null) {
            throw new CorruptDataException(name + " header at position " + position + " is damaged");
        }
        return fields;
    }

    /**
     * Returns the fields of a file that consists of this header, as {@link #readFields} does. A read error is not
     * reported as damage, because no peer has a copy of such a file and the error may be transient.
     */
    public ByteBuffer readFile(FileSystem fileSystem, String path) throws IOException {
        try (StorageFile file = fileSystem.open(path, FileSystem.OpenMode.READ)) {
            return readFields(file, 0);
        } catch (CorruptDataException e) {
            throw e.getCause() == null ? e : new IOException(path + ": " + e.getMessage(), e.getCause());
        }
    }

    /** Atomically and durably replaces the file at {@code path} by one that consists of this header. */
    public void replaceFile(FileSystem fileSystem, String path, UnaryOperator<ByteBuffer> fieldWriter)
            throws IOException {
        byte[] bytes = new byte[getSizeBytes()];
        finishEncoding(fieldWriter.apply(beginEncoding(allocateBuffer())), bytes);
        String partialPath = path + ".partial";
        try (StorageFile file = fileSystem.open(partialPath, FileSystem.OpenMode.PACED)) {
            file.write(0, bytes, 0, bytes.length);
            file.sync();
        }
        fileSystem.move(partialPath, path);
    }
}
