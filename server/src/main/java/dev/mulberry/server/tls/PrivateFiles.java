package dev.mulberry.server.tls;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;

/** Writes secrets. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Durably creates {@code file} with mode 0600, so that no other user can open it . Never overwrites. */
    public static void createFile(Path file, String content) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, content, StandardOpenOption.SYNC);
        try (FileChannel directory =
                FileChannel.open(Objects.requireNonNull(file.toAbsolutePath().getParent()))) {
            directory.force(true);
        }
    }

    /** Creates {@code directory} if it is missing, and gives it mode 0700. */
    public static Path createDirectory(Path directory) throws IOException {
        return Files.setPosixFilePermissions(
                Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
    }
}
