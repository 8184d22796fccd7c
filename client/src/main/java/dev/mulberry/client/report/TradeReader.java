package dev.mulberry.client.report;

import dev.mulberry.client.history.BatchFuture;
import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.history.HistorySource;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.Trade;
import dev.mulberry.client.session.ReportQueries;
import dev.mulberry.client.session.ReportQueries.LogRange;
import dev.mulberry.client.session.ReportQueries.TradePage;
import dev.mulberry.protocol.Protocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Merges the trades of a fixed range of every origin log, in order of time, shard and site. It holds at most two pages
 * of each log. Request one batch at a time; if that fails, nothing is lost and it can be requested again.
 */
public final class TradeReader {
    private static final int MAX_BATCH_SIZE = 8192;

    private final HistorySource source;
    private final TradeSelection selection;
    private final EventToken startToken;
    private final EventToken endToken;
    private final long completeThroughTimestamp;
    private final List<Integer> unreachableSites;
    private final boolean bustsAsRows;

    /** The logs that have a trade at hand. No trade can be delivered while another log is in {@link #emptyLogs}. */
    private final PriorityQueue<LogReader> readyLogs = new PriorityQueue<>();

    private final List<LogReader> emptyLogs = new ArrayList<>();

    /** The application can end {@link #lastBatch}, but not the read that completes it. */
    private CompletableFuture<List<Trade>> lastRead = CompletableFuture.completedFuture(List.of());

    private BatchFuture<List<Trade>> lastBatch = new BatchFuture<>();

    TradeReader(
            HistorySource source,
            TradeSelection selection,
            EventToken startToken,
            EventToken endToken,
            long completeThroughTimestamp,
            List<Integer> unreachableSites,
            boolean bustsAsRows) {
        lastBatch.complete(List.of());
        this.bustsAsRows = bustsAsRows;
        this.source = source;
        this.selection = selection;
        this.startToken = startToken;
        this.endToken = endToken;
        this.completeThroughTimestamp = completeThroughTimestamp;
        this.unreachableSites = unreachableSites;
        for (int shard = 0; shard < endToken.cursors().size(); shard++) {
            for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
                LogRange range = new LogRange(
                        shard,
                        origin,
                        startToken.cursors().get(shard).getPosition(origin),
                        endToken.cursors().get(shard).getPosition(origin));
                if (!range.isEmpty()) {
                    emptyLogs.add(new LogReader(range));
                }
            }
        }
    }

    /** Returns the end of the range. That of {@link Reports#readStableTrades} is where the next read continues. */
    public EventToken getEndToken() {
        return endToken;
    }

    /** Returns a time up to which the range and its predecessors hold every selected trade of every site, or 0. */
    public long getCompleteThroughTimestamp() {
        return completeThroughTimestamp;
    }

    /** Returns the sites whose recent trades a reader from {@link Reports#readLiveTrades} may lack. */
    public List<Integer> getUnreachableSites() {
        return unreachableSites;
    }

    /**
     * Returns a new reader of this range's part in {@code shard}. Reading the shards in turn takes less memory than
     * merging them.
     */
    public TradeReader selectShard(int shard) {
        List<Cursor> cursors = new ArrayList<>(startToken.cursors());
        cursors.set(shard, endToken.cursors().get(shard));
        return new TradeReader(
                source,
                selection,
                startToken,
                new EventToken(cursors),
                completeThroughTimestamp,
                unreachableSites,
                bustsAsRows);
    }

    /**
     * Returns a future for the next trades, which are none only at the end of the range. After a timeout, an interrupt
     * or a cancellation of the previous one, they are the trades that it would have had.
     */
    public CompletableFuture<List<Trade>> nextBatch() {
        if (lastBatch.tryReclaim()) {
            return lastBatch;
        }
        boolean wasDelivered = lastBatch.isDone() && !lastBatch.isCompletedExceptionally();
        if (wasDelivered || lastRead.isCompletedExceptionally()) {
            lastRead = new CompletableFuture<>();
            fillBatch(lastRead);
        }
        BatchFuture<List<Trade>> batch = new BatchFuture<>();
        var unused = lastRead.handle(
                (trades, failure) -> failure == null ? batch.complete(trades) : batch.completeExceptionally(failure));
        lastBatch = batch;
        return batch;
    }

    private void fillBatch(CompletableFuture<List<Trade>> batch) {
        List<Trade> trades = new ArrayList<>();
        while (trades.size() < MAX_BATCH_SIZE && acceptPages() && !readyLogs.isEmpty()) {
            LogReader log = readyLogs.remove();
            trades.add(log.trades.remove());
            (log.trades.isEmpty() ? emptyLogs : readyLogs).add(log);
        }
        if (!trades.isEmpty() || emptyLogs.isEmpty()) {
            batch.complete(trades);
            return;
        }
        CompletableFuture<?>[] pages =
                emptyLogs.stream().map(LogReader::requestPage).toArray(CompletableFuture<?>[]::new);
        // A task of its own keeps the stack flat over any number of empty pages.
        var unused = CompletableFuture.allOf(pages)
                .whenComplete((done, failure) -> source.scheduleTask(Duration.ZERO, () -> {
                    if (failure == null) {
                        fillBatch(batch);
                    } else {
                        emptyLogs.forEach(LogReader::discardFailedPage);
                        batch.completeExceptionally(failure);
                    }
                }));
    }

    /** Takes the pages that have arrived, and returns whether every unfinished log has a trade at hand. */
    private boolean acceptPages() {
        if (!emptyLogs.isEmpty()) {
            emptyLogs.removeIf(log -> log.acceptPage() ? readyLogs.add(log) : log.range.isEmpty());
        }
        return emptyLogs.isEmpty();
    }

    private final class LogReader implements Comparable<LogReader> {
        final ArrayDeque<Trade> trades = new ArrayDeque<>();
        LogRange range;
        private @Nullable CompletableFuture<TradePage> nextPage;

        LogReader(LogRange range) {
            this.range = range;
        }

        CompletableFuture<TradePage> requestPage() {
            if (nextPage == null) {
                nextPage = source.sendQuery(
                        ReportQueries.readTrades(range, selection.minTimestamp(), selection.filter(), bustsAsRows));
            }
            return nextPage;
        }

        void discardFailedPage() {
            nextPage = nextPage != null && nextPage.isCompletedExceptionally() ? null : nextPage;
        }

        /** Takes the next page if it has arrived, requests its successor, and returns whether a trade is at hand. */
        boolean acceptPage() {
            if (nextPage == null || !nextPage.isDone() || nextPage.isCompletedExceptionally()) {
                return false;
            }
            TradePage page = nextPage.join();
            nextPage = null;
            range = page.remainder();
            for (Trade trade : page.trades()) {
                if (trade.timestamp() <= selection.maxTimestamp()) {
                    trades.add(trade);
                } else {
                    range = new LogRange(
                            range.shard(), range.origin(), range.throughPosition(), range.throughPosition());
                }
            }
            if (!range.isEmpty()) {
                var unused = requestPage();
            }
            return !trades.isEmpty();
        }

        @Override
        public int compareTo(LogReader other) {
            int order = Long.compare(
                    trades.element().timestamp(), other.trades.element().timestamp());
            order = order != 0 ? order : Integer.compare(range.shard(), other.range.shard());
            return order != 0 ? order : Integer.compare(range.origin(), other.range.origin());
        }
    }
}
