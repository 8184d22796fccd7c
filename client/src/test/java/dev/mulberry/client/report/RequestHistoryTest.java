package dev.mulberry.client.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.client.history.HistorySource;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.session.Query;
import dev.mulberry.protocol.Instrument;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestHistoryTest {
    @Test
    void eventsImportedBetweenPagesAreSortedByTimestampAndOrigin() {
        HistoryPage.Event local = createEvent(/* origin= */ 1, /* position= */ 1, /* timestamp= */ 20);
        HistoryPage.Event earlier = createEvent(/* origin= */ 0, /* position= */ 1, /* timestamp= */ 10);
        HistoryPage.Event simultaneous = createEvent(/* origin= */ 0, /* position= */ 2, /* timestamp= */ 20);
        PageSource source = new PageSource(List.of(
                        new HistoryPage(List.of(local), Cursor.START, 0, /* endReached= */ false),
                        new HistoryPage(List.of(earlier, simultaneous), Cursor.START, 0, /* endReached= */ true))
                .iterator());

        List<HistoryPage.Event> events = new Reports(source, /* shardCount= */ 1)
                .readRequestHistory("", new Instrument(0, "BOND", 0), /* requestId= */ 1)
                .join();

        assertThat(events).containsExactly(earlier, simultaneous, local);
    }

    private static HistoryPage.Event createEvent(int origin, long position, long timestamp) {
        return new HistoryPage.Event(new EventId(0, origin, position), timestamp, "FILL", "{}");
    }

    private record PageSource(Iterator<HistoryPage> pages) implements HistorySource {
        @Override
        @SuppressWarnings("unchecked")
        public <T> CompletableFuture<T> sendQuery(Query<T> query) {
            return CompletableFuture.completedFuture((T) pages.next());
        }

        @Override
        public void scheduleTask(Duration delay, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isOperator() {
            return true;
        }
    }
}
