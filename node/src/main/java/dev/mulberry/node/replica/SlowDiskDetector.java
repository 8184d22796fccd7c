package dev.mulberry.node.replica;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds a disk that completes its log writes, but slowly. The other replicas mask it until one of them fails.
 *
 * <p>A write counts only until the loop last saw it outstanding, so a loop that is late to notice a completion blames
 * no disk.
 */
final class SlowDiskDetector {
    private static final long SLOW_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MIN_WRITE_COUNT = 4;

    private long outstandingNanos;
    private long windowStartNanos;
    private long writeCount;
    private long slowWriteCount;
    private long slowWriteNanos;
    private @Nullable StorageFault fault;

    /** Records that the current write has been outstanding for {@code durationNanos}. */
    void recordWait(long durationNanos) {
        outstandingNanos = durationNanos;
    }

    void recordCompletion() {
        writeCount++;
        if (outstandingNanos >= SLOW_WRITE_NANOS) {
            slowWriteCount++;
            slowWriteNanos += outstandingNanos;
        }
        outstandingNanos = 0;
    }

    /**
     * Returns a fault if three quarters of the writes of the last window were slow. A window lasts until it has enough
     * writes.
     */
    Optional<StorageFault> findFault(long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS && writeCount >= MIN_WRITE_COUNT) {
            fault = slowWriteCount * 4 >= writeCount * 3 ? createFault() : null;
            windowStartNanos = nowNanos;
            writeCount = 0;
            slowWriteCount = 0;
            slowWriteNanos = 0;
        }
        return Optional.ofNullable(fault);
    }

    private StorageFault createFault() {
        return new StorageFault(
                StorageFault.Kind.DISK_SLOW,
                "its disk is slow: a log write takes at least "
                        + TimeUnit.NANOSECONDS.toMillis(slowWriteNanos / slowWriteCount)
                        + " ms, and so will each fill while another node of the site is down. Repair or replace the disk.");
    }
}
