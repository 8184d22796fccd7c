package dev.mulberry.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BackgroundQueueTest {
    private final AtomicLong nowNanos = new AtomicLong();
    private final StringBuilder order = new StringBuilder();
    private final CompletableFuture<String> released = new CompletableFuture<>();
    private final CompletableFuture<String> finished = new CompletableFuture<>();

    @AutoClose
    private final BackgroundQueue queue =
            new BackgroundQueue("test", nowNanos::get, Runnable::run, finished::completeExceptionally);

    @BeforeEach
    void blockWorker() {
        CompletableFuture<Void> started = new CompletableFuture<>();
        queue.submit(() -> started.complete(null), _ -> released.join());
        started.join();
    }

    @Test
    void readsOvertakeQueuedWritesButLeaveThemHalfOfTheTime() {
        submitTasks(6, 2);
        queue.submit(order::toString, finished::complete);
        released.complete("");

        assertThat(finished.join()).isEqualTo("rwwwrwww");
    }

    @Test
    void overdueTaskRunsOnTheThreadWithNormalPriority() {
        queue.submit(() -> Thread.currentThread().getName(), finished::complete);
        nowNanos.addAndGet(BackgroundQueue.OVERDUE_NANOS);
        released.complete("");

        assertThat(finished.join()).isEqualTo("test-overdue");
    }

    /** A read takes three times as long as a write. */
    private void submitTasks(int writeCount, int readCount) {
        for (int count = 0; count < writeCount; count++) {
            queue.submit(() -> nowNanos.addAndGet(1), _ -> order.append('w'));
        }
        for (int count = 0; count < readCount; count++) {
            queue.submitRead(() -> nowNanos.addAndGet(3), _ -> order.append('r'));
        }
    }
}
