package dev.mulberry.client.session;

import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Reason;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One read, subscription or operator command, created by {@link Queries}. It is sent again after each reconnection. */
public abstract class Query<T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();

    long queryId;

    @Nullable
    MulberryException lastRejection;

    Query() {}

    /** Returns the future answer. Cancelling it abandons the query, or ends a subscription. */
    public final CompletableFuture<T> getResult() {
        return result;
    }

    /** Writes the query, and discards any partial answer to an earlier attempt. */
    abstract void encodeQuery(long queryId, Cursors cursors, FrameWriter writer);

    /** Consumes one message of the answer, and completes the result after the last. */
    abstract void onAnswer(Frame frame, Cursors cursors);

    /**
     * The cut-offs precede {@code HISTORY_LOST} and correct the session's cursor. A second one concerns the query's own
     * arguments.
     */
    boolean isRetryable(Reason reason) {
        return reason == Reason.UNAVAILABLE
                || (reason == Reason.HISTORY_LOST && (lastRejection == null || lastRejection.getReason() != reason));
    }

    /** Returns the reason with which the query fails if no answer arrives. */
    Reason getTimeoutReason() {
        return Reason.UNAVAILABLE;
    }

    /** Returns the schema version below which a node would leave the query unanswered. */
    int getMinSchemaVersion() {
        return 0;
    }

    /** Returns whether the query stays open after its first answer. */
    boolean isSubscription() {
        return false;
    }
}
