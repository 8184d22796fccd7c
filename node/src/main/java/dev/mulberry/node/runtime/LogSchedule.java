package dev.mulberry.node.runtime;

/** Lets a node's only shard loop decide when the write-ahead log starts its writes. Confined to that loop. */
public interface LogSchedule {
    /** Starts no write before {@code untilNanos}, except one that {@link #requestWrite} asks for. 0 ends the hold. */
    void holdWrites(long untilNanos);

    /** Starts one write of the pending records as soon as the log can. */
    void requestWrite();

    /**
     * Lets the wait after the current poll ignore input and future deadlines until the log completes its write, and at
     * most until {@code untilNanos}.
     */
    void deferInput(long untilNanos);
}
