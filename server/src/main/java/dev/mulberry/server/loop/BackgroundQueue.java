package dev.mulberry.server.loop;

import dev.mulberry.server.os.Posix;
import dev.mulberry.storage.BackgroundExecutor;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BackgroundExecutor} whose tasks run at background priority until they are <em>overdue</em>.
 *
 * <p>Commits stop when history blocks or snapshots are too far behind, so on a saturated machine a low priority would
 * stall the loops that it is meant to protect. A thread cannot raise its own priority again, so the worker hands
 * overdue tasks to a second thread and waits for them.
 *
 * <p>During a catch-up, writes queue here for over a second, so reads overtake them. One read can cost as much as
 * dozens of writes, so while both kinds wait, each gets half of the time.
 */
final class BackgroundQueue implements BackgroundExecutor, AutoCloseable {
    static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Job(Runnable body, long overdueNanos) {}

    /** Bounded by the callers, like {@link #orderedJobs}. */
    private final Queue<Job> reads = new ConcurrentLinkedQueue<>();

    private final Queue<Job> orderedJobs = new ConcurrentLinkedQueue<>();
    private final ExecutorService worker;
    private final ExecutorService overdueWorker;
    private final LongSupplier nanoClock;
    private final AtomicLong busyNanos = new AtomicLong();
    private final Executor loop;
    private final FailureHandler failureHandler;

    /** The time of reads minus that of ordered jobs, since one of the two queues was last empty. */
    private long readExcessNanos;

    private volatile boolean stopped;

    BackgroundQueue(String threadName, LongSupplier nanoClock, Executor loop, FailureHandler failureHandler) {
        this.worker = startWorker(threadName, Posix::withBackgroundPriority);
        this.overdueWorker = startWorker(threadName + "-overdue", UnaryOperator.identity());
        this.nanoClock = nanoClock;
        this.loop = loop;
        this.failureHandler = failureHandler;
    }

    @Override
    public <T extends @Nullable Object> void submit(Task<T> task, Consumer<T> completion) {
        addJob(orderedJobs, () -> runTask(task, completion));
    }

    @Override
    public <T> void submitRead(Task<T> task, Consumer<T> completion) {
        addJob(reads, () -> runTask(task, completion));
    }

    /** Waits for the running task and skips the rest. */
    @Override
    public void close() {
        stopped = true;
        worker.close();
        overdueWorker.close();
    }

    long getBusyNanos() {
        return busyNanos.get();
    }

    private static ExecutorService startWorker(String threadName, UnaryOperator<Runnable> priority) {
        ExecutorService executor = Executors.newSingleThreadExecutor(
                body -> Thread.ofPlatform().daemon().name(threadName).unstarted(priority.apply(body)));
        // Started now, because a thread that the loop started would inherit the loop's CPU.
        executor.execute(() -> {});
        return executor;
    }

    private void addJob(Queue<Job> queue, Runnable body) {
        queue.add(new Job(body, nanoClock.getAsLong() + OVERDUE_NANOS));
        worker.execute(this::runJobs);
    }

    private void runJobs() {
        if (isOverdue(reads) || isOverdue(orderedJobs)) {
            CompletableFuture.runAsync(this::runAllJobs, overdueWorker).join();
        } else if (hasJobs()) {
            runNextJob();
        }
    }

    private void runAllJobs() {
        while (hasJobs()) {
            runNextJob();
        }
    }

    private void runNextJob() {
        if (reads.isEmpty() || orderedJobs.isEmpty()) {
            readExcessNanos = 0;
        }
        boolean isRead = !reads.isEmpty() && readExcessNanos <= 0;
        long startNanos = nanoClock.getAsLong();
        (isRead ? reads : orderedJobs).remove().body().run();
        long elapsedNanos = nanoClock.getAsLong() - startNanos;
        busyNanos.addAndGet(elapsedNanos);
        readExcessNanos += isRead ? elapsedNanos : -elapsedNanos;
    }

    private boolean hasJobs() {
        return !reads.isEmpty() || !orderedJobs.isEmpty();
    }

    private boolean isOverdue(Queue<Job> queue) {
        Job next = queue.peek();
        return next != null && nanoClock.getAsLong() >= next.overdueNanos();
    }

    private <T extends @Nullable Object> void runTask(Task<T> task, Consumer<T> completion) {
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
    }
}
