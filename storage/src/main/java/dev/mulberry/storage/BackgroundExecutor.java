package dev.mulberry.storage;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking file work on behalf of one event loop.
 *
 * <p>Tasks run one at a time in submission order, so state that only tasks touch needs no lock. Completions run on the
 * loop in the same order, and never inside {@code submit}. A task that throws stops the node and no later task runs,
 * because a sync that follows a failed one can succeed although the data is gone. A task therefore catches the
 * exceptions it can recover from, such as {@link CorruptDataException}. Callers bound their own outstanding tasks.
 */
public interface BackgroundExecutor {
    /** Blocking work with a result. */
    @FunctionalInterface
    interface Task<T extends @Nullable Object> {
        T run() throws IOException;
    }

    /** Blocking work without a result. */
    @FunctionalInterface
    interface Action {
        void run() throws IOException;
    }

    /** Runs {@code task} off the loop, then passes its result to {@code completion} on the loop. */
    <T extends @Nullable Object> void submit(Task<T> task, Consumer<T> completion);

    /** Runs {@code action} off the loop, then {@code completion} on the loop. */
    default void execute(Action action, Runnable completion) {
        submit(
                () -> {
                    action.run();
                    return completion;
                },
                Runnable::run);
    }

    /** Like {@link #submit}, for a read that may overtake earlier tasks, and that later tasks may overtake. */
    default <T> void submitRead(Task<T> task, Consumer<T> completion) {
        submit(task, completion);
    }
}
