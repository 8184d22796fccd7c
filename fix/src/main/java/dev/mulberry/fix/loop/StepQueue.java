package dev.mulberry.fix.loop;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs steps of one connection in order on the gateway's event loop. A step may first wait for a lookup at the venue;
 * the steps behind it wait too, and other queues do not.
 *
 * <p>Queues take turns. A turn is a bounded batch of steps, and ends early after one page of a {@link PagedTask}. A
 * long queue pauses its source, and the queue itself waits while its output is blocked.
 */
public final class StepQueue {
    /** The two ends of a queue. */
    public interface FlowControl {
        /** Returns whether steps must wait. {@code backlogged} means that the queued work takes more than one turn. */
        boolean isOutputBlocked(boolean backlogged);

        /** Called on the event loop, or on a thread that adds a step. */
        default void setSourcePaused(boolean paused) {}
    }

    /** The heap that a step takes with a small payload, such as a report. */
    public static final int STEP_BYTES = 256;

    static final int PAUSE_BYTES = 2 << 20;

    private static final int RESUME_BYTES = PAUSE_BYTES / 2;
    private static final int BLOCKED_RETRY_MILLIS = 2;
    private static final int MAX_BATCH_SIZE = 32;

    /** Work grows with a message's size, so a turn takes fewer large messages. */
    private static final int MAX_BATCH_BYTES = 96 << 10;

    private static final CompletableFuture<Boolean> READY = CompletableFuture.completedFuture(true);

    private record Step(Supplier<CompletableFuture<?>> lookup, int heapBytes, PagedTask task) {}

    private final ScheduledExecutorService eventLoop;
    private final GroupCommit commit;
    private final MemoryBudget.Share memory;
    private final FlowControl flowControl;
    private final Queue<Step> steps = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private @Nullable CompletableFuture<?> headLookup;
    private boolean headHasMorePages;
    private volatile boolean closed;
    private volatile boolean sourcePaused;

    public StepQueue(
            ScheduledExecutorService eventLoop,
            GroupCommit commit,
            MemoryBudget.Share memory,
            FlowControl flowControl) {
        this.eventLoop = eventLoop;
        this.commit = commit;
        this.memory = memory;
        this.flowControl = flowControl;
    }

    /** Thread-safe, like the other methods that add a step. */
    public void addStep(Runnable action) {
        addTask(0, PagedTask.of(action));
    }

    /** Runs {@code action} once the future from {@code lookup} is done, in either way. */
    public void addStep(Supplier<CompletableFuture<?>> lookup, Runnable action) {
        addTask(lookup, 0, PagedTask.of(action));
    }

    /** Adds a task that holds {@code payloadBytes} of heap beyond {@link #STEP_BYTES}. */
    public void addTask(int payloadBytes, PagedTask task) {
        addTask(() -> READY, payloadBytes, task);
    }

    public void addTask(Supplier<CompletableFuture<?>> lookup, int payloadBytes, PagedTask task) {
        if (closed) {
            return;
        }
        Step step = new Step(lookup, STEP_BYTES + payloadBytes, task);
        memory.chargeBytes(step.heapBytes());
        synchronized (this) {
            steps.add(step);
            if (!sourcePaused && queuedBytes.get() >= PAUSE_BYTES) {
                // Before the step counts, so that running it finds the pause and ends it.
                setSourcePaused(true);
            }
            if (queuedBytes.getAndAdd(step.heapBytes()) != 0) {
                return;
            }
        }
        eventLoop.execute(this::runSteps);
    }

    public long getQueuedBytes() {
        return queuedBytes.get();
    }

    /** Drops the remaining steps and all later ones. */
    public void close() {
        closed = true;
    }

    public boolean isClosed() {
        return closed;
    }

    private void runSteps() {
        int batchBytes = 0;
        for (int count = 0; count < MAX_BATCH_SIZE && batchBytes < MAX_BATCH_BYTES; count++) {
            if (closed) {
                return;
            }
            Step step = steps.element();
            if (flowControl.isOutputBlocked(
                    headHasMorePages || queuedBytes.get() - step.heapBytes() > MAX_BATCH_BYTES)) {
                var _ = eventLoop.schedule(this::runSteps, BLOCKED_RETRY_MILLIS, TimeUnit.MILLISECONDS);
                return;
            }

            if (headLookup == null) {
                headLookup = step.lookup().get();
            }
            if (!headLookup.isDone()) {
                var _ = headLookup.whenCompleteAsync((_, _) -> runSteps(), eventLoop);
                return;
            }
            headHasMorePages = false;
            commit.runStep(() -> headHasMorePages = step.task().runPage());
            if (headHasMorePages) {
                break;
            }
            batchBytes += step.heapBytes();
            if (removeHead() == 0) {
                return;
            }
        }
        eventLoop.execute(this::runSteps);
    }

    /** Returns the bytes that remain queued. */
    private long removeHead() {
        int heapBytes = steps.remove().heapBytes();
        headLookup = null;
        memory.releaseBytes(heapBytes);
        long remainingBytes = queuedBytes.addAndGet(-heapBytes);
        if (sourcePaused && remainingBytes <= RESUME_BYTES) {
            setSourcePaused(false);
        }
        return remainingBytes;
    }

    /** Synchronized, so that the source hears of the changes in their order. */
    private synchronized void setSourcePaused(boolean paused) {
        sourcePaused = paused;
        flowControl.setSourcePaused(paused);
    }
}
