package dev.mulberry.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A single-threaded {@link BackgroundExecutor} that runs tasks only when its owner asks, for the tests of any module.
 */
public final class ManualExecutor implements BackgroundExecutor {
    private final Queue<Action> pendingTasks = new ArrayDeque<>();

    @Override
    public <T extends @Nullable Object> void submit(Task<T> task, Consumer<T> completion) {
        pendingTasks.add(() -> completion.accept(task.run()));
    }

    /**
     * Runs tasks and their completions until none is pending.
     *
     * @return whether any task ran
     * @throws UncheckedIOException if a task fails; the remaining tasks are discarded
     */
    public boolean runPendingTasks() {
        boolean hasTasks = !pendingTasks.isEmpty();
        try {
            while (!pendingTasks.isEmpty()) {
                pendingTasks.remove().run();
            }
        } catch (IOException e) {
            pendingTasks.clear();
            throw new UncheckedIOException(e);
        }
        return hasTasks;
    }
}
