package dev.mulberry.storage.history;

import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segment files of one origin log, oldest first. Each change to the set is durable when its method returns. */
final class SegmentDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentDirectory.class);

    /** Its presence makes the next start verify the whole log. */
    private static final String DAMAGE_MARKER = "/damaged";

    private final List<Segment> segments;
    private final FileSystem fileSystem;
    private final String logName;
    private final String directory;

    SegmentDirectory(FileSystem fileSystem, int shardId, int origin) throws IOException {
        this.fileSystem = fileSystem;
        logName = formatLogName(shardId, origin);
        directory = ShardHistory.formatDirectory(shardId, origin);
        segments = parseFileNames(directory, Segment::parseFileName);
    }

    static String formatLogName(int shardId, int origin) {
        return shardId + "-" + origin;
    }

    List<Segment> getSegments() {
        return segments;
    }

    BlockCursor openCursor(Segment segment) throws IOException {
        return new BlockCursor(fileSystem.open(segment.formatPath(directory), OpenMode.READ), segment);
    }

    /** Lists the archive anew, because the operator removes and restores its files. Those of two replicas may overlap. */
    List<ArchivedSegment> listArchivedSegments() throws IOException {
        return parseFileNames(getArchiveDirectory(), ArchivedSegment::parseFileName);
    }

    BlockCursor openArchivedCursor(ArchivedSegment archived) throws IOException {
        String path = getArchiveDirectory() + "/" + archived.fileName();
        return new BlockCursor(fileSystem.open(path, OpenMode.READ), archived.segment());
    }

    StorageFile openLastSegment() throws IOException {
        return fileSystem.open(segments.getLast().formatPath(directory), OpenMode.PACED);
    }

    /** Adds an empty segment, which {@link #openLastSegment} creates and that file's first sync makes durable. */
    void startSegment(Segment segment) {
        segments.add(segment);
    }

    /** Atomically adds a segment with {@code contents}, replacing the last one if that is the same segment. */
    void installSegment(Segment segment, byte[] contents) throws IOException {
        String partialPath = directory + "/partial";
        writeFile(partialPath, contents);
        fileSystem.move(partialPath, segment.formatPath(directory));
        if (!segments.getLast().equals(segment)) {
            segments.add(segment);
        }
    }

    void deleteLastSegment() throws IOException {
        fileSystem.delete(segments.removeLast().formatPath(directory));
    }

    void deleteAllSegments() throws IOException {
        while (!segments.isEmpty()) {
            deleteLastSegment();
        }
    }

    void archiveFirstSegment(long lastIndex) throws IOException {
        Segment segment = segments.getFirst();
        fileSystem.move(
                segment.formatPath(directory),
                getArchiveDirectory() + "/" + ArchivedSegment.formatFileName(segment, lastIndex));
        segments.removeFirst();
    }

    /**
     * Returns false, and keeps the segment, if the archive does not take it. The nodes of a site may share one archive
     * volume, so its failure must not stop them.
     */
    boolean tryArchiveFirstSegment(long lastIndex) throws IOException {
        try {
            archiveFirstSegment(lastIndex);
            return true;
        } catch (IOException e) {
            if (!fileSystem.exists(segments.getFirst().formatPath(directory))) {
                throw e;
            }
            LOGGER.warn(
                    "cannot write to {}, so expired segments stay in {} until the next snapshot: {}",
                    getArchiveDirectory(),
                    directory,
                    e.toString());
            return false;
        }
    }

    /** Sets a segment aside instead of deleting it, in case no peer has an intact copy of its events. */
    void quarantineLastSegment() throws IOException {
        Segment segment = segments.removeLast();
        fileSystem.move(segment.formatPath(directory), getQuarantinePath(segment));
    }

    /** Keeps a copy of the last segment before its end is cut off. */
    void copyLastSegmentToQuarantine() throws IOException {
        try (StorageFile file = openLastSegment()) {
            writeFile(getQuarantinePath(segments.getLast()), file.readExactly(0, (int) file.getSizeBytes()));
        }
    }

    boolean hasDamageMarker() {
        return fileSystem.exists(directory + DAMAGE_MARKER);
    }

    void createDamageMarker() throws IOException {
        writeFile(directory + DAMAGE_MARKER, new byte[0]);
    }

    void deleteDamageMarker() throws IOException {
        fileSystem.delete(directory + DAMAGE_MARKER);
    }

    private <T> List<T> parseFileNames(String path, Function<String, @Nullable T> parser) throws IOException {
        return fileSystem.listFiles(path).stream()
                .map(parser)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private String getArchiveDirectory() {
        return "archive/" + logName;
    }

    private String getQuarantinePath(Segment segment) {
        return segment.formatPath("quarantine/" + logName);
    }

    private void writeFile(String path, byte[] contents) throws IOException {
        try (StorageFile file = fileSystem.open(path, OpenMode.PACED)) {
            file.truncate(0);
            file.write(0, contents, 0, contents.length);
            file.sync();
        }
    }
}
