package dev.mulberry.fix;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one connection's steps in order on the gateway's event loop. A step may first wait for a lookup at the venue; the
 * steps behind it wait too, and other connections do not.
 *
 * <p>A long queue pauses its source, and the queue itself waits while its output is blocked.
 */
final class StepQueue {
    /** The two ends of a queue. */
    interface FlowControl {
        /** Called on the event loop, or on a thread that adds a step. */
        void setSourcePaused(boolean paused);

        /** Returns whether steps must wait. {@code backlogged} means that more than one batch of them is queued. */
        default boolean isOutputBlocked(boolean backlogged) {
            return false;
        }
    }

    static final int PAUSE_STEP_COUNT = 10_000;
    private static final int RESUME_STEP_COUNT = PAUSE_STEP_COUNT / 2;

    /** Reached only if the source ignores a pause, as a node of release 0.2.0 does. */
    static final int CAPACITY = 200_000;

    private static final int BLOCKED_RETRY_MILLIS = 2;
    private static final int MAX_BATCH_SIZE = 256;
    private static final CompletableFuture<Boolean> READY = CompletableFuture.completedFuture(true);

    private record Step(Supplier<CompletableFuture<?>> lookup, Runnable action) {}

    private final ScheduledExecutorService eventLoop;
    private final GroupCommit commit;
    private final FlowControl flowControl;
    private final Runnable overflowAction;
    private final Queue<Step> steps = new ConcurrentLinkedQueue<>();
    private final AtomicInteger stepCount = new AtomicInteger();
    private volatile boolean accepting = true;
    private @Nullable CompletableFuture<?> headLookup;
    private boolean closed;
    private volatile boolean sourcePaused;

    /** @param overflowAction the last step if the queue overflows; every step after that is dropped */
    StepQueue(
            ScheduledExecutorService eventLoop, GroupCommit commit, FlowControl flowControl, Runnable overflowAction) {
        this.eventLoop = eventLoop;
        this.commit = commit;
        this.flowControl = flowControl;
        this.overflowAction = overflowAction;
    }

    /** Thread-safe. */
    void addStep(Runnable action) {
        addStep(() -> READY, action);
    }

    /** Runs {@code action} once the future from {@code lookup} is done, in either way. Thread-safe. */
    void addStep(Supplier<CompletableFuture<?>> lookup, Runnable action) {
        if (!accepting) {
            return;
        }
        boolean full = stepCount.get() >= CAPACITY;
        if (full) {
            accepting = false;
        }
        steps.add(full ? new Step(() -> READY, overflowAction) : new Step(lookup, action));
        if (!sourcePaused && stepCount.get() >= PAUSE_STEP_COUNT) {
            // Before the step counts, so that running it finds the pause and ends it.
            setSourcePaused(true);
        }
        if (stepCount.getAndIncrement() == 0) {
            eventLoop.execute(this::runSteps);
        }
    }

    /** Drops the remaining steps and all later ones. */
    void close() {
        accepting = false;
        closed = true;
    }

    /** Runs a bounded batch, so that a long replay delays neither commits nor other connections. */
    private void runSteps() {
        for (int remaining = MAX_BATCH_SIZE; remaining > 0; remaining--) {
            if (closed) {
                return;
            }
            if (flowControl.isOutputBlocked(stepCount.get() > MAX_BATCH_SIZE)) {
                var _ = eventLoop.schedule(this::runSteps, BLOCKED_RETRY_MILLIS, TimeUnit.MILLISECONDS);
                return;
            }
            if (headLookup == null) {
                headLookup = steps.element().lookup().get();
            }
            if (!headLookup.isDone()) {
                var _ = headLookup.whenCompleteAsync((_, _) -> runSteps(), eventLoop);
                return;
            }
            headLookup = null;
            commit.runStep(steps.remove().action());
            int waitingCount = stepCount.decrementAndGet();
            if (sourcePaused && waitingCount <= RESUME_STEP_COUNT) {
                setSourcePaused(false);
            }
            if (waitingCount == 0) {
                return;
            }
        }
        eventLoop.execute(this::runSteps);
    }

    /** Synchronized, so that the source hears of the changes in their order. */
    private synchronized void setSourcePaused(boolean paused) {
        sourcePaused = paused;
        flowControl.setSourcePaused(paused);
    }
}
