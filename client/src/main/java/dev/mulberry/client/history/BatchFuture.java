package dev.mulberry.client.history;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A future that records whether its last reader left without the batch. A {@code get} that times out does not complete
 * a future, so the batch can still arrive in it.
 */
public final class BatchFuture<T> extends CompletableFuture<T> {
    private final AtomicBoolean abandoned = new AtomicBoolean();

    /** Returns true, once for each timeout, if the future has or will have a batch that nobody reads. */
    public boolean tryReclaim() {
        return abandoned.getAndSet(false) && !isCompletedExceptionally();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        abandoned.set(false);
        try {
            return super.get(timeout, unit);
        } catch (InterruptedException | TimeoutException e) {
            abandoned.set(true);
            throw e;
        }
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        abandoned.set(false);
        try {
            return super.get();
        } catch (InterruptedException e) {
            abandoned.set(true);
            throw e;
        }
    }

    @Override
    public T join() {
        abandoned.set(false);
        return super.join();
    }

    @Override
    public T getNow(T valueIfAbsent) {
        return isDone() ? join() : valueIfAbsent;
    }

    /** Overrides the method of Java 19 and later. */
    public T resultNow() {
        if (!isDone() || isCompletedExceptionally()) {
            throw new IllegalStateException("the future has not completed with a batch");
        }
        return join();
    }

    /** Every dependent stage is created here, and will read the batch. */
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        abandoned.set(false);
        return new CompletableFuture<>();
    }
}
