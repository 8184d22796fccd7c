package dev.mulberry.fix.loop;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.fix.store.Store;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StepQueueTest implements StepQueue.FlowControl {
    private static final int PAUSE_STEP_COUNT = StepQueue.PAUSE_BYTES / StepQueue.STEP_BYTES;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<String> events = new ArrayList<>();

    private Store store;
    private StepQueue queue;
    private boolean outputBlocked = true;
    private int completedCount;

    @BeforeEach
    void createQueue(@TempDir Path directory) throws IOException {
        channel.freezeTime();
        store = new Store(directory);
        queue = openQueue();
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void blockedOutputPausesTheSourceUntilTheStepsHaveRun() {
        addSteps(2 * PAUSE_STEP_COUNT);
        assertThat(completedCount).isZero();
        assertThat(events).containsExactly("paused");

        unblockOutput();

        assertThat(completedCount).isEqualTo(2 * PAUSE_STEP_COUNT);
        assertThat(events).containsExactly("paused", "resumed");
    }

    @Test
    void aSourceThatIgnoresThePauseIsEvictedAtTheConnectionsLimit() {
        addSteps((int) (MemoryBudget.MAX_CONNECTION_BYTES / StepQueue.STEP_BYTES));
        assertThat(events).containsExactly("paused");

        addSteps(10);

        assertThat(events).containsExactly("paused", "evicted");
    }

    @Test
    void anotherQueueWaitsForAtMostOnePageOfALongTask() {
        StepQueue otherQueue = openQueue();
        queue.addTask(0, () -> {
            if (++completedCount == 10) {
                otherQueue.addStep(() -> events.add("ran after page " + completedCount));
            }
            return completedCount < 1000;
        });

        unblockOutput();

        assertThat(events).containsExactly("ran after page 10");
        assertThat(completedCount).isEqualTo(1000);
    }

    @Override
    public void setSourcePaused(boolean paused) {
        events.add(paused ? "paused" : "resumed");
    }

    @Override
    public boolean isOutputBlocked(boolean backlogged) {
        return outputBlocked;
    }

    private StepQueue openQueue() {
        return new StepQueue(
                channel.eventLoop(),
                new GroupCommit(store, channel.eventLoop()),
                new MemoryBudget(Long.MAX_VALUE).openShare(_ -> events.add("evicted")),
                this);
    }

    private void addSteps(int stepCount) {
        for (int index = 0; index < stepCount; index++) {
            queue.addStep(() -> completedCount++);
        }
        channel.runPendingTasks();
    }

    private void unblockOutput() {
        outputBlocked = false;
        channel.advanceTimeBy(1, TimeUnit.SECONDS);
        channel.runScheduledPendingTasks();
        channel.runPendingTasks();
    }
}
