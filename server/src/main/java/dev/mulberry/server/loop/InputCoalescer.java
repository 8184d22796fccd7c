package dev.mulberry.server.loop;

/**
 * Interrupt coalescing for a loop with many sockets. Waking a blocked thread costs its sender an interprocessor
 * interrupt, and the loop an iteration for one message. So while input is frequent, the loop sleeps on a timer outside
 * epoll, and then reads all that has arrived. The interval grows with the work per iteration, so that the loop sleeps
 * for half of the time if it can. With infrequent input it blocks in epoll, and nothing is delayed. See
 * journal/decisions/loop-scheduling.md.
 */
final class InputCoalescer {
    // Between the starts of two iterations.
    static final long MIN_INTERVAL_NANOS = 100_000;
    static final long MAX_INTERVAL_NANOS = 400_000;

    /** With a longer mean wait, too many sleeps would end without input, and the loop would be woken twice. */
    private static final long MAX_MEAN_WAIT_NANOS = MIN_INTERVAL_NANOS / 3;

    /** A sleep and its wake-up cost a virtual machine up to 25 µs of CPU time. */
    private static final long MIN_SLEEP_NANOS = 30_000;

    private static final int SMOOTHING = 32;

    private long meanWaitNanos = MAX_INTERVAL_NANOS;
    private long meanWorkNanos;

    /**
     * Returns the time until which the loop sleeps after an iteration that entered epoll at {@code waitStartNanos}, had
     * its first input at {@code inputNanos} and ended at {@code endNanos}. A time in the past means no sleep.
     */
    long computeSleepEndNanos(long waitStartNanos, long inputNanos, long endNanos) {
        meanWaitNanos = updateMean(meanWaitNanos, inputNanos - waitStartNanos);
        meanWorkNanos = updateMean(meanWorkNanos, endNanos - inputNanos);
        long sleepEndNanos = inputNanos + Math.clamp(2 * meanWorkNanos, MIN_INTERVAL_NANOS, MAX_INTERVAL_NANOS);
        return meanWaitNanos < MAX_MEAN_WAIT_NANOS && sleepEndNanos - endNanos >= MIN_SLEEP_NANOS
                ? sleepEndNanos
                : endNanos;
    }

    /** A sample is capped, so that one pause has no lasting effect. */
    private static long updateMean(long meanNanos, long sampleNanos) {
        return meanNanos + (Math.min(sampleNanos, MAX_INTERVAL_NANOS) - meanNanos) / SMOOTHING;
    }
}
