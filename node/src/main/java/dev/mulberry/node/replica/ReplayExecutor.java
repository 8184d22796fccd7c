package dev.mulberry.node.replica;

import dev.mulberry.storage.BackgroundExecutor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a loop's executor while the log is replayed. The loop does not run yet and would take no completion, so
 * the replaying thread runs the tasks.
 */
final class ReplayExecutor implements BackgroundExecutor {
    private final BackgroundExecutor loopExecutor;
    private final Queue<Action> pendingTasks = new ArrayDeque<>();
    private boolean replaying = true;

    ReplayExecutor(BackgroundExecutor loopExecutor) {
        this.loopExecutor = loopExecutor;
    }

    @Override
    public <T extends @Nullable Object> void submit(Task<T> task, Consumer<T> completion) {
        if (replaying) {
            pendingTasks.add(() -> completion.accept(task.run()));
        } else {
            loopExecutor.submit(task, completion);
        }
    }

    @Override
    public <T> void submitRead(Task<T> task, Consumer<T> completion) {
        if (replaying) {
            submit(task, completion);
        } else {
            loopExecutor.submitRead(task, completion);
        }
    }

    void runPendingTasks() throws IOException {
        while (!pendingTasks.isEmpty()) {
            pendingTasks.remove().run();
        }
    }

    /** Passes all later tasks to the loop's executor. No task may be pending. */
    void finishReplay() {
        replaying = false;
    }
}
