package dev.mulberry.audit.recorder;

import dev.mulberry.audit.record.ArchiveRead;
import dev.mulberry.audit.record.ArchiveRead.Kind;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.RequestHandle;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Reason;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes more than one segment of history, and reads it again once it has expired. The shortest retention period is an
 * hour, so the caller steps all clocks forward between {@link #writeHistory} and {@link #readExpiredHistory}.
 */
public final class RetentionRecorder {
    private static final int BATCH_SIZE = 1000;
    private static final int ORDER_COUNT = 650 * BATCH_SIZE;
    private static final long MAX_QUANTITY = 1_000_000_000_000_000L;
    private static final int REPLAY_TIMEOUT_SECONDS = 30;

    private final ClusterConfiguration cluster;
    private final IsolatedMarket market;
    private final List<EventId> history = new ArrayList<>();
    private final List<EventId> reportsAfterToken = new ArrayList<>();
    private final RandomGenerator random = new SplittableRandom(0);
    private ResumeToken token = ResumeToken.BEGINNING;
    private Cursor cursor = Cursor.START;
    private int cursorIndex;
    private long lastTimestamp = Long.MAX_VALUE;

    private RetentionRecorder(ClusterConfiguration cluster, IsolatedMarket market) {
        this.cluster = cluster;
        this.market = market;
    }

    /** Trades at {@code site} of an otherwise idle cluster. */
    public static RetentionRecorder writeHistory(ClusterConfiguration cluster, int site) throws IOException {
        try (MulberryClient client = MulberryClient.create(cluster.getAuthorityCertificateFile())) {
            Session operator = Recorder.connectOperator(client, cluster, site);
            RetentionRecorder recorder = new RetentionRecorder(cluster, IsolatedMarket.create(operator, "old-"));
            recorder.sendOrders(client, cluster.getClientAddresses(site));
            recorder.readOriginalHistory(operator);
            return recorder;
        }
    }

    public List<ArchiveRead> readExpiredHistory(List<Integer> sites) throws IOException {
        List<ArchiveRead> reads = new ArrayList<>();
        try (MulberryClient client = MulberryClient.create(cluster.getAuthorityCertificateFile())) {
            for (int site : sites) {
                Session operator = Recorder.connectOperator(client, cluster, site);
                reads.add(recordRead(
                        Kind.HISTORY_FROM_BEGINNING,
                        site,
                        history,
                        served -> readPages(operator, Cursor.START, served)));
                reads.add(recordRead(
                        Kind.HISTORY_FROM_CURSOR,
                        site,
                        history.subList(cursorIndex, history.size()),
                        served -> readPages(operator, cursor, served)));
                reads.add(recordRead(
                        Kind.REPORTS_FROM_TOKEN,
                        site,
                        reportsAfterToken,
                        served -> replayReports(client, site, served)));
            }
        }
        return reads;
    }

    private void sendOrders(MulberryClient client, List<InetSocketAddress> addresses) {
        Session trader = client.connect(addresses, IsolatedMarket.createOptions(market.trader()))
                .join();
        sendBatch(trader);
        token = trader.getResumeToken().join();
        for (int sentCount = 0; sentCount < ORDER_COUNT; sentCount += BATCH_SIZE) {
            reportsAfterToken.addAll(sendBatch(trader));
        }
    }

    /** Returns the events that answer the orders. */
    private List<EventId> sendBatch(Session trader) {
        List<RequestHandle> orders = Stream.generate(() -> trader.submit(drawOrder(trader.nextRequestId())))
                .limit(BATCH_SIZE)
                .toList();
        return orders.stream()
                .flatMap(order -> order.getOutcome().join().reports().stream())
                .map(Report::eventId)
                .sorted(Comparator.comparingLong(EventId::position))
                .toList();
    }

    /** The order expires at once. Its random terms do not compress, so fewer events fill a segment. */
    private Order drawOrder(long requestId) {
        return Order.buy(
                requestId, market.instrument(), random.nextLong(1, Long.MAX_VALUE), random.nextLong(1, MAX_QUANTITY));
    }

    private void readOriginalHistory(Session operator) {
        HistoryPage firstPage = readPage(operator, Cursor.START);
        cursor = firstPage.nextCursor();
        cursorIndex = firstPage.events().size();
        lastTimestamp = firstPage.frontier();
        readPages(operator, Cursor.START, history);
    }

    /** Reads the stable history up to {@link #lastTimestamp}. */
    private void readPages(Session operator, Cursor after, List<EventId> served) {
        for (HistoryPage page = readPage(operator, after); ; page = readPage(operator, page.nextCursor())) {
            List<EventId> oldEvents = page.events().stream()
                    .filter(event -> event.timestamp() <= lastTimestamp)
                    .map(HistoryPage.Event::eventId)
                    .toList();
            served.addAll(oldEvents);
            if (page.endReached() || oldEvents.size() < page.events().size()) {
                return;
            }
        }
    }

    private HistoryPage readPage(Session operator, Cursor after) {
        return operator.getHistory(HistoryQuery.ofShard(market.instrument().shard(), HistoryView.STABLE)
                        .withAfter(after))
                .join();
    }

    private void replayReports(MulberryClient client, int site, List<EventId> served) {
        CompletableFuture<Boolean> complete = new CompletableFuture<>();
        SessionListener listener = new SessionListener() {
            @Override
            public void onReport(Report report) {
                served.add(report.eventId());
                if (report.eventId().equals(reportsAfterToken.getLast())) {
                    complete.complete(true);
                }
            }

            @Override
            public void onClosed(@Nullable MulberryException cause) {
                if (cause != null) {
                    complete.completeExceptionally(cause);
                }
            }
        };
        SessionOptions options = IsolatedMarket.createOptions(market.trader()).withResumeToken(token);
        try (Session _ = client.connect(cluster.getClientAddresses(site), options, listener)
                .join()) {
            complete.completeOnTimeout(false, REPLAY_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        }
    }

    private static ArchiveRead recordRead(Kind kind, int site, List<EventId> expected, Consumer<List<EventId>> read) {
        List<EventId> served = Collections.synchronizedList(new ArrayList<>());
        try {
            read.accept(served);
            return new ArchiveRead(kind, site, expected, served, /* refused= */ false);
        } catch (CompletionException e) {
            if (e.getCause() instanceof MulberryException failure && failure.getReason() == Reason.HISTORY_EXPIRED) {
                return new ArchiveRead(kind, site, expected, served, /* refused= */ true);
            }
            throw e;
        }
    }
}
