package dev.mulberry.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.Loop;
import dev.mulberry.server.os.SystemTimeSource;
import dev.mulberry.transport.Sockets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LoopGroupTest {
    private static final int ITERATION_COUNT = 100;
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(10);

    private final CompletableFuture<Duration> elapsedTime = new CompletableFuture<>();

    /** Asserts only a lower bound, which a slow machine cannot violate. Its margin allows for spurious wake-ups. */
    @Test
    void theBatchIntervalLimitsTheIterationRateOfABusyLoop() throws Exception {
        LoopGroup loops = new LoopGroup(
                /* nodeId= */ 0,
                new LoopCounts(1, 1),
                /* backgroundApply= */ false,
                new SystemTimeSource(),
                Sockets.createIoHandlerFactory(),
                elapsedTime::completeExceptionally);
        loops.setBatchInterval(BATCH_INTERVAL);
        loops.startThreads(_ -> new BusyLoop());
        try {
            assertThat(elapsedTime.get()).isGreaterThan(BATCH_INTERVAL.multipliedBy(ITERATION_COUNT / 2));
        } finally {
            loops.stopThreads();
        }
    }

    /** Always has more work. */
    private final class BusyLoop implements Loop {
        private int pollCount;
        private long firstPollNanos;

        @Override
        public void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {}

        @Override
        public long poll() {
            pollCount++;
            if (pollCount == 1) {
                firstPollNanos = System.nanoTime();
            } else if (pollCount == ITERATION_COUNT) {
                elapsedTime.complete(Duration.ofNanos(System.nanoTime() - firstPollNanos));
            }
            return Long.MIN_VALUE;
        }
    }
}
