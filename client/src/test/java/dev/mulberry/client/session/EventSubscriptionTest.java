package dev.mulberry.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.history.EventFilter;
import dev.mulberry.client.history.EventSubscription;
import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.history.HistoryBatch;
import dev.mulberry.client.history.HistorySource;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.protocol.DigestEncoder;
import dev.mulberry.protocol.HistoryPageEncoder;
import dev.mulberry.protocol.LogPosition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EventSubscriptionTest extends SessionFixture implements HistorySource {
    private static final long PAGE_FRONTIER = 1000;

    /** The page passes position 9. Before the digest is read, its site is retired at 5 and replaced. */
    @Test
    void tokenStopsAtTheFrontierOfItsPageWhenTheSiteIsThenReplaced() {
        startSession(OPTIONS);
        FakeSite.FakeConnection node = site.getActive();
        CompletableFuture<HistoryBatch> batch = EventSubscription.open(
                        this, new EventToken(List.of(new Cursor(1, 0, 0))), EventFilter.ALL)
                .nextBatch();
        advanceMillis(1);
        node.sendMessage(
                new HistoryPageEncoder(),
                page -> page.queryId(node.lastQueryId)
                        .putNextCursor(9, 0, 0)
                        .frontier(PAGE_FRONTIER)
                        .eventsCount(0));
        advanceMillis(2);

        long stablePosition = node.lastDigestTimestamp == PAGE_FRONTIER ? 4 : LogPosition.pack(1, 20);
        node.sendMessage(
                new DigestEncoder(),
                digest -> digest.queryId(node.lastQueryId)
                        .throughTimestamp(PAGE_FRONTIER)
                        .putCursor(stablePosition, 0, 0));
        advanceMillis(1);

        assertThat(batch.thenApply(HistoryBatch::token))
                .isCompletedWithValue(new EventToken(List.of(new Cursor(4, 0, 0))));
    }

    @Override
    public <T> CompletableFuture<T> sendQuery(Query<T> query) {
        core.sendQuery(query);
        return query.getResult();
    }

    @Override
    public void scheduleTask(Duration delay, Runnable task) {
        task.run();
    }

    @Override
    public boolean isOperator() {
        return false;
    }
}
