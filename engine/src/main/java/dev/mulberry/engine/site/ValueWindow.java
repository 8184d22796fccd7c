package dev.mulberry.engine.site;

import dev.mulberry.protocol.Values;
import java.util.Arrays;

/**
 * A sliding sum in {@link #CELL_COUNT} longs. Each bucket spans an eighth of the interval, and a value counts for at
 * least nine eighths and at most ten, so one that is added up to an eighth late still meets every value of its
 * interval.
 */
public final class ValueWindow {
    public static final int BUCKETS_PER_INTERVAL = 8;

    private static final int BUCKET_COUNT = BUCKETS_PER_INTERVAL + 2;
    private static final int LAST_BUCKET = BUCKET_COUNT;

    public static final int CELL_COUNT = BUCKET_COUNT + 1;

    private ValueWindow() {}

    /**
     * Adds {@code value} at {@code nowNanos}, which never decreases, and returns the sum. Cells that are all 0 are an
     * empty window.
     */
    public static long addValue(long[] cells, long nowNanos, int intervalMillis, long value) {
        long bucket = nowNanos / (intervalMillis * ShardClock.NANOS_PER_MILLI / BUCKETS_PER_INTERVAL);
        for (long expired = Math.max(cells[LAST_BUCKET], bucket - BUCKET_COUNT) + 1; expired <= bucket; expired++) {
            cells[Math.floorMod(expired, BUCKET_COUNT)] = 0;
        }
        cells[LAST_BUCKET] = bucket;
        int index = Math.floorMod(bucket, BUCKET_COUNT);
        cells[index] = Math.min(cells[index] + Math.min(value, Values.MAX_LIMIT), Values.MAX_LIMIT);
        long sum = 0;
        for (int cell = 0; cell < BUCKET_COUNT; cell++) {
            sum += cells[cell];
        }
        return sum;
    }

    public static void clearCells(long[] cells) {
        Arrays.fill(cells, 0);
    }
}
