package dev.mulberry.server.loop;

import java.util.List;
import java.util.OptionalInt;

/** Finds a loop that completes no iteration, although an idle one completes one every second. Not thread-safe. */
public final class StallDetector {
    private final List<LoopThread> threads;
    private final long maxCheckCount;
    private final long[] previousBusyNanos;
    private final long[] unchangedCheckCounts;

    /**
     * The timeout is {@code maxCheckCount} checks instead of a time, so that a pause of the whole process is no stall.
     */
    public StallDetector(LoopGroup loops, long maxCheckCount) {
        this.maxCheckCount = maxCheckCount;
        threads = loops.getThreads();
        previousBusyNanos = new long[threads.size()];
        unchangedCheckCounts = new long[threads.size()];
    }

    /** Samples every loop, and returns the address of one that has reached the timeout. */
    public OptionalInt checkLoops() {
        OptionalInt stalledAddress = OptionalInt.empty();
        for (int index = 0; index < threads.size(); index++) {
            long busyNanos = threads.get(index).getTimings().getBusyNanos();
            unchangedCheckCounts[index] = busyNanos == previousBusyNanos[index] ? unchangedCheckCounts[index] + 1 : 0;
            previousBusyNanos[index] = busyNanos;
            if (unchangedCheckCounts[index] >= maxCheckCount) {
                stalledAddress = OptionalInt.of(threads.get(index).getAddress());
            }
        }
        return stalledAddress;
    }
}
