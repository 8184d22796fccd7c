package dev.mulberry.node.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Measures how much longer than {@link BackgroundScheduler#NANOS_PER_ROW} one loop's engines take for a row. Large
 * tables, code that is not compiled yet and a shortage of CPUs each make that several times as long, and work that is
 * paid for in advance must cost what it will take.
 */
public final class EngineSpeed {
    /** The time of a smaller entry is mostly its fixed cost. */
    private static final long MIN_SAMPLE_ROWS = 512;

    /** A longer entry was interrupted by a pause of the thread. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final double MAX_SLOWDOWN = 16;
    private static final double SMOOTHING = 16;

    private double slowdown = 1;

    public void recordEntry(long rowCount, long durationNanos) {
        if (rowCount >= MIN_SAMPLE_ROWS) {
            double ratio = (double) Math.min(durationNanos, MAX_SAMPLE_NANOS)
                    / (double) (rowCount * BackgroundScheduler.NANOS_PER_ROW);
            slowdown += (Math.clamp(ratio, 1, MAX_SLOWDOWN) - slowdown) / SMOOTHING;
        }
    }

    /** Returns the rows of the scheduler that {@code rowCount} rows of an engine take. */
    public long scaleRows(long rowCount) {
        return (long) ((double) rowCount * slowdown);
    }
}
