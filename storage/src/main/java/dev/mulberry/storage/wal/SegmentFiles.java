package dev.mulberry.storage.wal;

import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The pool of open segment files, ordered by the segment that each holds.
 *
 * <p>Files are filled with zeros once and then overwritten in rotation, and their names never change. A commit
 * therefore updates no file system metadata, which halves its latency.
 */
final class SegmentFiles implements Closeable {
    static final String DIRECTORY = "wal";
    /** The segment number of a file that holds none. Real numbers start at 1. */
    static final long UNUSED = 0;

    private static final int MAX_PREWRITE_BYTES = 1 << 20;

    /** The names that {@link #createFile} gives. It takes the lowest free number, so longer numbers are not its own. */
    private static final Pattern FILE_NAME = Pattern.compile("(0|[1-9][0-9]{0,4})\\.log");

    private record Entry(String path, StorageFile file, long segmentNumber) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private final FileSystem fileSystem;
    private boolean isDamaged;

    /** The files that the manifest counts. */
    private volatile List<String> recordedPaths = List.of();

    SegmentFiles(FileSystem fileSystem) {
        this.fileSystem = fileSystem;
    }

    /** Returns the files that have a segment file's name, in numerical order. */
    static List<String> listPaths(FileSystem fileSystem) throws IOException {
        return fileSystem.listFiles(DIRECTORY).stream()
                .filter(FILE_NAME.asMatchPredicate())
                .sorted(Comparator.comparingInt(String::length))
                .map(name -> DIRECTORY + "/" + name)
                .toList();
    }

    /** Adds an existing file that holds a newer segment than those added before. */
    void addExistingFile(String path, long segmentNumber) throws IOException {
        StorageFile file = fileSystem.open(path, OpenMode.DIRECT);
        entries.addLast(new Entry(path, file, segmentNumber));
        // The previous process may have died between a write and its sync, and replay has seen that write.
        file.sync();
    }

    /** Creates zero-filled files until there are {@code fileCount}. */
    void prewriteFiles(int fileCount, int segmentBytes) throws IOException {
        byte[] zeros = new byte[Math.min(segmentBytes, MAX_PREWRITE_BYTES)];
        while (entries.size() < fileCount) {
            entries.addFirst(createFile());
            StorageFile file = entries.getFirst().file;
            for (int position = 0; position < segmentBytes; position += zeros.length) {
                file.write(position, zeros, 0, Math.min(zeros.length, segmentBytes - position));
            }
            file.sync();
        }
        writeManifest();
    }

    /** Durably records whether the log is damaged, along with the files that are now in the pool. */
    void recordDamage(boolean isDamaged) throws IOException {
        this.isDamaged = isDamaged;
        writeManifest();
    }

    /**
     * Returns the file for a new segment: the oldest one if its segment is below {@code firstProtectedNumber}, and
     * otherwise a new one that grows as it is written.
     */
    StorageFile acquireFile(long segmentNumber, long firstProtectedNumber) throws IOException {
        if (canReuseOldestFile(firstProtectedNumber)) {
            return reuseOldestFile(segmentNumber);
        }
        Entry entry = createFile();
        entries.addLast(new Entry(entry.path, entry.file, segmentNumber));
        entry.file.sync();
        writeManifest();
        return entry.file;
    }

    boolean canReuseOldestFile(long firstProtectedNumber) {
        return entries.getFirst().segmentNumber < firstProtectedNumber;
    }

    /** Assigns the oldest file to a new segment, without I/O. Requires {@link #canReuseOldestFile}. */
    StorageFile reuseOldestFile(long segmentNumber) {
        Entry entry = entries.removeFirst();
        entries.addLast(new Entry(entry.path, entry.file, segmentNumber));
        return entry.file;
    }

    List<String> getRecordedPaths() {
        return recordedPaths;
    }

    /** Returns the path of the newest segment's file. */
    String getNewestPath() {
        return entries.getLast().path;
    }

    /** Thread-safe. */
    void verifyFilesExist() throws IOException {
        for (String path : recordedPaths) {
            if (!fileSystem.exists(path)) {
                throw new IOException(path + " was deleted while the write-ahead log was open");
            }
        }
    }

    /** Requires that every file of the pool is synced. */
    private void writeManifest() throws IOException {
        long totalBytes = 0;
        for (Entry entry : entries) {
            totalBytes += entry.file.getSizeBytes();
        }
        PoolManifest manifest = new PoolManifest(entries.size(), totalBytes, isDamaged);
        if (!manifest.equals(PoolManifest.readFrom(fileSystem))) {
            manifest.writeTo(fileSystem);
        }
        recordedPaths = entries.stream().map(Entry::path).toList();
    }

    private Entry createFile() throws IOException {
        for (int fileNumber = 0; ; fileNumber++) {
            String path = DIRECTORY + "/" + fileNumber + ".log";
            if (!fileSystem.exists(path)) {
                return new Entry(path, fileSystem.open(path, OpenMode.DIRECT), UNUSED);
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (Entry entry : entries) {
            entry.file.close();
        }
    }
}
