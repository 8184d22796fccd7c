package dev.mulberry.clock;

/** A node's two clocks. Implementations are thread-safe. */
public interface TimeSource {
    /** Returns nanoseconds since 1970. The value may be wrong and may step in either direction. */
    long getWallNanos();

    /** Returns nanoseconds since an arbitrary origin that is fixed for the process. The value never decreases. */
    long getMonotonicNanos();
}
