package dev.mulberry.client.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.history.HistorySource;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Party;
import dev.mulberry.client.model.Trade;
import dev.mulberry.client.session.Query;
import dev.mulberry.client.session.ReportQueries.LogRange;
import dev.mulberry.client.session.ReportQueries.TradePage;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.PriceType;
import dev.mulberry.protocol.Side;
import dev.mulberry.protocol.TradeStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TradeReaderTest implements HistorySource {
    private static final Party PARTY = new Party(1, "fund", "");
    private static final Trade TRADE = new Trade(
            new EventId(0, 0, 1),
            1,
            TradeStatus.CONFIRMED,
            new Instrument(0, "BOND", 0),
            Side.BUY,
            1,
            1,
            PARTY,
            1,
            PARTY,
            2,
            PriceType.UNIT,
            null);

    private final CompletableFuture<TradePage> page = new CompletableFuture<>();

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void anAbandonedBatchIsDeliveredByTheNextRequest(boolean isCancelled, boolean arrivesBeforeTheRequest) {
        TradeReader reader = new TradeReader(
                this,
                TradeSelection.ALL,
                EventToken.ofBeginning(1),
                new EventToken(List.of(new Cursor(1, 0, 0))),
                0,
                List.of(),
                /* bustsAsRows= */ false);
        CompletableFuture<List<Trade>> abandoned = reader.nextBatch();
        if (isCancelled) {
            abandoned.cancel(/* mayInterruptIfRunning= */ false);
        } else {
            assertThatThrownBy(() -> abandoned.get(0, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        }
        if (arrivesBeforeTheRequest) {
            deliverPage();
        }

        CompletableFuture<List<Trade>> batch = reader.nextBatch();
        deliverPage();

        assertThat(batch.join()).containsExactly(TRADE);
        assertThat(reader.nextBatch().join()).isEmpty();
    }

    @Override
    @SuppressWarnings("unchecked") // A reader reads only pages of trades.
    public <T> CompletableFuture<T> sendQuery(Query<T> query) {
        return (CompletableFuture<T>) page;
    }

    @Override
    public void scheduleTask(Duration delay, Runnable task) {
        task.run();
    }

    @Override
    public boolean isOperator() {
        return true;
    }

    private void deliverPage() {
        page.complete(new TradePage(List.of(TRADE), new LogRange(0, 0, 1, 1), Cursor.START, 1, 0, "UTC"));
    }
}
