package dev.mulberry.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.TimeUnit;

/**
 * A hidden file in which a copy stays until it is durable. Its name is unique among all hosts that share the directory.
 */
final class TemporaryCopy implements Closeable {
    private static final String PREFIX = ".mulberry-";
    private static final String SUFFIX = ".partial";
    private static final long MAX_AGE_MILLIS = TimeUnit.HOURS.toMillis(1);

    private final Path directory;
    private final Path path;

    TemporaryCopy(Path directory) throws IOException {
        this.directory = directory;
        // The umask decides the mode, as for any other file.
        path = Files.createTempFile(
                directory,
                PREFIX,
                SUFFIX,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-rw-rw-")));
    }

    /** Writes and syncs the contents of {@code source}, and returns the path of the copy. */
    Path copyFile(Path source, FileOperations operations) throws IOException {
        try (InputStream input = Files.newInputStream(source);
                OutputStream output = Files.newOutputStream(path)) {
            input.transferTo(output);
        }
        operations.syncPath(path);
        deleteCopiesBefore(Files.getLastModifiedTime(path).toMillis() - MAX_AGE_MILLIS);
        return path;
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(path);
    }

    /**
     * Deletes the copies of killed processes. A process that still runs has its source, and fails to rename a deleted
     * copy.
     */
    private void deleteCopiesBefore(long epochMillis) throws IOException {
        try (DirectoryStream<Path> copies = Files.newDirectoryStream(directory, PREFIX + "*" + SUFFIX)) {
            for (Path copy : copies) {
                if (copy.toFile().lastModified() < epochMillis) {
                    Files.deleteIfExists(copy);
                }
            }
        } catch (DirectoryIteratorException e) {
            throw new IOException("cannot list " + directory, e);
        }
    }
}
