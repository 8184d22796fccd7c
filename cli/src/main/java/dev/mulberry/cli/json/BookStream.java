package dev.mulberry.cli.json;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Book;
import dev.mulberry.protocol.Instrument;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The latest state of one book. A slow reader skips the states in between. */
final class BookStream extends PolledStream {
    private final Session session;
    private final CompletableFuture<Void> subscription;
    private @Nullable Book unreadBook;

    BookStream(Session session, Instrument instrument, int depth, Duration updateInterval) {
        this.session = session;
        subscription = session.subscribeToBook(instrument, depth, updateInterval, book -> {
            unreadBook = book;
            onChange();
        });
        var _ = subscription.whenCompleteAsync((_, failure) -> onFailure(failure), session.getExecutor());
    }

    @Override
    Session getSession() {
        return session;
    }

    @Override
    boolean hasItem() {
        return unreadBook != null;
    }

    @Override
    JsonNode takeItem() {
        JsonNode item = Results.describeBook(Objects.requireNonNull(unreadBook));
        unreadBook = null;
        return item;
    }

    @Override
    void releaseSource() {
        subscription.cancel(false);
    }
}
