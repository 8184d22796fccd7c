package dev.mulberry.storage.file;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Suspends the paced writeback of all files of a data directory while the disk is slow, which leaves its throughput to
 * the log's commits. The data waits in the page cache, and a sync still writes it. Thread-safe.
 */
final class WritebackBackoff {
    static final long SLOW_WRITEBACK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    static final long BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

    interface Action {
        void run() throws IOException;
    }

    private final LongSupplier nanoClock;
    private volatile long resumeNanos;

    WritebackBackoff(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        resumeNanos = nanoClock.getAsLong();
    }

    /** Runs {@code writeback} unless a recent one was slow. */
    void runUnlessSuspended(Action writeback) throws IOException {
        long startNanos = nanoClock.getAsLong();
        if (startNanos - resumeNanos < 0) {
            return;
        }
        writeback.run();
        long endNanos = nanoClock.getAsLong();
        if (endNanos - startNanos >= SLOW_WRITEBACK_NANOS) {
            resumeNanos = endNanos + BACKOFF_NANOS;
        }
    }
}
