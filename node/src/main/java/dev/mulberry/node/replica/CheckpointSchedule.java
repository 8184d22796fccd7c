package dev.mulberry.node.replica;

import java.util.Arrays;

/**
 * Spaces the checkpoints of one loop's groups evenly over the write-ahead log.
 *
 * <p>The groups share the log, so with one threshold they would all fall due together, and their snapshots would slow
 * the commits for seconds; see journal/decisions/checkpoint-schedule.md. Instead, a round takes half of the log, and
 * each checkpoint starts as late as that spacing allows if no group is to pin more than five eighths.
 */
final class CheckpointSchedule {
    private static final double ROUND_FRACTION = 1.0 / 2;
    private static final double MAX_PINNED_FRACTION = 5.0 / 8;

    private final long logBytes;
    private final int segmentCount;
    private long nextWrittenBytes;

    CheckpointSchedule(long logBytes, int segmentCount) {
        this.logBytes = logBytes;
        this.segmentCount = segmentCount;
    }

    /**
     * Returns whether the group that pins the most segments takes its checkpoint now.
     *
     * @param writtenBytes how much all loops have written to the log
     * @param pinnedSegmentCounts one count for each group that pins a segment
     */
    boolean tryStartCheckpoint(long writtenBytes, int[] pinnedSegmentCounts) {
        if (writtenBytes < nextWrittenBytes || !isAnyGroupDue(pinnedSegmentCounts)) {
            return false;
        }
        long spacingBytes = (long) (logBytes * ROUND_FRACTION / pinnedSegmentCounts.length);
        // A start that is up to one spacing late does not delay the later ones.
        nextWrittenBytes = Math.max(nextWrittenBytes, writtenBytes - spacingBytes) + spacingBytes;
        return true;
    }

    private boolean isAnyGroupDue(int[] pinnedSegmentCounts) {
        int[] ascendingCounts = Arrays.stream(pinnedSegmentCounts).sorted().toArray();
        int groupCount = ascendingCounts.length;
        for (int index = 0; index < groupCount; index++) {
            double waitFraction = ROUND_FRACTION * (groupCount - 1 - index) / groupCount;
            if ((double) ascendingCounts[index] / segmentCount + waitFraction >= MAX_PINNED_FRACTION) {
                return true;
            }
        }
        return false;
    }
}
