package dev.mulberry.storage.file;

import java.io.IOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** The system calls of a move whose result depends on the volume. Tests override them to inject errors. */
class FileOperations {
    /**
     * Atomically replaces {@code target}, or throws {@link AtomicMoveNotSupportedException} if it is on another volume.
     */
    void renameFile(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Creates {@code target} as a hard link to {@code source}. */
    void linkFile(Path source, Path target) throws IOException {
        Files.createLink(target, source);
    }

    void syncPath(Path path) throws IOException {
        DurableFiles.syncPath(path);
    }
}
