package dev.mulberry.comparison;

import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.IdleStrategy;

/** The two ways to run Aeron. Neither is best at both latency and CPU, so a fair comparison needs both. */
enum Tuning {
    /** A spinning thread for each agent: the lowest latency at high rates. */
    SPIN,
    /** One network thread, and agents that park for up to 100 microseconds: the least CPU. */
    BACKOFF;

    private static final int MTU_BYTES = 8 << 10;

    private static final int SOCKET_BUFFER_BYTES = 2 << 20;

    IdleStrategy createIdleStrategy() {
        return this == SPIN
                ? new BusySpinIdleStrategy()
                : new BackoffIdleStrategy(
                        BackoffIdleStrategy.DEFAULT_MAX_SPINS,
                        BackoffIdleStrategy.DEFAULT_MAX_YIELDS,
                        BackoffIdleStrategy.DEFAULT_MIN_PARK_PERIOD_NS,
                        TimeUnit.MICROSECONDS.toNanos(100));
    }

    MediaDriver.Context configureDriver(MediaDriver.Context driver) {
        return driver.threadingMode(this == SPIN ? ThreadingMode.DEDICATED : ThreadingMode.SHARED_NETWORK)
                .senderIdleStrategy(createIdleStrategy())
                .receiverIdleStrategy(createIdleStrategy())
                .sharedNetworkIdleStrategy(createIdleStrategy())
                .mtuLength(MTU_BYTES)
                .socketSndbufLength(SOCKET_BUFFER_BYTES)
                .socketRcvbufLength(SOCKET_BUFFER_BYTES)
                .initialWindowLength(SOCKET_BUFFER_BYTES)
                .termBufferSparseFile(false)
                .dirDeleteOnStart(true)
                .dirDeleteOnShutdown(true);
    }
}
