package dev.mulberry.node.runtime;

import org.agrona.DirectBuffer;

/**
 * The logic of one event loop. The runtime delivers a batch of input, calls {@link #poll}, flushes what was sent, and
 * blocks until more input, {@link LoopContext#wake} or the returned deadline. All calls come from one thread.
 *
 * <p>An exception from any method is a broken invariant, and the runtime stops the node.
 */
public interface Loop {
    /** The deadline of a component that has no timer running. */
    long NO_DEADLINE = Long.MAX_VALUE;

    /** Returns the next multiple of {@code intervalNanos}. Timers on such a grid share wake-ups and socket writes. */
    static long computeNextTick(long nowNanos, long intervalNanos) {
        return (nowNanos / intervalNanos + 1) * intervalNanos;
    }

    /** Handles one message between two {@link Address}es. {@code buffer} is valid only during the call. */
    void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length);

    /** Reports that a connection to {@code nodeId} was reset. It is a hint that speeds up failover, never proof. */
    default void onPeerDisconnected(int nodeId) {}

    /**
     * Does a bounded amount of pending work.
     *
     * @return the monotonic time by which to call again; a time that has passed means that more work is ready
     */
    long poll();
}
