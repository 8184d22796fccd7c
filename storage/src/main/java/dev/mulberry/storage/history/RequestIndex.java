package dev.mulberry.storage.history;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the search for one request pass over the parts of a log that cannot refer to it. Each file has the
 * {@link IdRanges} of an aligned range of events, and 16 adjacent ranges make one of the next level, so a search reads
 * a number of files that grows with the logarithm of the log's length. See journal/decisions/request-index.md.
 *
 * <p>The files can be recomputed, so they are not synced, and a search scans the events of a missing or damaged one.
 * All methods block.
 */
final class RequestIndex {
    /** The events after {@code previousIndex} through {@code lastIndex}. */
    record Range(long previousIndex, long lastIndex) {
        long getEventCount() {
            return lastIndex - previousIndex;
        }
    }

    private static final int FAN_OUT = 16;
    private static final int LEVEL_COUNT = 6;
    private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{16})-([0-9a-f]{16})\\.ids");

    private final NavigableSet<Range> ranges =
            new TreeSet<>(Comparator.comparingLong(Range::lastIndex).thenComparingLong(Range::previousIndex));
    private final FileSystem fileSystem;
    private final String directory;

    RequestIndex(FileSystem fileSystem, String logDirectory) throws IOException {
        this.fileSystem = fileSystem;
        directory = logDirectory + "/ids";
        fileSystem.listFiles(directory).stream()
                .map(FILE_NAME::matcher)
                .filter(Matcher::matches)
                .forEach(name -> ranges.add(new Range(
                        HexFormat.fromHexDigitsToLong(name.group(1)), HexFormat.fromHexDigitsToLong(name.group(2)))));
    }

    List<String> listPaths() {
        return ranges.stream().map(this::formatPath).toList();
    }

    /** Deletes the files of the ranges that end at or before {@code startIndex}, or after {@code lastIndex}. */
    void retainRanges(long startIndex, long lastIndex) throws IOException {
        while (!ranges.isEmpty() && ranges.getFirst().lastIndex() <= startIndex) {
            deleteRange(ranges.getFirst());
        }
        while (!ranges.isEmpty() && ranges.getLast().lastIndex() > lastIndex) {
            deleteRange(ranges.getLast());
        }
    }

    /** Deletes the files of the ranges that begin before {@code startIndex}, which omit the ids of expired events. */
    void deleteRangesBefore(long startIndex) throws IOException {
        for (Range range : List.copyOf(ranges)) {
            if (range.previousIndex() < startIndex) {
                deleteRange(range);
            }
        }
    }

    /**
     * Returns the first index from {@code fromIndex} whose event may refer to the request. {@code account} is
     * {@link HistoryEvent#NO_KEY} for any.
     */
    long findFirstCandidate(long fromIndex, int leafEventCount, int account, long requestId) throws IOException {
        long index = fromIndex;
        for (int level = LEVEL_COUNT - 1; level >= 0; level--) {
            Range range = computeRange(index, leafEventCount, level);
            ByteBuffer rows = readRows(range);
            if (rows != null && !IdRanges.mayContain(rows, account, requestId)) {
                index = range.lastIndex() + 1;
                // A higher level differs only if the index has left its range.
                while (level < LEVEL_COUNT
                        && (index - 1) % computeRange(1, leafEventCount, level).lastIndex() == 0) {
                    level++;
                }
            }
        }
        return index;
    }

    /**
     * Returns the newest range of the lowest level that lies between the limits, has no file, and passes
     * {@code filter}.
     */
    Optional<Range> findMissingLeaf(long startIndex, long lastIndex, int leafEventCount, Predicate<Range> filter) {
        return LongStream.iterate(
                        lastIndex - lastIndex % leafEventCount, end -> end > startIndex, end -> end - leafEventCount)
                .mapToObj(end -> new Range(end - leafEventCount, end))
                .filter(range -> !ranges.contains(range) && filter.test(range))
                .findFirst();
    }

    /**
     * Stores a range of the lowest level, and each higher one that it completes. Events up to {@code startIndex} have
     * expired.
     */
    void addRange(Range range, IdRanges ids, long startIndex) throws IOException {
        try (StorageFile file = fileSystem.open(formatPath(range), OpenMode.PACED)) {
            byte[] bytes = ids.encodeFile();
            file.truncate(0);
            file.write(0, bytes, 0, bytes.length);
        }
        ranges.add(range);
        long eventCount = range.getEventCount();
        Range parent = computeRange(range.lastIndex(), eventCount, 1);
        List<Range> children = LongStream.iterate(
                        parent.lastIndex(),
                        end -> end > Math.max(startIndex, parent.previousIndex()),
                        end -> end - eventCount)
                .mapToObj(end -> new Range(end - eventCount, end))
                .toList();
        if (ranges.containsAll(children)) {
            IdRanges merged = new IdRanges();
            for (Range child : children) {
                ByteBuffer rows = readRows(child);
                if (rows == null) {
                    return;
                }
                merged.addRows(rows);
            }
            addRange(parent, merged, startIndex);
        }
    }

    private static Range computeRange(long index, long leafEventCount, int level) {
        long eventCount = leafEventCount * Math.powExact((long) FAN_OUT, level);
        long previousIndex = (index - 1) / eventCount * eventCount;
        return new Range(previousIndex, previousIndex + eventCount);
    }

    /** Returns null if the range has no intact file, and deletes a damaged one. */
    private @Nullable ByteBuffer readRows(Range range) throws IOException {
        if (!ranges.contains(range)) {
            return null;
        }
        ByteBuffer rows = null;
        if (fileSystem.exists(formatPath(range))) {
            try (StorageFile file = fileSystem.open(formatPath(range), OpenMode.READ)) {
                rows = IdRanges.decodeRows(file.readExactly(0, Math.toIntExact(file.getSizeBytes())));
            } catch (CorruptDataException _) {
                // The events are scanned instead.
            }
        }
        if (rows == null) {
            deleteRange(range);
        }
        return rows;
    }

    private void deleteRange(Range range) throws IOException {
        fileSystem.delete(formatPath(range));
        ranges.remove(range);
    }

    private String formatPath(Range range) {
        HexFormat hex = HexFormat.of();
        return directory + "/" + hex.toHexDigits(range.previousIndex()) + "-" + hex.toHexDigits(range.lastIndex())
                + ".ids";
    }
}
