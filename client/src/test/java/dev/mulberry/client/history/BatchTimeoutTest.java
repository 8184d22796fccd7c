package dev.mulberry.client.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.session.Query;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchTimeoutTest implements HistorySource {
    private CompletableFuture<HistoryPage> pendingPage;
    private final EventSubscription subscription = EventSubscription.open(this, createToken(1), EventFilter.ALL);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchCanBeRequestedAgainAfterGetTimesOut(boolean arrivesBeforeTheRequest) {
        var unused = requestUntilTimeout();
        if (arrivesBeforeTheRequest) {
            deliverPage(2);
        }
        CompletableFuture<HistoryBatch> batch = subscription.nextBatch();
        deliverPage(arrivesBeforeTheRequest ? 3 : 2);

        assertThat(batch.thenApply(HistoryBatch::token)).isCompletedWithValue(createToken(2));
    }

    @Test
    void batchThatIsReadAfterATimeoutIsNotRepeated() {
        CompletableFuture<HistoryBatch> batch = requestUntilTimeout();
        deliverPage(2);
        assertThat(batch.join().token()).isEqualTo(createToken(2));
        deliverPage(3);

        assertThat(subscription.nextBatch().thenApply(HistoryBatch::token)).isCompletedWithValue(createToken(3));
    }

    @Override
    @SuppressWarnings("unchecked") // An operator's subscription that starts after the first event reads only pages.
    public <T> CompletableFuture<T> sendQuery(Query<T> query) {
        pendingPage = new CompletableFuture<>();
        return (CompletableFuture<T>) pendingPage;
    }

    @Override
    public void scheduleTask(Duration delay, Runnable task) {
        task.run();
    }

    @Override
    public boolean isOperator() {
        return true;
    }

    private CompletableFuture<HistoryBatch> requestUntilTimeout() {
        CompletableFuture<HistoryBatch> batch = subscription.nextBatch();
        assertThatThrownBy(() -> batch.get(0, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        return batch;
    }

    private void deliverPage(long position) {
        pendingPage.complete(new HistoryPage(List.of(), new Cursor(position, 0, 0), 1, false));
    }

    private static EventToken createToken(long position) {
        return new EventToken(List.of(new Cursor(position, 0, 0)));
    }
}
