package dev.mulberry.server.loop;

import dev.mulberry.node.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Limits a busy shard loop to one write per tick on each connection to another site. Urgent events, confirmations and
 * heartbeats then share the writes of the regular batches. See journal/decisions/commit-rounds.md.
 */
final class WanFlushes {
    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** The shards ship at multiples of the tick, in their next proposal stage. */
    static final long PHASE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final double MIN_LOAD_PRESSURE = 0.5;

    private final Queue<Runnable> flushes = new ArrayDeque<>();
    private final LongSupplier nanoClock;
    private final DoubleSupplier loadPressure;
    private long deadlineNanos = Loop.NO_DEADLINE;

    WanFlushes(LongSupplier nanoClock, DoubleSupplier loadPressure) {
        this.nanoClock = nanoClock;
        this.loadPressure = loadPressure;
    }

    /** Queues {@code flush} for the next tick, or returns false if the node has time to spare. */
    boolean tryDeferFlush(Runnable flush) {
        if (flushes.isEmpty()) {
            if (loadPressure.getAsDouble() < MIN_LOAD_PRESSURE) {
                return false;
            }
            deadlineNanos = Loop.computeNextTick(nanoClock.getAsLong() + TICK_NANOS - PHASE_NANOS, TICK_NANOS)
                    - TICK_NANOS
                    + PHASE_NANOS;
        }
        flushes.add(flush);
        return true;
    }

    /** Returns the time of the next call. */
    long runDueFlushes() {
        if (!flushes.isEmpty() && nanoClock.getAsLong() >= deadlineNanos) {
            deadlineNanos = Loop.NO_DEADLINE;
            for (Runnable flush = flushes.poll(); flush != null; flush = flushes.poll()) {
                flush.run();
            }
        }
        return deadlineNanos;
    }
}
