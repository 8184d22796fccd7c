package dev.mulberry.client.session;

import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import java.util.concurrent.CompletableFuture;

/** One read, subscription or operator command, created by {@link Queries}. It is sent again after each reconnection. */
public abstract class Query<T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();

    Query() {}

    /** Returns the future answer. Cancelling it abandons the query, or ends a subscription. */
    public final CompletableFuture<T> getResult() {
        return result;
    }

    /** Writes the query, and discards any partial answer to an earlier attempt. */
    abstract void encodeQuery(long queryId, Cursors cursors, FrameWriter writer);

    /** Consumes one message of the answer, and completes the result after the last. */
    abstract void onAnswer(Frame frame, Cursors cursors);

    /** Returns whether the query stays open after its first answer. */
    boolean isSubscription() {
        return false;
    }
}
