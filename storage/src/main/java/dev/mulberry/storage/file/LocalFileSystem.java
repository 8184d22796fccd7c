package dev.mulberry.storage.file;

import static dev.mulberry.storage.file.DurableFiles.getDirectory;
import static dev.mulberry.storage.file.DurableFiles.syncDirectoryEntry;
import static dev.mulberry.storage.file.DurableFiles.syncPath;

import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A data directory on the local disk. Thread-safe. */
public final class LocalFileSystem implements FileSystem {
    static final int BLOCK_BYTES = 4096;

    private final Path root;
    private final Set<Path> durableDirectories = ConcurrentHashMap.newKeySet();

    /** Uses {@code root} as the data directory, creating it if necessary. */
    public LocalFileSystem(Path root) throws IOException {
        this.root = root.toAbsolutePath();
        DurableFiles.createDirectories(this.root);
    }

    @Override
    public StorageFile open(String path, OpenMode mode) throws IOException {
        Path file = root.resolve(path);
        if (mode != OpenMode.READ) {
            createDirectory(getDirectory(file));
        }
        return new LocalFile(file, mode);
    }

    @Override
    public boolean exists(String path) {
        return readAttributes(root.resolve(path)).isPresent();
    }

    @Override
    public List<String> listFiles(String directory) throws IOException {
        if (!exists(directory)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(root.resolve(directory))) {
            return entries.filter(entry -> readAttributes(entry)
                            .filter(BasicFileAttributes::isRegularFile)
                            .isPresent())
                    .map(entry -> entry.getFileName().toString())
                    .sorted()
                    .toList();
        }
    }

    @Override
    public void move(String source, String target) throws IOException {
        Path sourceFile = root.resolve(source);
        Path targetFile = root.resolve(target);
        createDirectory(getDirectory(targetFile));
        try {
            Files.move(sourceFile, targetFile, StandardCopyOption.ATOMIC_MOVE);
        } catch (AtomicMoveNotSupportedException e) {
            // The target is on another volume, so the copy must be durable before the source is deleted.
            // It is written in place, because unlinking it would free a name that moveIfAbsent has reserved.
            try (InputStream input = Files.newInputStream(sourceFile);
                    OutputStream output = Files.newOutputStream(targetFile)) {
                input.transferTo(output);
            }
            syncPath(targetFile);
        }
        syncDirectoryEntry(targetFile);
        if (!getDirectory(sourceFile).equals(getDirectory(targetFile))) {
            Files.deleteIfExists(sourceFile);
            syncDirectoryEntry(sourceFile);
        }
    }

    @Override
    public boolean moveIfAbsent(String source, String target) throws IOException {
        Path targetFile = root.resolve(target);
        createDirectory(getDirectory(targetFile));
        try {
            Files.createFile(targetFile);
        } catch (FileAlreadyExistsException e) {
            return false;
        }
        try {
            move(source, target);
            return true;
        } catch (IOException e) {
            // Another process may rely on a complete copy. An incomplete one would only take up space.
            if (exists(source) && Files.size(targetFile) < Files.size(root.resolve(source))) {
                Files.delete(targetFile);
            }
            throw e;
        }
    }

    @Override
    public void moveAndRecycle(String source, String target) throws IOException {
        boolean isExchanged = exists(target) && FileExchange.exchangeFiles(root.resolve(source), root.resolve(target));
        if (isExchanged) {
            syncDirectoryEntry(root.resolve(target));
        } else {
            move(source, target);
        }
    }

    @Override
    public void delete(String path) throws IOException {
        Path file = root.resolve(path);
        if (Files.deleteIfExists(file)) {
            syncDirectoryEntry(file);
        }
    }

    @Override
    public long getUsableBytes() throws IOException {
        return Files.getFileStore(root).getUsableSpace();
    }

    @Override
    public int getBlockBytes() {
        return BLOCK_BYTES;
    }

    /**
     * A directory that exists may still be unsynced, if its creator is another thread or a process that was killed. One that was
     * synced may have been removed by the operator.
     */
    private void createDirectory(Path directory) throws IOException {
        if (!directory.equals(root) && !(durableDirectories.contains(directory) && Files.isDirectory(directory))) {
            createDirectory(getDirectory(directory));
            syncDirectoryEntry(Files.createDirectories(directory));
            durableDirectories.add(directory);
        }
    }

    /** Unlike {@link Files#exists} and {@link Files#isRegularFile}, does not report an I/O error as a missing file. */
    private static Optional<BasicFileAttributes> readAttributes(Path path) {
        try {
            return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
