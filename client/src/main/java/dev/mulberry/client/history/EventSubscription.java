package dev.mulberry.client.history;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Follows the stable history of all shards. It delivers each event once, and the events of a shard in history order,
 * whichever nodes fail. Thread-safe.
 *
 * <p>It reads one page of each shard ahead of the application, so a slow application costs the venue nothing.
 * journal/decisions/event-subscription.md explains why the nodes do not push events.
 */
public final class EventSubscription implements AutoCloseable {
    /** The delay before a shard that has no more events, or whose read failed, is read again. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private static final int MAX_ATTEMPT_COUNT = 10;

    /** A page or a failure that the application has yet to take. A shard has at most one. */
    private record ShardResult(
            int shard, @Nullable HistoryPage page, @Nullable Throwable failure) {}

    private final Queue<ShardResult> results = new ArrayDeque<>();
    private final Queue<CompletableFuture<HistoryBatch>> requests = new ArrayDeque<>();
    private final HistorySource source;
    private final StablePageReader reader;
    private final EventFilter filter;
    private EventToken token;
    private boolean closed;
    private volatile @Nullable BatchFuture<HistoryBatch> lastBatch;

    private EventSubscription(HistorySource source, EventToken start, EventFilter filter) {
        this.source = source;
        this.filter = filter;
        reader = new StablePageReader(source);
        token = start;
    }

    /** Applications call {@code Session.subscribeToEvents} instead. */
    public static EventSubscription open(HistorySource source, EventToken start, EventFilter filter) {
        EventSubscription subscription = new EventSubscription(source, start, filter);
        for (int shard = 0; shard < start.cursors().size(); shard++) {
            subscription.scheduleRead(shard, Duration.ZERO, 1);
        }
        return subscription;
    }

    /**
     * Returns a future for the next batch. If it fails, times out or is cancelled, no event is lost and it can be
     * requested again. It fails with {@code HISTORY_EXPIRED} if the next events are archived, and with a transient
     * reason while a shard stays unreadable. After a {@code get} that timed out or was interrupted, it returns that
     * future again.
     */
    public CompletableFuture<HistoryBatch> nextBatch() {
        BatchFuture<HistoryBatch> previous = lastBatch;
        if (previous != null && previous.tryReclaim()) {
            return previous;
        }
        BatchFuture<HistoryBatch> batch = new BatchFuture<>();
        lastBatch = batch;
        source.scheduleTask(Duration.ZERO, () -> {
            requests.removeIf(CompletableFuture::isDone);
            requests.add(batch);
            deliverResults();
        });
        return batch;
    }

    /** Stops reading, and cancels the futures of {@link #nextBatch}. */
    @Override
    public void close() {
        source.scheduleTask(Duration.ZERO, () -> {
            closed = true;
            deliverResults();
        });
    }

    private void scheduleRead(int shard, Duration delay, int attempt) {
        source.scheduleTask(delay, () -> {
            if (!closed) {
                readShard(shard, attempt);
            }
        });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback receives the failure.
    private void readShard(int shard, int attempt) {
        Cursor after = token.cursors().get(shard);
        reader.readPage(shard, after).whenComplete((page, thrown) -> {
            Throwable failure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
            if (page != null && after.covers(page.nextCursor())) {
                scheduleRead(shard, POLL_INTERVAL, 1);
            } else if (attempt < MAX_ATTEMPT_COUNT && isRetryable(failure)) {
                scheduleRead(shard, POLL_INTERVAL, attempt + 1);
            } else {
                results.add(new ShardResult(shard, page, failure));
                deliverResults();
            }
        });
    }

    private void deliverResults() {
        while (!requests.isEmpty() && (closed || !results.isEmpty())) {
            CompletableFuture<HistoryBatch> request = requests.remove();
            if (closed) {
                request.cancel(false);
            } else if (deliverResult(results.element(), request)) {
                results.remove();
            }
        }
    }

    /** Returns false if the application has abandoned {@code request}. */
    private boolean deliverResult(ShardResult result, CompletableFuture<HistoryBatch> request) {
        HistoryPage page = result.page();
        EventToken nextToken = page == null ? token : token.withCursor(result.shard(), page.nextCursor());
        boolean delivered = page == null
                ? request.completeExceptionally(result.failure())
                : request.complete(new HistoryBatch(
                        page.events().stream()
                                .filter(event -> filter.includesType(event.type()))
                                .toList(),
                        nextToken));
        if (delivered) {
            token = nextToken;
            scheduleRead(result.shard(), page == null || page.endReached() ? POLL_INTERVAL : Duration.ZERO, 1);
        }
        return delivered;
    }

    /** A session that has seen void events of a retired site is refused until it has learnt the cut-off. */
    private static boolean isRetryable(@Nullable Throwable failure) {
        return failure instanceof MulberryException refusal
                && (Protocol.isTransient(refusal.getReason()) || refusal.getReason() == Reason.HISTORY_LOST);
    }
}
