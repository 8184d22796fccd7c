package dev.mulberry.testbed.probe;

import java.util.Arrays;

/** The disjoint intervals that one thread measured, in order. Its memory is allocated and touched in advance. */
final class IntervalLog {
    private final long[] startsNanos;
    private final long[] endsNanos;
    private int count;

    IntervalLog(int capacity) {
        startsNanos = new long[capacity];
        endsNanos = new long[capacity];
        Arrays.fill(startsNanos, Long.MAX_VALUE);
        Arrays.fill(endsNanos, Long.MAX_VALUE);
    }

    void addInterval(long startNanos, long endNanos) {
        startsNanos[count] = startNanos;
        endsNanos[count++] = endNanos;
    }

    /** Returns the end of the interval that contains {@code timeNanos}, or else {@code timeNanos}. */
    long skipInterval(long timeNanos) {
        int index = findNextIndex(timeNanos) - 1;
        return index < 0 ? timeNanos : Math.max(timeNanos, endsNanos[index]);
    }

    /** Returns the end of the first interval that starts at or after {@code timeNanos}, or else of the last. */
    long findNextEnd(long timeNanos) {
        return Math.max(timeNanos, endsNanos[Math.min(count - 1, findNextIndex(timeNanos))]);
    }

    /** Returns the time from {@code startNanos} to {@code endNanos} that lies in intervals over {@code minNanos}. */
    long sumLongIntervals(long minNanos, long startNanos, long endNanos) {
        long totalNanos = 0;
        for (int index = 0; index < count; index++) {
            if (endsNanos[index] - startsNanos[index] > minNanos) {
                totalNanos +=
                        Math.max(0, Math.min(endNanos, endsNanos[index]) - Math.max(startNanos, startsNanos[index]));
            }
        }
        return totalNanos;
    }

    private int findNextIndex(long timeNanos) {
        int result = Arrays.binarySearch(startsNanos, 0, count, timeNanos);
        return result < 0 ? -result - 1 : result;
    }
}
