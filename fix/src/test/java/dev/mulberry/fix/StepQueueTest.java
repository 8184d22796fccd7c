package dev.mulberry.fix;

import static org.assertj.core.api.Assertions.assertThat;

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
        queue = new StepQueue(
                channel.eventLoop(), new GroupCommit(store, channel.eventLoop()), this, () -> events.add("overflow"));
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void blockedOutputPausesTheSourceUntilTheStepsHaveRun() {
        addSteps(2 * StepQueue.PAUSE_STEP_COUNT);
        assertThat(completedCount).isZero();
        assertThat(events).containsExactly("paused");

        unblockOutput();

        assertThat(completedCount).isEqualTo(2 * StepQueue.PAUSE_STEP_COUNT);
        assertThat(events).containsExactly("paused", "resumed");
    }

    @Test
    void aSourceThatIgnoresThePauseOverflowsAfterTheAcceptedSteps() {
        addSteps(StepQueue.CAPACITY + 10);

        unblockOutput();

        assertThat(completedCount).isEqualTo(StepQueue.CAPACITY);
        assertThat(events).containsOnlyOnce("overflow").endsWith("overflow");
    }

    @Override
    public void setSourcePaused(boolean paused) {
        events.add(paused ? "paused" : "resumed");
    }

    @Override
    public boolean isOutputBlocked(boolean backlogged) {
        return outputBlocked;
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
