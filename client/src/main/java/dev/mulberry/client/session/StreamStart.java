package dev.mulberry.client.session;

import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Protocol;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells when every report stream of a session has a start, which a stream without a cursor gets from its shard's
 * leader. Until then the cursors hold the time of the first subscription, from which a late stream is replayed.
 */
public final class StreamStart {
    /** A shard without a leader must not keep a new session from the other shards. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final CompletableFuture<Void> completionOrTimeout = new CompletableFuture<>();
    private final ReferenceClock referenceClock;
    private boolean waiting;
    private long awaitedShardMask;
    private long deadlineNanos = Long.MAX_VALUE;

    StreamStart(ReferenceClock referenceClock) {
        this.referenceClock = referenceClock;
    }

    public CompletableFuture<Void> getCompletion() {
        return completion;
    }

    /** Returns a future that also completes, normally, 2 s after the first logon. */
    public CompletableFuture<Void> getCompletionOrTimeout() {
        return completionOrTimeout;
    }

    void beginSubscription(long shardMask, Cursors cursors, long nowNanos) {
        waiting = true;
        awaitedShardMask = shardMask;
        deadlineNanos = Math.min(deadlineNanos, nowNanos + TIMEOUT_NANOS);
        updateStartTimestamp(cursors);
    }

    boolean isWaiting() {
        return waiting;
    }

    /** Completes the futures that are due, and returns the next deadline. */
    long poll(Cursors cursors, long nowNanos) {
        if (!waiting) {
            return Long.MAX_VALUE;
        }
        updateStartTimestamp(cursors);
        if (cursors.areAllStarted(awaitedShardMask)) {
            waiting = false;
            completion.complete(null);
        } else if (nowNanos < deadlineNanos) {
            return deadlineNanos;
        }
        completionOrTimeout.complete(null);
        return Long.MAX_VALUE;
    }

    /** A node that has just started may learn reference time only after the logon. */
    private void updateStartTimestamp(Cursors cursors) {
        if (cursors.areAllStarted(awaitedShardMask)) {
            cursors.setStartTimestamp(Protocol.NO_TIMESTAMP);
        } else if (cursors.getStartTimestamp() == Protocol.NO_TIMESTAMP) {
            cursors.setStartTimestamp(referenceClock.getTimestampAt(deadlineNanos - TIMEOUT_NANOS));
        }
    }

    void onSessionClosed(MulberryException cause) {
        waiting = false;
        completion.completeExceptionally(cause);
        completionOrTimeout.completeExceptionally(cause);
    }
}
