package dev.mulberry.storage;

import java.io.IOException;
import java.util.List;

/**
 * A directory whose files no peer can repair. A read error there fails the operation instead of counting as damage,
 * because it may be transient and recovery would discard the only copy.
 */
public final class UnreplicatedFileSystem implements FileSystem {
    private final FileSystem delegate;

    public UnreplicatedFileSystem(FileSystem delegate) {
        this.delegate = delegate;
    }

    @Override
    public StorageFile open(String path, OpenMode mode) throws IOException {
        return new UnreplicatedFile(path, delegate.open(path, mode));
    }

    @Override
    public boolean exists(String path) {
        return delegate.exists(path);
    }

    @Override
    public List<String> listFiles(String directory) throws IOException {
        return delegate.listFiles(directory);
    }

    @Override
    public List<String> listDirectories() throws IOException {
        return delegate.listDirectories();
    }

    @Override
    public long getModificationStamp(String path) throws IOException {
        return delegate.getModificationStamp(path);
    }

    @Override
    public void move(String source, String target) throws IOException {
        delegate.move(source, target);
    }

    @Override
    public boolean moveIfAbsent(String source, String target) throws IOException {
        return delegate.moveIfAbsent(source, target);
    }

    @Override
    public void moveAndRecycle(String source, String target) throws IOException {
        delegate.moveAndRecycle(source, target);
    }

    @Override
    public void delete(String path) throws IOException {
        delegate.delete(path);
    }

    @Override
    public void renameDirectory(String source, String target) throws IOException {
        delegate.renameDirectory(source, target);
    }

    @Override
    public void deleteDirectory(String directory) throws IOException {
        delegate.deleteDirectory(directory);
    }

    @Override
    public long getUsableBytes() throws IOException {
        return delegate.getUsableBytes();
    }

    @Override
    public int getBlockBytes() {
        return delegate.getBlockBytes();
    }

    private record UnreplicatedFile(String path, StorageFile file) implements StorageFile {
        @Override
        public int read(long position, byte[] destination, int offset, int length) throws IOException {
            try {
                return file.read(position, destination, offset, length);
            } catch (IOException e) {
                throw new IOException(
                        "cannot read " + length + " bytes of " + path + " at position " + position + ": "
                                + e.getMessage(),
                        e);
            }
        }

        @Override
        public boolean isReadErrorDamage() {
            return false;
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            file.write(position, source, offset, length);
        }

        @Override
        public void sync() throws IOException {
            file.sync();
        }

        @Override
        public void truncate(long sizeBytes) throws IOException {
            file.truncate(sizeBytes);
        }

        @Override
        public long getSizeBytes() throws IOException {
            return file.getSizeBytes();
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
