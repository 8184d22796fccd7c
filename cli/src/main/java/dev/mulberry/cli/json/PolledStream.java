package dev.mulberry.cli.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Reason;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A stream whose items the other process asks for one at a time, so that a slow reader needs no unbounded queue. State
 * is confined to the session's event loop.
 */
abstract class PolledStream {
    private record Read(CompletableFuture<JsonNode> result, Future<?> timer) {}

    private @Nullable Read pendingRead;
    private @Nullable Throwable failure;

    abstract Session getSession();

    abstract boolean hasItem();

    abstract JsonNode takeItem();

    /** Thread-safe. */
    abstract void releaseSource();

    /** Returns a future for the next item, or for JSON's null after {@code timeoutMillis}. Thread-safe. */
    final CompletableFuture<JsonNode> readItem(int timeoutMillis) {
        CompletableFuture<JsonNode> read = new CompletableFuture<>();
        ScheduledExecutorService eventLoop = getSession().getExecutor();
        eventLoop.execute(() -> {
            if (pendingRead != null) {
                read.completeExceptionally(
                        new IllegalArgumentException("the previous read of the stream is unanswered"));
                return;
            }
            pendingRead = new Read(
                    read,
                    eventLoop.schedule(
                            () -> endRead().complete(JsonNodeFactory.instance.nullNode()),
                            timeoutMillis,
                            TimeUnit.MILLISECONDS));
            answerRead();
        });
        return read;
    }

    /** Thread-safe. */
    final void close() {
        getSession()
                .getExecutor()
                .execute(() -> onFailure(new MulberryException(Reason.UNAVAILABLE, "the stream is closed")));
        releaseSource();
    }

    /** Answers a waiting read after the current input, so that one item takes a whole burst. */
    final void onChange() {
        if (pendingRead != null) {
            getSession().getExecutor().execute(this::answerRead);
        }
    }

    final void onFailure(Throwable cause) {
        failure = failure == null ? cause : failure;
        answerRead();
    }

    private void answerRead() {
        if (pendingRead != null && hasItem()) {
            endRead().complete(takeItem());
        } else if (pendingRead != null && failure != null) {
            endRead().completeExceptionally(failure);
        }
    }

    private CompletableFuture<JsonNode> endRead() {
        Read read = Objects.requireNonNull(pendingRead);
        pendingRead = null;
        read.timer().cancel(false);
        return read.result();
    }
}
