package dev.mulberry.client.session;

import dev.mulberry.protocol.Protocol;
import java.util.concurrent.TimeUnit;

/**
 * Estimates the venue's reference time from logons and heartbeat echoes, as an offset from the session's monotonic
 * clock. One thread records samples, and any thread may read.
 */
public final class ReferenceClock {
    private static final long NO_SAMPLE = Long.MIN_VALUE;

    /** The largest error of a node's wall clock. A client's wall clock is allowed as much. */
    private static final long MAX_WALL_ERROR_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

    /**
     * The offset of reference time lies between these, which differ by the shortest round trip that was sampled. A
     * reader may see them from two consecutive samples, each of which is a bound.
     */
    private volatile long minOffsetNanos = NO_SAMPLE;

    private volatile long maxOffsetNanos;

    /**
     * Records that a node read {@code referenceTimestamp} between {@code sentNanos} and {@code receivedNanos}. The
     * estimate moves only as far as those bounds require, so a delayed answer does not make it worse.
     */
    public void recordSample(long referenceTimestamp, long sentNanos, long receivedNanos) {
        if (referenceTimestamp == Protocol.NO_TIMESTAMP) {
            return;
        }
        long minNanos = referenceTimestamp - receivedNanos;
        long maxNanos = referenceTimestamp - sentNanos;
        boolean isFirst = minOffsetNanos == NO_SAMPLE;
        maxOffsetNanos = isFirst ? maxNanos : clampValue(maxOffsetNanos, minNanos, maxNanos);
        minOffsetNanos = isFirst ? minNanos : clampValue(minOffsetNanos, minNanos, maxNanos);
    }

    /**
     * Returns the earliest reference time at {@code monotonicNanos}, or {@link Protocol#NO_TIMESTAMP} without a sample.
     */
    public long getTimestampAt(long monotonicNanos) {
        return minOffsetNanos == NO_SAMPLE ? Protocol.NO_TIMESTAMP : monotonicNanos + minOffsetNanos;
    }

    /**
     * Returns the time nearest to {@code wallMicros} that may be within 500 ms of reference time. A correct wall clock
     * is kept, because it orders the processes of one host exactly.
     */
    public long correctWallMicros(long wallMicros, long monotonicNanos) {
        if (minOffsetNanos == NO_SAMPLE) {
            return wallMicros;
        }
        return clampValue(
                wallMicros,
                TimeUnit.NANOSECONDS.toMicros(monotonicNanos + minOffsetNanos) - MAX_WALL_ERROR_MICROS,
                TimeUnit.NANOSECONDS.toMicros(monotonicNanos + maxOffsetNanos) + MAX_WALL_ERROR_MICROS);
    }

    private static long clampValue(long value, long minValue, long maxValue) {
        return Math.min(Math.max(value, minValue), maxValue);
    }
}
