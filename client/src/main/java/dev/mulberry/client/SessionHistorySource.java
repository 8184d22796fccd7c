package dev.mulberry.client;

import dev.mulberry.client.history.EventFilter;
import dev.mulberry.client.history.EventSubscription;
import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.history.HistorySource;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.session.Query;
import dev.mulberry.protocol.AccountRoles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** Runs an {@link EventSubscription}, or the queries of {@code Reports}, on a session's event loop. */
record SessionHistorySource(SessionDriver driver, boolean isOperator) implements HistorySource {
    static SessionHistorySource of(SessionDriver driver, LogonDetails logon) {
        return new SessionHistorySource(driver, AccountRoles.readsAllAccounts(logon.role()));
    }

    static EventSubscription openSubscription(
            SessionDriver driver, LogonDetails logon, EventToken start, EventFilter filter) {
        if (start.cursors().size() != logon.shardCount()) {
            throw new IllegalArgumentException(
                    "the token has " + start.cursors().size() + " shards, but this venue has " + logon.shardCount());
        }
        EventSubscription subscription = EventSubscription.open(of(driver, logon), start, filter);
        driver.getLoop().getEventLoop().terminationFuture().addListener(termination -> subscription.close());
        return subscription;
    }

    /** A closed session fails queries with a transient reason, which a subscriber would retry forever. */
    @Override
    public <T> CompletableFuture<T> sendQuery(Query<T> query) {
        if (driver.getCore().isClosed()) {
            return CompletableFuture.failedFuture(new IllegalStateException("the session is closed"));
        }
        driver.enqueueTask(() -> driver.getCore().sendQuery(query));
        return query.getResult();
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The subscription's tasks report their own failures.
    public void scheduleTask(Duration delay, Runnable task) {
        try {
            driver.getExecutor().schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException e) {
            // The event loop has ended, and what remains is to cancel the application's futures.
            synchronized (driver) {
                task.run();
            }
        }
    }
}
