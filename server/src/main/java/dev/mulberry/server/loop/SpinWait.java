package dev.mulberry.server.loop;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Polls for a shard loop's input before the loop blocks, because an order waits for that loop to wake up four times. It
 * polls only if the previous wait was short, so a quiet node does not spin. See
 * journal/measurements/switched-scheduling.md.
 */
final class SpinWait {
    /** About one write of the log, which is the longest wait of a busy loop. */
    static final long MAX_SPIN_NANOS = 300_000;

    private final LongSupplier nanoClock;
    private final BooleanSupplier inputPoller;
    private boolean wasWaitShort;

    /** @param inputPoller delivers the input that has arrived, without blocking, and returns whether there was any */
    SpinWait(LongSupplier nanoClock, BooleanSupplier inputPoller) {
        this.nanoClock = nanoClock;
        this.inputPoller = inputPoller;
    }

    /** Returns how much of {@code waitNanos} the loop must still block for, or 0 after input or the whole wait. */
    long spinForInput(long waitNanos) {
        if (!wasWaitShort) {
            return waitNanos;
        }
        long startNanos = nanoClock.getAsLong();
        while (!inputPoller.getAsBoolean()) {
            long elapsedNanos = nanoClock.getAsLong() - startNanos;
            if (elapsedNanos >= Math.min(waitNanos, MAX_SPIN_NANOS)) {
                return Math.max(0, waitNanos - elapsedNanos);
            }
            Thread.onSpinWait();
        }
        return 0;
    }

    /** {@code durationNanos} includes the spin. */
    void recordWait(long durationNanos) {
        wasWaitShort = durationNanos <= 2 * MAX_SPIN_NANOS;
    }
}
