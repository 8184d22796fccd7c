package dev.mulberry.simulator.runtime;

import dev.mulberry.storage.BackgroundExecutor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A loop's background thread: tasks take simulated time, run in order, and stall while the disk hangs. */
final class SimulatedExecutor implements BackgroundExecutor {
    private final Queue<Action> tasks = new ArrayDeque<>();
    private final NodeProcess process;
    private final Consumer<Runnable> completionQueue;

    SimulatedExecutor(NodeProcess process, Consumer<Runnable> completionQueue) {
        this.process = process;
        this.completionQueue = completionQueue;
    }

    @Override
    public <T extends @Nullable Object> void submit(Task<T> task, Consumer<T> completion) {
        tasks.add(() -> {
            T result = task.run();
            completionQueue.accept(() -> completion.accept(result));
        });
        if (tasks.size() == 1) {
            process.scheduleDiskAccess(this::runNextTask);
        }
    }

    private void runNextTask() throws IOException {
        tasks.remove().run();
        if (!tasks.isEmpty()) {
            process.scheduleDiskAccess(this::runNextTask);
        }
    }
}
