package dev.mulberry.fix.loop;

import dev.mulberry.fix.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back every message to a client and every request to the venue until the state that produced it is on disk.
 *
 * <p>Sequence numbers, orders and report cursors share one transaction, which commits only between steps. A crash
 * therefore returns the gateway to a state that is consistent with everything that anyone has received from it. The
 * loop runs further steps while a transaction is being synced.
 */
public final class GroupCommit {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupCommit.class);

    private final Store store;
    private final Executor eventLoop;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private List<Runnable> outputs = new ArrayList<>();
    private boolean commitScheduled;

    public GroupCommit(Store store, Executor eventLoop) {
        this.store = store;
        this.eventLoop = eventLoop;
        var _ = store.getFailure().thenAccept(this::stopGateway);
    }

    /** Returns a future that fails if a step or a commit does. Once it is done, nothing runs or commits. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    /** Runs an atomic change of state. One that throws may be incomplete, so it stops the gateway uncommitted. */
    public void runStep(Runnable step) {
        runGuarded(step);
        if (!commitScheduled && !termination.isDone()) {
            commitScheduled = true;
            eventLoop.execute(() -> runGuarded(this::commitSteps));
        }
    }

    /** Runs {@code output} on the redo log's thread, once the current step is durable. */
    public void deferOutput(Runnable output) {
        outputs.add(output);
    }

    private void commitSteps() {
        commitScheduled = false;
        List<Runnable> released = outputs;
        outputs = new ArrayList<>();
        store.commitTransaction(() -> released.forEach(this::runGuarded));
    }

    private void runGuarded(Runnable action) {
        if (termination.isDone()) {
            return;
        }
        try {
            action.run();
        } catch (RuntimeException | Error e) {
            stopGateway(e);
        }
    }

    private void stopGateway(Throwable failure) {
        if (termination.completeExceptionally(failure)) {
            LOGGER.error("The gateway stops without committing", failure);
        }
    }
}
