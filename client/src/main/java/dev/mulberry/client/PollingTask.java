package dev.mulberry.client;

import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Keeps an event loop from blocking on its sockets. Each iteration reads the sockets, calls the poller, writes its
 * requests, and then sleeps for the rest of the interval. See journal/measurements/client-cpu.md.
 */
final class PollingTask implements Runnable {
    /** Without an interval, the loop leaves the core to its other hardware thread for a microsecond. */
    private static final int PAUSES_PER_POLL = 40;

    private final SingleThreadIoEventLoop eventLoop;
    private final long intervalNanos;
    private final BooleanSupplier poller;
    private final Runnable resubmission = this::waitAndResubmit;
    private long iterationStartNanos = System.nanoTime();

    PollingTask(SingleThreadIoEventLoop eventLoop, long intervalNanos, BooleanSupplier poller) {
        this.eventLoop = eventLoop;
        this.intervalNanos = intervalNanos;
        this.poller = poller;
    }

    @Override
    public void run() {
        if (!eventLoop.isShuttingDown() && poller.getAsBoolean()) {
            // A task that submitted itself directly would run again before the loop reads its sockets.
            eventLoop.executeAfterEventLoopIteration(resubmission);
        }
    }

    private void waitAndResubmit() {
        if (intervalNanos == 0) {
            for (int count = 0; count < PAUSES_PER_POLL && eventLoop.pendingTasks() == 0; count++) {
                Thread.onSpinWait();
            }
        } else {
            long nowNanos = System.nanoTime();
            long remainingNanos = Math.max(0, iterationStartNanos + intervalNanos - nowNanos);
            iterationStartNanos = nowNanos + remainingNanos;
            LockSupport.parkNanos(remainingNanos);
        }
        eventLoop.execute(this);
    }
}
