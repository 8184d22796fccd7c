package dev.mulberry.client.session;

import dev.mulberry.protocol.Protocol;
import java.util.concurrent.TimeUnit;

/**
 * Estimates the venue's reference time from logons and heartbeat echoes, as an offset from the session's monotonic
 * clock. One thread records samples, and any thread may read.
 */
public final class ReferenceClock {
    private static final long UNKNOWN_OFFSET = Long.MIN_VALUE;

    /** The largest error of a node's wall clock. A client's wall clock is allowed as much. */
    private static final long MAX_WALL_ERROR_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

    private volatile long offsetNanos = UNKNOWN_OFFSET;

    /**
     * Records that a node read {@code referenceTimestamp} between {@code sentNanos} and {@code receivedNanos}. The
     * estimate moves only as far as those bounds require, so a delayed answer does not make it worse.
     */
    public void recordSample(long referenceTimestamp, long sentNanos, long receivedNanos) {
        if (referenceTimestamp != Protocol.NO_TIMESTAMP) {
            offsetNanos =
                    Math.min(Math.max(offsetNanos, referenceTimestamp - receivedNanos), referenceTimestamp - sentNanos);
        }
    }

    /** Returns reference time at {@code monotonicNanos}, or {@link Protocol#NO_TIMESTAMP} before the first sample. */
    public long getTimestampAt(long monotonicNanos) {
        long offset = offsetNanos;
        return offset == UNKNOWN_OFFSET ? Protocol.NO_TIMESTAMP : monotonicNanos + offset;
    }

    /**
     * Returns the time nearest to {@code wallMicros} that is within 500 ms of reference time. A correct wall clock is
     * kept, because it orders the processes of one host exactly.
     */
    public long correctWallMicros(long wallMicros, long monotonicNanos) {
        long timestamp = getTimestampAt(monotonicNanos);
        if (timestamp == Protocol.NO_TIMESTAMP) {
            return wallMicros;
        }
        long referenceMicros = TimeUnit.NANOSECONDS.toMicros(timestamp);
        return Math.min(
                Math.max(wallMicros, referenceMicros - MAX_WALL_ERROR_MICROS), referenceMicros + MAX_WALL_ERROR_MICROS);
    }
}
