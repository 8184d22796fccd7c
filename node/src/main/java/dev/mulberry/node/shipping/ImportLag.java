package dev.mulberry.node.shipping;

import java.util.concurrent.TimeUnit;

/**
 * Measures on the monotonic clock how long another site takes to import one origin log. Timestamps cannot show that
 * after clocks were set back, because they then advance by 1 ns per event.
 */
final class ImportLag {
    static final long MAX_LAG_SECONDS = 1;
    static final long MAX_LAG_NANOS = TimeUnit.SECONDS.toNanos(MAX_LAG_SECONDS);

    private long sampledIndex;
    private long sampleNanos;

    /** Returns whether the other site lacks an event that this site has had for over {@link #MAX_LAG_NANOS}. */
    boolean checkOverdue(long importedIndex, long lastIndex, long nowNanos) {
        if (importedIndex >= sampledIndex) {
            sampledIndex = lastIndex;
            sampleNanos = nowNanos;
        }
        return nowNanos - sampleNanos > MAX_LAG_NANOS;
    }
}
