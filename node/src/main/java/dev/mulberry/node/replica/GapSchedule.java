package dev.mulberry.node.replica;

import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryGap;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.history.OriginLog;
import dev.mulberry.storage.history.ShardHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Orders the fetches of a history that starts at a snapshot. Shipping, failovers and resends read recent events, so
 * those come first.
 *
 * <p>A log is read and stored only forwards. A long gap is therefore split at an <em>anchor</em>, an event that is as
 * far before the gap's end as that is before the log's. The ranges double, and an event waits for at most three times
 * as many as follow it.
 */
final class GapSchedule {
    private record Fetch(HistoryRange range, long laterEventCount) {}

    private final int minRangeEventCount;

    /** By origin, the index of the requested anchor, or 0. */
    private final long[] anchorIndexes;

    /** By origin, the last index that a peer has archived. An archive is read oldest first. */
    private final long[] archivedIndexes;

    GapSchedule(int originCount, int minRangeEventCount) {
        this.minRangeEventCount = minRangeEventCount;
        anchorIndexes = new long[originCount];
        archivedIndexes = new long[originCount];
    }

    void recordArchivedIndex(int origin, long index) {
        archivedIndexes[origin] = Math.max(archivedIndexes[origin], index);
    }

    boolean isArchivedByPeer(HistoryRange gap) {
        return gap.fromIndex() <= archivedIndexes[gap.origin()];
    }

    /**
     * Returns the ranges to fetch for the gaps that are no damage, newest first. Each whole gap follows, for a source
     * that has its start and lacks its anchor.
     */
    List<HistoryRange> listRanges(ShardHistory files) {
        List<Fetch> fetches = new ArrayList<>();
        List<HistoryRange> wholeGaps = new ArrayList<>();
        for (int origin = 0; origin < anchorIndexes.length; origin++) {
            OriginLog log = files.getLog(origin);
            boolean mayHaveAnchor = true;
            for (HistoryGap gap : log.getGaps().reversed()) {
                if (gap.cause() != HistoryGap.Cause.DAMAGED) {
                    wholeGaps.add(HistoryRange.ofGap(origin, gap));
                    long laterEventCount = log.getLastIndex() - gap.last().index();
                    long rangeEventCount = Math.max(minRangeEventCount, laterEventCount);
                    long fromIndex = gap.getFirstIndex();
                    if (gap.getEventCount() > 2 * rangeEventCount && gap.last().index() > archivedIndexes[origin]) {
                        if (!mayHaveAnchor) {
                            continue;
                        }
                        mayHaveAnchor = false;
                        fromIndex = chooseAnchor(origin, gap, rangeEventCount);
                    }
                    fetches.add(new Fetch(
                            new HistoryRange(origin, fromIndex, gap.last().index()), laterEventCount));
                }
            }
        }
        fetches.sort(Comparator.comparingLong(Fetch::laterEventCount));
        return Stream.concat(fetches.stream().map(Fetch::range), wholeGaps.stream())
                .distinct()
                .toList();
    }

    /** Splits the gap of {@code log} at {@code event}, and returns true, if that is the requested anchor. */
    boolean trySplitGap(int origin, OriginLog log, HistoryEvent event) {
        if (event.getIndex() != anchorIndexes[origin]) {
            return false;
        }
        anchorIndexes[origin] = 0;
        log.splitGap(new IndexAndHash(event.getIndex(), event.getRunningHash()));
        return true;
    }

    /**
     * Splits a gap of {@code log} where a peer's stored events begin. A peer that is itself fetching fills its gap
     * towards that position, so an anchor just before it would be the last event to become available.
     */
    void splitAtPeerGapEnd(int origin, OriginLog log, IndexAndHash position) {
        if (!log.isStartUnknown()
                && log.getGaps().stream()
                        .anyMatch(gap -> gap.contains(position.index())
                                && position.index() < gap.last().index())) {
            anchorIndexes[origin] = 0;
            log.splitGap(position);
        }
    }

    /** An anchor stays while the log grows, so that the answer to an earlier request still counts. */
    private long chooseAnchor(int origin, HistoryGap gap, long rangeEventCount) {
        if (!gap.contains(anchorIndexes[origin])
                || anchorIndexes[origin] == gap.last().index()) {
            anchorIndexes[origin] = gap.last().index() - rangeEventCount;
        }
        return anchorIndexes[origin];
    }
}
