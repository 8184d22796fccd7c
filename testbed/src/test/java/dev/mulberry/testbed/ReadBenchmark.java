package dev.mulberry.testbed;

import dev.mulberry.client.Administration;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.model.Trade;
import dev.mulberry.client.report.TradeReader;
import dev.mulberry.client.report.TradeSelection;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.protocol.Secrets;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times the operations off the order path on a new local cluster. journal/decisions/gateway-reads.md has the command.
 */
final class ReadBenchmark {
    private static final int INSTRUMENT_COUNT = 1000;
    private static final int POSTING_COUNT = 2500;
    private static final int FILL_COUNT = 100_000;
    private static final int WINDOW_SIZE = 500;

    private final String secret = Secrets.generateSecret();
    private final ClusterConfiguration cluster;
    private final MulberryClient client;
    private final Session operator;
    private final List<Instrument> instruments;

    private ReadBenchmark(ClusterConfiguration cluster, MulberryClient client) throws IOException {
        this.cluster = cluster;
        this.client = client;
        operator = openSession(SessionOptions.of("operator", cluster.readOperatorSecret()), new ReportCounts());
        new Administration(operator)
                .loadInstruments(IntStream.range(0, INSTRUMENT_COUNT)
                        .mapToObj(id -> "READ" + id)
                        .toList())
                .join();
        instruments = operator.listInstruments().join();
    }

    /**
     * Takes the cluster file, and distinct multiples of the usual size. {@code -DkeepPostings=true} leaves the postings
     * for timing the commands, and allows only one size on a new cluster.
     */
    public static void main(String[] arguments) throws IOException {
        ClusterConfiguration cluster = ClusterConfiguration.read(Path.of(arguments[0]));
        try (MulberryClient client = MulberryClient.create(cluster.getAuthorityCertificateFile())) {
            ReadBenchmark benchmark = new ReadBenchmark(cluster, client);
            Stream.of(arguments).skip(1).mapToInt(Integer::parseInt).forEach(benchmark::measureOperations);
        }
    }

    private void measureOperations(int scale) {
        String dealerName = "reading-dealer-" + scale;
        String traderName = "reading-trader-" + scale;
        new Administration(operator)
                .loadAccounts(List.of(
                        new AccountDefinition(dealerName, AccountRole.DEALER, secret),
                        new AccountDefinition(traderName, AccountRole.TRADER, secret)))
                .join();
        ReportCounts counts = new ReportCounts();
        Session dealer = openSession(SessionOptions.of(dealerName, secret), counts);
        Session trader = openSession(SessionOptions.of(traderName, secret), new ReportCounts());
        int postingCount = scale * POSTING_COUNT;
        int fillCount = scale * FILL_COUNT;
        sendRequests(
                dealer,
                postingCount,
                id -> Post.offer(id, instruments.get(id % INSTRUMENT_COUNT), 1, 1L << 30),
                counts.get(ReportType.POSTED));
        sendRequests(trader, fillCount, id -> Order.buy(id, selectInstrument(id), 1, 1), counts.get(ReportType.FILL));

        printTime("digests of all shards", () -> forEachShard(shard -> operator.getDigest(shard, 0)));
        LongAdder eventCount = new LongAdder();
        printTime(
                "whole history",
                () -> forEachShard(shard -> readHistory(
                        new HistoryQuery(
                                shard, Protocol.ALL_INSTRUMENTS, HistoryView.STABLE, Cursor.START, Integer.MAX_VALUE),
                        eventCount)));
        System.out.println("  (" + eventCount + " events)");
        printTime(
                "history of a quiet instrument",
                () -> readHistory(HistoryQuery.ofInstrument(instruments.get(64), HistoryView.STABLE), eventCount)
                        .join());
        printTime(
                "status of a recent order",
                () -> trader.getRequestStatus(selectInstrument(fillCount), fillCount)
                        .join());
        printTime(
                "status of an unknown order",
                () -> trader.getRequestStatus(instruments.getFirst(), fillCount + 1L)
                        .join());
        measureReports(dealer, trader);
        measureOrderRecord(traderName, fillCount);
        SessionOptions replay = SessionOptions.of(dealerName, secret).withResumeToken(ResumeToken.BEGINNING);
        printTime("replay of " + fillCount + " fills", () -> replayFills(replay, fillCount));
        printTime("replay with a window of 1 MiB", () -> replayFills(replay.withReportWindow(1 << 20), fillCount));
        printTime(
                "operator's cancel, to its completion",
                () -> operator.getReports()
                        .cancelForAccount(dealerName, instruments.get(1), 1)
                        .getCompletion()
                        .join());
        if (Boolean.getBoolean("keepPostings")) {
            return;
        }
        printTime("mass cancel of " + postingCount + " postings", () -> {
            dealer.send(MassCancel.ofAllInstruments(postingCount + 1L));
            counts.get(ReportType.CANCELLED).acquireUninterruptibly(postingCount);
        });
    }

