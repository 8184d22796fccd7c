package dev.mulberry.storage.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/**
 * File operations that survive a power loss once they return. Syncing a file does not sync its name (fsync(2)), so each
 * also syncs the directory that holds it.
 */
public final class DurableFiles {
    private DurableFiles() {}

    /** Creates or atomically replaces {@code file}. */
    public static void replaceFile(Path file, String content) throws IOException {
        commitReplacement(Files.writeString(getTemporaryFile(file), content), file);
    }

    /** Creates or atomically replaces {@code file}, with mode 0600. */
    public static void replacePrivateFile(Path file, String content) throws IOException {
        Path temporaryFile = getTemporaryFile(file);
        Files.deleteIfExists(temporaryFile);
        createPrivateFile(temporaryFile, content);
        commitReplacement(temporaryFile, file);
    }

    /** Creates {@code file} with mode 0600, so that no other user can open it. Never overwrites. */
    public static void createPrivateFile(Path file, String content) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        syncPath(Files.writeString(file, content));
        syncDirectoryEntry(file);
    }

    /** Creates {@code directory} and its missing parents, and returns it. */
    public static Path createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getDirectory(directory));
            syncDirectoryEntry(Files.createDirectories(directory));
        }
        return directory;
    }

    /**
     * Creates {@code directory} if it is missing, gives it mode 0700, and returns it. The directory of another owner,
     * such as a container's volume that is shared through its group, keeps its mode.
     *
     * @throws AccessDeniedException if it has another owner and every user can write to it
     */
    public static Path createPrivateDirectory(Path directory) throws IOException {
        createDirectories(directory);
        try {
            return Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        } catch (FileSystemException e) {
            if (Files.getPosixFilePermissions(directory).contains(PosixFilePermission.OTHERS_WRITE)) {
                throw new AccessDeniedException(
                        directory.toString(),
                        null,
                        "every user can write to it, and its mode cannot be changed (" + e.getReason()
                                + "); run chmod o-rwx as its owner");
            }
            return directory;
        }
    }

    /** Makes the contents of a file or directory durable. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Makes the creation, renaming or deletion of {@code path} durable. */
    public static void syncDirectoryEntry(Path path) throws IOException {
        syncPath(getDirectory(path));
    }

    static Path getDirectory(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }

    private static void commitReplacement(Path temporaryFile, Path file) throws IOException {
        syncPath(temporaryFile);
        syncDirectoryEntry(Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE));
    }

    private static Path getTemporaryFile(Path file) {
        return file.resolveSibling(file.getFileName() + ".new");
    }
}
