package dev.mulberry.testbed.venue;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Waits for work of any size, timing out only when it stops advancing. */
public record ProgressWait(Duration pollInterval, Duration idleTimeout) {

    /** Returns true once {@code remainingCount} is not positive, or false once it has not changed for the timeout. */
    public boolean waitUntilZero(LongSupplier remainingCount) throws InterruptedException {
        long previousCount = 0;
        long deadlineNanos = 0;
        for (long count = remainingCount.getAsLong(); count > 0; count = remainingCount.getAsLong()) {
            if (count != previousCount) {
                previousCount = count;
                deadlineNanos = System.nanoTime() + idleTimeout.toNanos();
            } else if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            Thread.sleep(pollInterval);
        }
        return true;
    }
}
