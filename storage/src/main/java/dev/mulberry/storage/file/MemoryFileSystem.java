package dev.mulberry.storage.file;

import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;

/**
 * A deterministic in-memory disk that can fail in the ways a real one does. Threads may use different files at once;
 * injecting faults is single-threaded.
 *
 * <p>Unsynced writes are visible to readers and outlive a process crash, as in a page cache; only {@link #losePower}
 * and a failed sync lose them.
 */
public final class MemoryFileSystem implements FileSystem {
    private final NavigableMap<String, MemoryFile> files = new ConcurrentSkipListMap<>();
    private long capacityBytes = Long.MAX_VALUE;
    private long remainingChangeCount = Long.MAX_VALUE;
    private boolean shouldFailNextSync;
    private long readBytes;

    @Override
    public StorageFile open(String path, OpenMode mode) throws IOException {
        if (mode == OpenMode.READ && !exists(path)) {
            throw new NoSuchFileException(path);
        }
        return new Handle(path, files.computeIfAbsent(path, _ -> new MemoryFile(new byte[0])));
    }

    @Override
    public boolean exists(String path) {
        return files.containsKey(path);
    }

    @Override
    public List<String> listFiles(String directory) {
        String prefix = directory + "/";
        return listPaths(prefix).stream()
                .map(path -> path.substring(prefix.length()))
                .filter(name -> !name.contains("/"))
                .toList();
    }

    @Override
    public List<String> listDirectories() {
        return files.keySet().stream()
                .filter(path -> path.contains("/"))
                .map(path -> path.substring(0, path.indexOf('/')))
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public long getModificationStamp(String path) throws IOException {
        if (!exists(path)) {
            throw new NoSuchFileException(path);
        }
        return Arrays.hashCode(getContents(path));
    }

    @Override
    public void move(String source, String target) throws IOException {
        beginChange(source);
        MemoryFile file = files.remove(source);
        if (file == null) {
            throw new NoSuchFileException(source);
        }
        files.put(target, file);
    }

    @Override
    public boolean moveIfAbsent(String source, String target) throws IOException {
        if (exists(target)) {
            return false;
        }
        move(source, target);
        return true;
    }

    @Override
    public void moveAndRecycle(String source, String target) throws IOException {
        MemoryFile replaced = files.get(target);
        move(source, target);
        if (replaced != null) {
            files.put(source, replaced);
        }
    }

    @Override
    public void delete(String path) throws IOException {
        beginChange(path);
        files.remove(path);
    }

    @Override
    public void renameDirectory(String source, String target) throws IOException {
        beginChange(source);
        listPaths(source + "/")
                .forEach(path -> files.put(target + path.substring(source.length()), files.remove(path)));
    }

    @Override
    public void deleteDirectory(String directory) throws IOException {
        for (String path : listPaths(directory + "/")) {
            delete(path);
        }
    }

    @Override
    public long getUsableBytes() {
        return Math.max(0, capacityBytes - getUsedBytes());
    }

    @Override
    public int getBlockBytes() {
        return MemoryFile.SECTOR_BYTES;
    }

    /** Returns the total length of all reads so far. */
    public long getReadBytes() {
        return readBytes;
    }

    public long getUsedBytes() {
        return files.values().stream().mapToLong(MemoryFile::getSize).sum();
    }

    /** Returns the sorted paths of all files, at any depth, that start with {@code prefix}. */
    public List<String> listPaths(String prefix) {
        return List.copyOf(files.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
    }

    /** Returns a copy of the contents of an existing file. */
    public byte[] getContents(String path) {
        return getFile(path).copyContents();
    }

    /** Durably creates or replaces a file. Open handles keep the replaced file. */
    public void setContents(String path, byte[] contents) {
        files.put(path, new MemoryFile(contents));
    }

    /** Removes a file, whatever faults are injected. Open handles keep it. */
    public void removeFile(String path) {
        files.remove(path);
    }

    /** Makes each read of the byte at {@code position} fail, as a bad sector does. */
    public void failReadsAt(String path, long position) {
        getFile(path).setUnreadablePosition(position);
    }

    /** Inverts one bit of an existing file, also for open handles. */
    public void flipBit(String path, long bitIndex) {
        getFile(path).flipBit(bitIndex);
    }

    /**
     * Flips a bit in, overwrites a range of, or shortens one random non-empty file of a stopped node.
     *
     * @return false if no such file's path starts with {@code prefix}
     */
    public boolean damageRandomFile(String prefix, RandomGenerator random) {
        List<String> paths = listPaths(prefix).stream()
                .filter(path -> getFile(path).getSize() > 0)
                .toList();
        if (paths.isEmpty()) {
            return false;
        }
        String path = paths.get(random.nextInt(paths.size()));
        byte[] contents = getContents(path);
        int start = random.nextInt(contents.length);
        int end = Math.min(contents.length, start + 1 + random.nextInt(getBlockBytes()));
        switch (random.nextInt(3)) {
            case 0 -> contents[start] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            case 1 -> Arrays.fill(contents, start, end, (byte) random.nextInt(-1, 1));
            default -> contents = Arrays.copyOf(contents, start);
        }
        setContents(path, contents);
        return true;
    }

    /** Makes writes fail that would grow the total size of all files beyond {@code capacityBytes}. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Sets whether the next sync of any file fails and drops that file's unsynced writes. Later syncs succeed. */
    public void setFailNextSync(boolean shouldFail) {
        shouldFailNextSync = shouldFail;
    }

    /** Allows only {@code changeCount} more writes, truncations, syncs, moves and deletions, to stop a task midway. */
    public void failAfterChanges(long changeCount) {
        remainingChangeCount = changeCount;
    }

    /** Keeps none, some or all of each file's unsynced sectors, as chosen by {@code random}. */
    public void losePower(RandomGenerator random) {
        files.values().forEach(file -> file.tearUnsyncedChanges(random));
    }

    /** Returns an independent disk with the current contents and no injected fault, like a backup. */
    public MemoryFileSystem copy() {
        MemoryFileSystem copy = new MemoryFileSystem();
        files.forEach((path, file) -> copy.setContents(path, file.copyContents()));
        return copy;
    }

    private void beginChange(String path) throws IOException {
        if (remainingChangeCount-- <= 0) {
            throw new IOException(path + ": No such device");
        }
    }

    private MemoryFile getFile(String path) {
        return Objects.requireNonNull(files.get(path), () -> "no such file: " + path);
    }

    private final class Handle implements StorageFile {
        private final String path;
        private final MemoryFile file;

        Handle(String path, MemoryFile file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public int read(long position, byte[] destination, int offset, int length) throws IOException {
            readBytes += length;
            return file.read(position, destination, offset, length);
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            beginChange(path);
            long growthBytes = position + length - file.getSize();
            if (capacityBytes != Long.MAX_VALUE && growthBytes > getUsableBytes()) {
                throw new IOException(path + ": No space left on device");
            }
            file.write(Math.toIntExact(position), source, offset, length);
        }

        @Override
        public void sync() throws IOException {
            beginChange(path);
            if (shouldFailNextSync) {
                shouldFailNextSync = false;
                file.discardUnsyncedChanges();
                throw new IOException(path + ": Input/output error");
            }
            file.sync();
        }

        @Override
        public void truncate(long sizeBytes) throws IOException {
            beginChange(path);
            file.truncate(sizeBytes);
        }

        @Override
        public long getSizeBytes() {
            return file.getSize();
        }

        @Override
        public void close() {}
    }
}
