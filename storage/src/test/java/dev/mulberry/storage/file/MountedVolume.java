package dev.mulberry.storage.file;

import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;

/** Makes one directory behave like a mount point: renames and hard links do not cross it. */
public final class MountedVolume extends FileOperations {
    /** Runs before each sync on the volume, and fails that sync by throwing. */
    public interface SyncListener {
        void onSync(Path path) throws IOException;
    }

    private final Path mountPoint;
    private final boolean supportsHardLinks;
    private final SyncListener listener;

    public MountedVolume(Path mountPoint, boolean supportsHardLinks, SyncListener listener) {
        this.mountPoint = mountPoint;
        this.supportsHardLinks = supportsHardLinks;
        this.listener = listener;
    }

    public LocalFileSystem createFileSystem(Path root) throws IOException {
        return new LocalFileSystem(root, this, () -> 0);
    }

    @Override
    void renameFile(Path source, Path target) throws IOException {
        if (crossesMountPoint(source, target)) {
            throw new AtomicMoveNotSupportedException(source.toString(), target.toString(), "EXDEV");
        }
        super.renameFile(source, target);
    }

    @Override
    void linkFile(Path source, Path target) throws IOException {
        if (crossesMountPoint(source, target) || !supportsHardLinks) {
            throw new FileSystemException(source.toString(), target.toString(), "EXDEV or EPERM");
        }
        super.linkFile(source, target);
    }

    @Override
    void syncPath(Path path) throws IOException {
        if (path.startsWith(mountPoint)) {
            listener.onSync(path);
        }
        super.syncPath(path);
    }

    private boolean crossesMountPoint(Path source, Path target) {
        return source.startsWith(mountPoint) != target.startsWith(mountPoint);
    }
}
