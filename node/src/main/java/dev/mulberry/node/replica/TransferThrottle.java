package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeSettings;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;

/** Spaces the reads with which one loop serves snapshots and history to peers, while its node needs the time for orders. */
final class TransferThrottle {
    /** About twice the rate at which history grows at 150,000 orders/s. */
    private static final long MIN_BYTES_PER_SECOND = 16_384_000;

    private static final int CHUNK_BYTES = 128 * 1024;
    private static final int MIN_CHUNK_BYTES = 1024;

    /** A peer that repeats its requests cannot make the queue longer than this. */
    private static final int MAX_QUEUED_COUNT = 256;

    private final Queue<Runnable> reads = new ArrayDeque<>();
    private final DoubleSupplier loadPressure;
    private final int chunkBytes;
    private final long maxIntervalNanos;
    private long nextReadNanos;

    TransferThrottle(NodeSettings settings, DoubleSupplier loadPressure) {
        this.loadPressure = loadPressure;
        this.chunkBytes = settings.scaleSize(CHUNK_BYTES, MIN_CHUNK_BYTES);
        this.maxIntervalNanos = TimeUnit.SECONDS.toNanos(chunkBytes) / MIN_BYTES_PER_SECOND;
    }

    /** Returns the size of one read. */
    int getChunkBytes() {
        return chunkBytes;
    }

    void addRead(Runnable read) {
        reads.add(read);
    }

    /** Starts the reads that are due, and returns the time of the next. */
    long poll(long nowNanos) {
        while (!reads.isEmpty() && (nowNanos >= nextReadNanos || reads.size() > MAX_QUEUED_COUNT)) {
            nextReadNanos = nowNanos + (long) (loadPressure.getAsDouble() * (double) maxIntervalNanos);
            reads.remove().run();
        }
        return reads.isEmpty() ? Loop.NO_DEADLINE : nextReadNanos;
    }
}
