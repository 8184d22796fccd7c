package dev.mulberry.storage.wal;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Tracks which sealed segments each group still needs. A group <em>pins</em> every segment from the one with its oldest
 * unreleased record onwards. The writer adds and removes segments; any thread may query and release.
 */
final class SegmentPins {
    /** Below every real position, including the 0 of replayed records. */
    private static final long NO_POSITION = -1;

    private final AtomicLongArray releasedPositions = new AtomicLongArray(createPositionTable());
    /** For each sealed live segment, oldest first: the position of each group's last record in it or before it. */
    private volatile long[][] lastPositionsBySegment = new long[0][];

    /** Returns a table indexed by group, in which no group has a record. */
    static long[] createPositionTable() {
        long[] positions = new long[WriteAheadLog.MAX_GROUP_COUNT];
        Arrays.fill(positions, NO_POSITION);
        return positions;
    }

    void release(int group, long position) {
        releasedPositions.accumulateAndGet(group, position, Math::max);
    }

    int getSealedSegmentCount() {
        return lastPositionsBySegment.length;
    }

    int getPinnedSegmentCount(int group) {
        long[][] segments = lastPositionsBySegment;
        long releasedPosition = releasedPositions.get(group);
        int unpinnedCount = 0;
        while (unpinnedCount < segments.length && segments[unpinnedCount][group] <= releasedPosition) {
            unpinnedCount++;
        }
        return segments.length - unpinnedCount;
    }

    int getMaxPinnedSegmentCount() {
        int maxCount = 0;
        for (int group = 0; group < WriteAheadLog.MAX_GROUP_COUNT; group++) {
            maxCount = Math.max(maxCount, getPinnedSegmentCount(group));
        }
        return maxCount;
    }

    void addSealedSegment(long[] lastPositionsByGroup) {
        long[][] segments = Arrays.copyOf(lastPositionsBySegment, getSealedSegmentCount() + 1);
        segments[segments.length - 1] = lastPositionsByGroup.clone();
        lastPositionsBySegment = segments;
    }

    void removeUnpinnedSegments() {
        long[][] segments = lastPositionsBySegment;
        lastPositionsBySegment =
                Arrays.copyOfRange(segments, segments.length - getMaxPinnedSegmentCount(), segments.length);
    }
}
