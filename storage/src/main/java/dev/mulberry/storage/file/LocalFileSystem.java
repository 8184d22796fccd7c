package dev.mulberry.storage.file;

import static dev.mulberry.storage.file.DurableFiles.getDirectory;
import static dev.mulberry.storage.file.DurableFiles.syncDirectoryEntry;

import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AtomicMoveNotSupportedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A data directory on the local disk. Thread-safe. */
public final class LocalFileSystem implements FileSystem {
    static final int BLOCK_BYTES = 4096;

    private final Path root;
    private final FileOperations operations;
    private final WritebackBackoff writebackBackoff;
    private final Set<Path> durableDirectories = ConcurrentHashMap.newKeySet();

    /** Uses {@code root} as the data directory, creating it if necessary. */
    public LocalFileSystem(Path root) throws IOException {
        this(root, () -> 0);
    }

    /** Also times the background writes with {@code nanoClock}, and delays them while the disk is slow. */
    public LocalFileSystem(Path root, LongSupplier nanoClock) throws IOException {
        this(root, new FileOperations(), nanoClock);
    }

    LocalFileSystem(Path root, FileOperations operations, LongSupplier nanoClock) throws IOException {
        writebackBackoff = new WritebackBackoff(nanoClock);
        this.operations = operations;
        this.root = root.toAbsolutePath();
        DurableFiles.createDirectories(this.root);
    }

    @Override
    public StorageFile open(String path, OpenMode mode) throws IOException {
        Path file = root.resolve(path);
        if (mode != OpenMode.READ) {
            createDirectory(getDirectory(file));
        }
        return new LocalFile(file, mode, writebackBackoff);
    }

    @Override
    public boolean exists(String path) {
        return readAttributes(root.resolve(path)).isPresent();
    }

    @Override
    public List<String> listFiles(String directory) throws IOException {
        return exists(directory) ? listEntries(root.resolve(directory), BasicFileAttributes::isRegularFile) : List.of();
    }

    @Override
    public List<String> listDirectories() throws IOException {
        return listEntries(root, BasicFileAttributes::isDirectory);
    }

    @Override
    public long getModificationStamp(String path) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(root.resolve(path), BasicFileAttributes.class);
        return 31 * attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS) + attributes.size();
    }

    @Override
    public void move(String source, String target) throws IOException {
        Path sourceFile = root.resolve(source);
        Path targetFile = root.resolve(target);
        createDirectory(getDirectory(targetFile));
        try {
            operations.renameFile(sourceFile, targetFile);
        } catch (AtomicMoveNotSupportedException e) {
            try (TemporaryCopy copy = new TemporaryCopy(getDirectory(targetFile))) {
                operations.renameFile(copy.copyFile(sourceFile, operations), targetFile);
            }
        }
        finishMove(sourceFile, targetFile);
    }

    @Override
    public boolean moveIfAbsent(String source, String target) throws IOException {
        Path sourceFile = root.resolve(source);
        Path targetFile = root.resolve(target);
        createDirectory(getDirectory(targetFile));
        if (exists(target)) {
            return false;
        }
        try {
            linkOrCopyFile(sourceFile, targetFile);
        } catch (FileAlreadyExistsException e) {
            return false;
        }
        finishMove(sourceFile, targetFile);
        return true;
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
    public void renameDirectory(String source, String target) throws IOException {
        if (exists(source)) {
            move(source, target);
        }
    }

    @Override
    public void deleteDirectory(String directory) throws IOException {
        if (exists(directory)) {
            try (Stream<Path> paths = Files.walk(root.resolve(directory))) {
                for (Path path : paths.toList().reversed()) {
                    Files.delete(path);
                }
            }
            syncDirectoryEntry(root.resolve(directory));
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
     * Creates {@code target} with the complete and durable contents of {@code source}. A volume without hard links has
     * no atomic check of the name, so there one of two simultaneous copies can replace the other.
     *
     * @throws FileAlreadyExistsException if {@code target} exists
     */
    private void linkOrCopyFile(Path source, Path target) throws IOException {
        if (tryLinkFile(source, target)) {
            return;
        }
        try (TemporaryCopy copy = new TemporaryCopy(getDirectory(target))) {
            Path copyFile = copy.copyFile(source, operations);
            if (!tryLinkFile(copyFile, target)) {
                Files.move(copyFile, target);
            }
        }
    }

    /** Returns false if the link is refused, as between two volumes or on a volume without hard links. */
    private boolean tryLinkFile(Path source, Path target) throws IOException {
        try {
            operations.linkFile(source, target);
            return true;
        } catch (FileAlreadyExistsException e) {
            throw e;
        } catch (FileSystemException e) {
            return false;
        }
    }

    private void finishMove(Path source, Path target) throws IOException {
        operations.syncPath(getDirectory(target));
        if (!getDirectory(source).equals(getDirectory(target))) {
            Files.deleteIfExists(source);
            operations.syncPath(getDirectory(source));
        }
    }

    /**
     * A directory that exists may still be unsynced, if its creator is another thread or a process that was killed. One
     * that was synced may have been removed by the operator.
     */
    private void createDirectory(Path directory) throws IOException {
        if (!directory.equals(root) && !(durableDirectories.contains(directory) && Files.isDirectory(directory))) {
            createDirectory(getDirectory(directory));
            syncDirectoryEntry(Files.createDirectories(directory));
            durableDirectories.add(directory);
        }
    }

    private static List<String> listEntries(Path directory, Predicate<BasicFileAttributes> filter) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(entry -> readAttributes(entry).filter(filter).isPresent())
                    .map(entry -> entry.getFileName().toString())
                    .sorted()
                    .toList();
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
