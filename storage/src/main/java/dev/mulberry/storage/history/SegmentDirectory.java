package dev.mulberry.storage.history;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.FormatHeader;
import dev.mulberry.storage.Quarantine;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The segment files of one origin log, oldest first. Each change to the set is durable when its method returns. */
final class SegmentDirectory {

    /** Holds the position through which events have expired, which tells retention from a missing file. */
    private static final String START_FILE = "/start";

    private static final FormatHeader START_FORMAT =
            new FormatHeader("history start", 0x5453484D, 1, IndexAndHash.SIZE_BYTES);

    private final List<Segment> segments;
    private final GapMarkers gapMarkers;
    private final RequestIndex requestIndex;
    private final FileSystem fileSystem;
    private final String logName;
    private final String directory;
    private @Nullable IndexAndHash recordedStart;

    SegmentDirectory(FileSystem fileSystem, int shardId, int origin) throws IOException {
        this.fileSystem = fileSystem;
        logName = formatLogName(shardId, origin);
        directory = ShardHistory.formatDirectory(shardId, origin);
        List<String> fileNames = fileSystem.listFiles(directory);
        gapMarkers = new GapMarkers(fileSystem, directory, fileNames);
        requestIndex = new RequestIndex(fileSystem, directory);
        segments = fileNames.stream()
                .map(Segment::parseFileName)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(ArrayList::new));
        recordedStart = readStartPosition();
    }

    static String formatLogName(int shardId, int origin) {
        return shardId + "-" + origin;
    }

    /** Returns the directory, on the data volume, in which expired segments wait for the {@link HistoryArchive}. */
    static String formatExpiredDirectory(String logName) {
        return "history/" + logName + "/expired";
    }

    String getLogName() {
        return logName;
    }

    List<Segment> getSegments() {
        return segments;
    }

    /** Returns the paths of the log's files, in an order in which they can be removed. */
    List<String> listPaths() {
        return Stream.of(
                        requestIndex.listPaths().stream(),
                        Stream.of(directory + START_FILE).filter(fileSystem::exists),
                        gapMarkers.streamPaths(),
                        segments.reversed().stream().map(segment -> segment.formatPath(directory)))
                .flatMap(paths -> paths)
                .toList();
    }

    boolean hasExpiredSegments() throws IOException {
        return !fileSystem.listFiles(formatExpiredDirectory(logName)).isEmpty();
    }

    boolean isStartRecorded() {
        return recordedStart != null;
    }

    IndexAndHash getStartPosition() {
        return Objects.requireNonNullElse(recordedStart, IndexAndHash.START);
    }

    void recordStartPosition(IndexAndHash position) throws IOException {
        if (!position.equals(recordedStart)) {
            START_FORMAT.replaceFile(fileSystem, directory + START_FILE, fields -> {
                position.encode(fields);
                return fields;
            });
            recordedStart = position;
        }
    }

    boolean hasFile(Segment segment) {
        return fileSystem.exists(segment.formatPath(directory));
    }

    BlockCursor openCursor(Segment segment) throws IOException {
        return new BlockCursor(fileSystem.open(segment.formatPath(directory), OpenMode.READ), segment);
    }

    StorageFile openSegment(Segment segment) throws IOException {
        return fileSystem.open(segment.formatPath(directory), OpenMode.PACED);
    }

    /** Adds an empty segment, which {@link #openSegment} creates and that file's first sync makes durable. */
    void startSegment(Segment segment) {
        segments.add(segment);
    }

    /** Atomically adds a segment with {@code contents}, or replaces the contents of that segment. */
    void installSegment(Segment segment, byte[] contents) throws IOException {
        String partialPath = directory + "/partial";
        writeFile(partialPath, contents);
        fileSystem.move(partialPath, segment.formatPath(directory));
        if (!segments.contains(segment)) {
            segments.add(segment);
            segments.sort(Comparator.comparingLong(other -> other.previous().index()));
        }
    }

    void deleteSegment(Segment segment) throws IOException {
        fileSystem.delete(segment.formatPath(directory));
        segments.remove(segment);
    }

    /** Hands the first segment, which ends at {@code lastIndex}, to the archive. The recorded start must cover it. */
    void expireFirstSegment(long lastIndex) throws IOException {
        Segment segment = segments.removeFirst();
        if (hasFile(segment)) {
            fileSystem.move(
                    segment.formatPath(directory),
                    formatExpiredDirectory(logName) + "/" + ArchivedSegment.formatFileName(segment, lastIndex));
        }
    }

    /** Sets a segment aside instead of deleting it, in case no peer has an intact copy of its events. */
    void quarantineSegment(Segment segment) throws IOException {
        Quarantine.moveFile(fileSystem, segment.formatPath(directory), segment.formatPath(logName));
        segments.remove(segment);
    }

    RequestIndex getRequestIndex() {
        return requestIndex;
    }

    GapMarkers getGapMarkers() {
        return gapMarkers;
    }

    private @Nullable IndexAndHash readStartPosition() throws IOException {
        try {
            return fileSystem.exists(directory + START_FILE)
                    ? IndexAndHash.decode(START_FORMAT.readFile(fileSystem, directory + START_FILE))
                    : null;
        } catch (CorruptDataException _) {
            return null;
        }
    }

    private void writeFile(String path, byte[] contents) throws IOException {
        try (StorageFile file = fileSystem.open(path, OpenMode.PACED)) {
            file.truncate(0);
            file.write(0, contents, 0, contents.length);
            file.sync();
        }
    }
}
