package dev.mulberry.storage.snapshot;

import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.io.InputStream;

/** Reads a file from its start up to a limit. Closing the stream leaves the file open. */
final class ContentInputStream extends InputStream {
    private final StorageFile file;
    private final long limit;
    private long position;

    ContentInputStream(StorageFile file, long limit) {
        this.file = file;
        this.limit = limit;
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] destination, int offset, int length) throws IOException {
        int count = file.read(position, destination, offset, (int) Math.min(length, limit - position));
        position += count;
        return count == 0 && length > 0 ? -1 : count;
    }
}
