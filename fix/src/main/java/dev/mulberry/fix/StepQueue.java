package dev.mulberry.fix;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one connection's steps in order on the gateway's event loop. A step may first wait for a lookup at the venue; the
 * steps behind it wait too, and other connections do not.
 */
final class StepQueue {
    private static final int CAPACITY = 200_000;
    private static final int MAX_BATCH_SIZE = 256;
    private static final CompletableFuture<Boolean> READY = CompletableFuture.completedFuture(true);

    private record Step(Supplier<CompletableFuture<?>> lookup, Runnable action) {}

    private final Executor eventLoop;
    private final GroupCommit commit;
    private final Runnable overflowAction;
    private final Queue<Step> steps = new ConcurrentLinkedQueue<>();
    private final AtomicInteger stepCount = new AtomicInteger();
    private volatile boolean accepting = true;
    private @Nullable CompletableFuture<?> headLookup;
    private boolean closed;

    /** @param overflowAction the last step if the queue overflows; every step after that is dropped */
    StepQueue(Executor eventLoop, GroupCommit commit, Runnable overflowAction) {
        this.eventLoop = eventLoop;
        this.commit = commit;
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
            if (headLookup == null) {
                headLookup = steps.element().lookup().get();
            }
            if (!headLookup.isDone()) {
                var _ = headLookup.whenCompleteAsync((_, _) -> runSteps(), eventLoop);
                return;
            }
            headLookup = null;
            commit.runStep(steps.remove().action());
            if (stepCount.decrementAndGet() == 0) {
                return;
            }
        }
        eventLoop.execute(this::runSteps);
    }
}
