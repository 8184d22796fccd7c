package dev.mulberry.storage.history;

import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.FileSystem.OpenMode;
import dev.mulberry.storage.StorageFile;
import dev.mulberry.storage.history.HistoryGap.Cause;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One empty file for each gap of a log, named by the gap's last index and its cause. A gap is filled from its start, so
 * the next start finds it by verifying only the segment before that index.
 */
final class GapMarkers {
    private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{16})\\.(damaged|deferred|inherited)");

    /** Releases up to 0.6.0 wrote this one file for all gaps. */
    private static final String UNLOCATED_FILE_NAME = "damaged";

    private final NavigableMap<Long, Cause> causesByLastIndex = new TreeMap<>();
    private final FileSystem fileSystem;
    private final String directory;
    private boolean hasUnlocatedGaps;

    GapMarkers(FileSystem fileSystem, String directory, List<String> fileNames) {
        this.fileSystem = fileSystem;
        this.directory = directory;
        hasUnlocatedGaps = fileNames.contains(UNLOCATED_FILE_NAME);
        fileNames.stream()
                .map(FILE_NAME::matcher)
                .filter(Matcher::matches)
                .forEach(name -> causesByLastIndex.put(
                        HexFormat.fromHexDigitsToLong(name.group(1)),
                        Cause.valueOf(name.group(2).toUpperCase(Locale.ROOT))));
    }

    /** Returns whether a gap may end after {@code previousIndex} and at or before {@code lastIndex}. */
    boolean mayEndWithin(long previousIndex, long lastIndex) {
        return hasUnlocatedGaps
                || !causesByLastIndex
                        .subMap(previousIndex, /* fromInclusive= */ false, lastIndex, /* toInclusive= */ true)
                        .isEmpty();
    }

    /** Returns {@code gap}, which recovery has found, with the cause of its marker. */
    HistoryGap restoreCause(HistoryGap gap) {
        Map.Entry<Long, Cause> marker = causesByLastIndex.floorEntry(gap.last().index());
        if (marker == null || !gap.contains(marker.getKey())) {
            // Recovery may have cut the log inside the marked gap.
            marker = causesByLastIndex.ceilingEntry(gap.last().index());
        }
        return marker == null ? gap : new HistoryGap(gap.previous(), gap.last(), marker.getValue());
    }

    /** Durably adds the markers of {@code gaps}, and then deletes all others. */
    void recordGaps(List<HistoryGap> gaps) throws IOException {
        NavigableMap<Long, Cause> obsolete = new TreeMap<>(causesByLastIndex);
        for (HistoryGap gap : gaps) {
            long lastIndex = gap.last().index();
            if (obsolete.remove(lastIndex) == null) {
                try (StorageFile file = fileSystem.open(formatPath(lastIndex, gap.cause()), OpenMode.PACED)) {
                    file.sync();
                }
                causesByLastIndex.put(lastIndex, gap.cause());
            }
        }
        for (Map.Entry<Long, Cause> marker : obsolete.entrySet()) {
            fileSystem.delete(formatPath(marker.getKey(), marker.getValue()));
            causesByLastIndex.remove(marker.getKey());
        }
        if (hasUnlocatedGaps) {
            fileSystem.delete(directory + "/" + UNLOCATED_FILE_NAME);
            hasUnlocatedGaps = false;
        }
    }

    Stream<String> streamPaths() {
        return Stream.concat(
                causesByLastIndex.entrySet().stream().map(marker -> formatPath(marker.getKey(), marker.getValue())),
                hasUnlocatedGaps ? Stream.of(directory + "/" + UNLOCATED_FILE_NAME) : Stream.empty());
    }

    private String formatPath(long lastIndex, Cause cause) {
        return directory + "/" + HexFormat.of().toHexDigits(lastIndex) + "."
                + cause.name().toLowerCase(Locale.ROOT);
    }
}
