package dev.mulberry.clock;

/** A node's clocks. Implementations are thread-safe. */
public interface TimeSource {
    /** Returns nanoseconds since 1970. The value may be wrong and may step in either direction. */
    long getWallNanos();

    /** Returns nanoseconds since an arbitrary origin that is fixed for the process. The value never decreases. */
    long getMonotonicNanos();

    /**
     * Returns monotonic time at the oscillator's own rate, with an origin of its own. A time daemon slews
     * {@link #getMonotonicNanos} together with the wall clock, so only this clock can measure a slew. The default suits
     * virtual clocks, which no daemon adjusts.
     */
    default long getRawMonotonicNanos() {
        return getMonotonicNanos();
    }
}
