package dev.mulberry.server.loop;

/**
 * Interrupt coalescing for a loop with many sockets. Waking a blocked thread costs its sender an interprocessor interrupt, and the
 * loop an iteration for one message. So while input is frequent, the loop sleeps on a timer outside epoll, and then reads all that
 * has arrived. With infrequent input it blocks in epoll, and nothing is delayed. See journal/decisions/loop-scheduling.md.
 */
final class InputCoalescer {
    /** Between the starts of two iterations. */
    static final long INTERVAL_NANOS = 100_000;

    /** With a longer mean wait, too many sleeps would end without input, and the loop would be woken twice. */
    private static final long MAX_MEAN_WAIT_NANOS = INTERVAL_NANOS / 3;

    /** One pause must not end the coalescing for long. */
    private static final long MAX_SAMPLE_NANOS = 4 * INTERVAL_NANOS;

    private static final int SMOOTHING = 32;

    private long meanWaitNanos = MAX_SAMPLE_NANOS;

    /**
     * Returns the time until which the loop sleeps after an iteration that entered epoll at {@code waitStartNanos} and had its first
     * input at {@code inputNanos}. A time in the past means no sleep.
     */
    long computeSleepEndNanos(long waitStartNanos, long inputNanos) {
        meanWaitNanos += (Math.min(inputNanos - waitStartNanos, MAX_SAMPLE_NANOS) - meanWaitNanos) / SMOOTHING;
        return meanWaitNanos < MAX_MEAN_WAIT_NANOS ? inputNanos + INTERVAL_NANOS : inputNanos;
    }
}
