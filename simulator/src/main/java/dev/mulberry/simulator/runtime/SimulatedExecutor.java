package dev.mulberry.simulator.runtime;

import dev.mulberry.node.placement.codec.Action;
import dev.mulberry.storage.BackgroundExecutor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A loop's background thread: tasks take simulated time, run in order except that reads overtake, and stall while the
 * disk hangs.
 */
final class SimulatedExecutor implements BackgroundExecutor {
    private final Queue<Action> tasks = new ArrayDeque<>();
    private final Queue<Action> reads = new ArrayDeque<>();
    private final Consumer<Action> accessScheduler;
    private final Consumer<Runnable> completionQueue;
    private boolean isReadTurn;

    SimulatedExecutor(Consumer<Action> accessScheduler, Consumer<Runnable> completionQueue) {
        this.accessScheduler = accessScheduler;
        this.completionQueue = completionQueue;
    }

    @Override
    public <T extends @Nullable Object> void submit(Task<T> task, Consumer<T> completion) {
        addTask(tasks, task, completion);
    }

    @Override
    public <T> void submitRead(Task<T> task, Consumer<T> completion) {
        addTask(reads, task, completion);
    }

    private <T extends @Nullable Object> void addTask(Queue<Action> queue, Task<T> task, Consumer<T> completion) {
        queue.add(() -> {
            T result = task.run();
            completionQueue.accept(() -> completion.accept(result));
        });
        if (tasks.size() + reads.size() == 1) {
            accessScheduler.accept(this::runNextTask);
        }
    }

    private void runNextTask() throws IOException {
        // Like the real thread, this one lets neither kind starve the other.
        isReadTurn = !reads.isEmpty() && (tasks.isEmpty() || !isReadTurn);
        (isReadTurn ? reads : tasks).remove().run();
        if (!tasks.isEmpty() || !reads.isEmpty()) {
            accessScheduler.accept(this::runNextTask);
        }
    }
}
