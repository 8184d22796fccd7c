package dev.mulberry.client.history;

import dev.mulberry.client.session.Query;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The session under an {@link EventSubscription}. Tasks and completions all run on its one thread. */
public interface HistorySource {
    <T> CompletableFuture<T> sendQuery(Query<T> query);

    /** Thread-safe. */
    void scheduleTask(Duration delay, Runnable task);

    /** Returns whether the account sees every event. */
    boolean isOperator();
}
