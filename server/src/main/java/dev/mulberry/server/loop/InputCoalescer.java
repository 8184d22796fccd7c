package dev.mulberry.server.loop;

/**
 * Interrupt coalescing for a loop with many sockets. Waking a blocked thread costs its sender an interprocessor
 * interrupt, and the loop an iteration for one message. So while input is frequent, the loop sleeps on a timer outside
 * epoll, and then reads all that has arrived. With infrequent input it blocks in epoll, and nothing is delayed. See
 * journal/decisions/loop-scheduling.md.
 */
final class InputCoalescer {
    /** Between the starts of two iterations. An order and its fill each wait for half of it on average. */
    static final long INTERVAL_NANOS = 100_000;

    /** With a longer mean wait, too many sleeps would end without input, and the loop would be woken twice. */
    private static final long MAX_MEAN_WAIT_NANOS = INTERVAL_NANOS / 3;

    /** A longer wait counts as this, so that one pause has no lasting effect. */
    private static final long MAX_SAMPLE_NANOS = 4 * INTERVAL_NANOS;

    /** A sleep and its wake-up cost a virtual machine up to 25 µs of CPU time. */
    private static final long MIN_SLEEP_NANOS = 30_000;

    private static final int SMOOTHING = 32;

    private long meanWaitNanos = MAX_SAMPLE_NANOS;

    /**
     * Returns the time until which the loop sleeps after an iteration that entered epoll at {@code waitStartNanos}, had
     * its first input at {@code inputNanos} and ended at {@code endNanos}. A time in the past means no sleep.
     */
    long computeSleepEndNanos(long waitStartNanos, long inputNanos, long endNanos) {
        meanWaitNanos += (Math.min(inputNanos - waitStartNanos, MAX_SAMPLE_NANOS) - meanWaitNanos) / SMOOTHING;
        long sleepEndNanos = inputNanos + INTERVAL_NANOS;
        return meanWaitNanos < MAX_MEAN_WAIT_NANOS && sleepEndNanos - endNanos >= MIN_SLEEP_NANOS
                ? sleepEndNanos
                : endNanos;
    }
}