    private void measureOrderRecord(String traderName, int lastOrderId) {
        for (int orderId : List.of(1, lastOrderId)) {
            List<HistoryPage.Event> events = new ArrayList<>();
            printTime(
                    "history of order " + orderId + " of "
                            + selectInstrument(orderId).symbol(),
                    () -> events.addAll(operator.getReports()
                            .readRequestHistory(traderName, selectInstrument(orderId), orderId)
                            .join()));
            printTime(
                    "bust of " + events.getLast().eventId() + ", to its confirmation",
                    () -> operator.getReports()
                            .bustFill(events.getLast().eventId(), "a benchmark")
                            .getConfirmation()
                            .join());
        }
    }

    private void measureReports(Session dealer, Session trader) {
        printTime("open requests of the dealer", () -> dealer.listOpenRequests().join());
        printTime(
                "open requests of the trader, which has none",
                () -> trader.listOpenRequests().join());
        printTime(
                "open requests of all accounts",
                () -> operator.listOpenRequests().join());
        printTime("all trades", () -> readTrades(TradeSelection.ALL));
        printTime(
                "trades of a quiet instrument",
                () -> readTrades(TradeSelection.ALL.withFilter(ReportFilter.ALL.withInstrument(instruments.get(64)))));
        long nowNanos = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
        printTime(
                "trades of a period after all fills",
                () -> readTrades(new TradeSelection(ReportFilter.ALL, nowNanos, Long.MAX_VALUE)));
    }

    private void readTrades(TradeSelection selection) {
        TradeReader reader = operator.getReports().readLiveTrades(selection).join();
        long tradeCount = 0;
        for (List<Trade> trades = reader.nextBatch().join();
                !trades.isEmpty();
                trades = reader.nextBatch().join()) {
            tradeCount += trades.size();
        }
        System.out.println("  (" + tradeCount + " trades)");
    }

    private void replayFills(SessionOptions options, int fillCount) {
        ReportCounts replayed = new ReportCounts();
        Session session = openSession(options, replayed);
        replayed.get(ReportType.FILL).acquireUninterruptibly(fillCount);
        session.close();
    }

    /** The first instrument takes 30% of the orders. */
    private Instrument selectInstrument(int requestId) {
        return instruments.get(requestId % 10 < 3 ? 0 : requestId % INSTRUMENT_COUNT);
    }

    private Session openSession(SessionOptions options, SessionListener listener) {
        return client.connect(cluster.getClientAddresses(0), options, listener).join();
    }

    private CompletableFuture<Void> readHistory(HistoryQuery query, LongAdder eventCount) {
        return operator.getHistory(query).thenCompose(page -> {
            eventCount.add(page.events().size());
            return page.endReached()
                    ? CompletableFuture.completedFuture(null)
                    : readHistory(query.withAfter(page.nextCursor()), eventCount);
        });
    }

    private void forEachShard(IntFunction<CompletableFuture<?>> query) {
        IntStream.range(0, operator.getLogon().shardCount())
                .mapToObj(query)
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static void sendRequests(
            Session session, int requestCount, IntFunction<Request> requestById, Semaphore answers) {
        for (int requestId = 1; requestId <= requestCount; requestId++) {
            session.send(requestById.apply(requestId));
            answers.acquireUninterruptibly(requestId % WINDOW_SIZE == 0 ? WINDOW_SIZE : 0);
        }
    }

    private static void printTime(String label, Runnable operation) {
        long startNanos = System.nanoTime();
        operation.run();
        System.out.printf(Locale.ROOT, "%8.1f ms  %s%n", (System.nanoTime() - startNanos) / 1e6, label);
    }

    /** Releases one permit per report, by type. */
    private static final class ReportCounts implements SessionListener {
        private final Map<ReportType, Semaphore> permitsByType = new ConcurrentHashMap<>();

        Semaphore get(ReportType type) {
            return permitsByType.computeIfAbsent(type, _ -> new Semaphore(0));
        }

        @Override
        public void onEncodedReport(ExecutionReportDecoder report) {
            get(report.reportType()).release();
        }
    }
}
