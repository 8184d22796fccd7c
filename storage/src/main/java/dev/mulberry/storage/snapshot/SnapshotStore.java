package dev.mulberry.storage.snapshot;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The latest snapshot of each group. A new one replaces the old atomically, and only once it is durable.
 *
 * <p>Contents are compressed, because state tables are mostly zeros and the disk is shared with commits. All methods
 * block. The store keeps no state of its own, so different groups may use it from different threads.
 */
public final class SnapshotStore {
    private static final String DIRECTORY = "snapshots";
    private static final String CURRENT_SUFFIX = ".snapshot";
    private static final String PARTIAL_SUFFIX = ".partial";
    private static final String INCOMING_SUFFIX = ".incoming";
    private static final Pattern FILE_NAME = Pattern.compile("[0-9]+\\.(snapshot|partial|incoming)");
    private static final int CHECKSUM_READ_BYTES = 64 * 1024;

    /** Produces a snapshot's contents. The stream is buffered. */
    @FunctionalInterface
    public interface ContentWriter {
        void writeTo(OutputStream output) throws IOException;
    }

    /** Consumes contents whose checksum has already been verified. The stream is buffered. */
    @FunctionalInterface
    public interface ContentReader<T> {
        T readFrom(InputStream input) throws IOException;
    }

    private final FileSystem fileSystem;

    public SnapshotStore(FileSystem fileSystem) {
        this.fileSystem = fileSystem;
    }

    /** Durably replaces the snapshot of {@code group}. The replaced file is overwritten by the next call. */
    public void write(int group, ContentWriter writer) throws IOException {
        write(group, writer, /* recyclesReplacedFile= */ true);
    }

    /** Unless {@code recyclesReplacedFile}, the replaced file keeps its contents for those who have it open. */
    void write(int group, ContentWriter writer, boolean recyclesReplacedFile) throws IOException {
        String path = getPath(group, PARTIAL_SUFFIX);
        try (StorageFile file = fileSystem.open(path, OpenMode.PACED)) {
            ContentOutputStream output = new ContentOutputStream(file);
            writer.writeTo(output);
            output.finishFile();
            file.sync();
        }
        if (recyclesReplacedFile) {
            fileSystem.moveAndRecycle(path, getPath(group, CURRENT_SUFFIX));
        } else {
            fileSystem.move(path, getPath(group, CURRENT_SUFFIX));
        }
    }

    /**
     * Reads the snapshot of {@code group}, or returns null if it has none.
     *
     * @throws CorruptDataException if it is damaged; {@code reader} is then not called
     */
    public <T> @Nullable T read(int group, ContentReader<T> reader) throws IOException {
        String path = getPath(group, CURRENT_SUFFIX);
        return fileSystem.exists(path) ? readFile(path, reader) : null;
    }

    /** Opens the snapshot file of {@code group} for reading, or returns null if it has none. */
    @Nullable
    StorageFile openCurrent(int group) throws IOException {
        String path = getPath(group, CURRENT_SUFFIX);
        return fileSystem.exists(path) ? fileSystem.open(path, OpenMode.READ) : null;
    }

    long getUsableBytes() throws IOException {
        return fileSystem.getUsableBytes();
    }

    /** Stores the next chunk of an incoming snapshot beside the current one. Offset 0 starts a new transfer. */
    public void writeIncomingChunk(int group, long offset, byte[] bytes) throws IOException {
        try (StorageFile file = fileSystem.open(getPath(group, INCOMING_SUFFIX), OpenMode.PACED)) {
            file.truncate(offset);
            file.write(offset, bytes, 0, bytes.length);
        }
    }

    /**
     * Reads the completely received snapshot without installing it.
     *
     * @throws CorruptDataException if it is damaged or incomplete
     */
    public <T> T readIncoming(int group, ContentReader<T> reader) throws IOException {
        return readFile(getPath(group, INCOMING_SUFFIX), reader);
    }

    /** Durably makes the snapshot that {@link #readIncoming} verified the current one. */
    public void commitIncoming(int group) throws IOException {
        String path = getPath(group, INCOMING_SUFFIX);
        try (StorageFile file = fileSystem.open(path, OpenMode.READ)) {
            file.sync();
        }
        fileSystem.move(path, getPath(group, CURRENT_SUFFIX));
    }

    /** Returns the paths of the store's files, without the other files of its directory. */
    public List<String> listPaths() throws IOException {
        return fileSystem.listFiles(DIRECTORY).stream()
                .filter(FILE_NAME.asMatchPredicate())
                .map(name -> DIRECTORY + "/" + name)
                .toList();
    }

    /** Deletes the snapshot of {@code group}, but not one that is being received. */
    public void deleteCurrent(int group) throws IOException {
        fileSystem.delete(getPath(group, CURRENT_SUFFIX));
    }

    /** Deletes every file of a group that has left this node. */
    public void delete(int group) throws IOException {
        for (String suffix : List.of(CURRENT_SUFFIX, PARTIAL_SUFFIX, INCOMING_SUFFIX)) {
            fileSystem.delete(getPath(group, suffix));
        }
    }

    private <T> T readFile(String path, ContentReader<T> reader) throws IOException {
        try (StorageFile file = fileSystem.open(path, OpenMode.READ)) {
            SnapshotTrailer trailer = SnapshotTrailer.readFrom(file);
            CRC32C checksum = new CRC32C();
            for (long position = 0; position < trailer.contentBytes(); position += CHECKSUM_READ_BYTES) {
                checksum.update(file.readExactly(
                        position, (int) Math.min(CHECKSUM_READ_BYTES, trailer.contentBytes() - position)));
            }
            if ((int) checksum.getValue() != trailer.contentChecksum()) {
                throw new CorruptDataException(path + " does not match its checksum");
            }
            try (InputStream input = new BufferedInputStream(new ZstdInputStreamNoFinalizer(
                    new ContentInputStream(file, trailer.contentBytes()), RecyclingBufferPool.INSTANCE))) {
                return reader.readFrom(input);
            }
        }
    }

    private static String getPath(int group, String suffix) {
        return DIRECTORY + "/" + group + suffix;
    }
}
