package dev.mulberry.storage.snapshot;

import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.io.OutputStream;

/** Writes a file from its start. Closing the stream leaves the file open. */
final class ContentOutputStream extends OutputStream {
    private final StorageFile file;
    private long position;

    ContentOutputStream(StorageFile file) {
        this.file = file;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        file.write(position, source, offset, length);
        position += length;
    }
}
