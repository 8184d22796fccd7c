package dev.mulberry.client.session;

import dev.mulberry.client.model.MulberryException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells when every report stream of a session has a start. A stream that starts at the present gets it from its shard's leader,
 * after the logon, and the session never receives the reports before it.
 */
public final class StreamStart {
    /** A shard without a leader must not keep a new session from the other shards. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final CompletableFuture<Void> completionOrTimeout = new CompletableFuture<>();
    private boolean waiting;
    private long awaitedShardMask;
    private long deadlineNanos = Long.MAX_VALUE;

    StreamStart() {}

    public CompletableFuture<Void> getCompletion() {
        return completion;
    }

    /** Returns a future that also completes, normally, 2 s after the first logon. */
    public CompletableFuture<Void> getCompletionOrTimeout() {
        return completionOrTimeout;
    }

    void onSubscribed(long shardMask, long nowNanos) {
        waiting = true;
        awaitedShardMask = shardMask;
        deadlineNanos = Math.min(deadlineNanos, nowNanos + TIMEOUT_NANOS);
    }

    /** Completes the futures that are due, and returns the next deadline. */
    long poll(Cursors cursors, long nowNanos) {
        if (!waiting) {
            return Long.MAX_VALUE;
        }
        if (cursors.areAllStarted(awaitedShardMask)) {
            waiting = false;
            completion.complete(null);
        } else if (nowNanos < deadlineNanos) {
            return deadlineNanos;
        }
        completionOrTimeout.complete(null);
        return Long.MAX_VALUE;
    }

    void onSessionClosed(MulberryException cause) {
        waiting = false;
        completion.completeExceptionally(cause);
        completionOrTimeout.completeExceptionally(cause);
    }
}
