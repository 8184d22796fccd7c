package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/** Spaces the reads with which one loop serves snapshots and history to peers, while its node needs the time for orders. */
final class TransferThrottle {
    /** Allows 16 MB/s, which is about twice the rate at which history grows at 150,000 orders/s. */
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** A peer that repeats its requests cannot make the queue longer than this. */
    private static final int MAX_QUEUED_COUNT = 256;

    private final Queue<Runnable> reads = new ArrayDeque<>();
    private final DoubleSupplier loadPressure;
    private long nextReadNanos;

    TransferThrottle(DoubleSupplier loadPressure) {
        this.loadPressure = loadPressure;
    }

    void addRead(Runnable read) {
        reads.add(read);
    }

    /** Starts the reads that are due, and returns the time of the next. */
    long poll(long nowNanos) {
        while (!reads.isEmpty() && (nowNanos >= nextReadNanos || reads.size() > MAX_QUEUED_COUNT)) {
            nextReadNanos = nowNanos + (long) (loadPressure.getAsDouble() * (double) MAX_INTERVAL_NANOS);
            reads.remove().run();
        }
        return reads.isEmpty() ? Loop.NO_DEADLINE : nextReadNanos;
    }
}
