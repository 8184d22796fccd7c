package dev.mulberry.server.tls;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes secrets. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Creates {@code file} with mode 0600, so that no other user can open it at any time. Never overwrites. */
    public static void createFile(Path file, String content) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, content);
    }
}
