package dev.mulberry.server.loop;

import dev.mulberry.server.os.Posix;
import dev.mulberry.storage.BackgroundExecutor;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link BackgroundExecutor} with its own thread. */
final class BackgroundQueue implements BackgroundExecutor, AutoCloseable {
    private final ExecutorService worker;
    private final Executor loop;
    private final FailureHandler failureHandler;
    private volatile boolean stopped;

    BackgroundQueue(String threadName, Executor loop, FailureHandler failureHandler) {
        this.worker = Executors.newSingleThreadExecutor(
                body -> Thread.ofPlatform().daemon().name(threadName).unstarted(Posix.withBackgroundPriority(body)));
        this.loop = loop;
        this.failureHandler = failureHandler;
        // Started now, because a thread that the loop started would inherit the loop's CPU.
        worker.execute(() -> {});
    }

    @Override
    public <T extends @Nullable Object> void submit(Task<T> task, Consumer<T> completion) {
        worker.execute(() -> {
            if (stopped) {
                return;
            }
            try {
                T result = task.run();
                loop.execute(() -> completion.accept(result));
            } catch (Throwable failure) {
                stopped = true;
                failureHandler.onFailure(failure);
            }
        });
    }

    /** Waits for the running task and skips the rest. */
    @Override
    public void close() {
        stopped = true;
        worker.close();
    }
}
