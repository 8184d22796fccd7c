package dev.mulberry.server.warmup;

import dev.mulberry.client.Administration;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.ClientReference;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.TimeInForce;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Dealers and traders at every site, whose random requests reach every kind of answer. Used by one thread. */
final class WarmUpTraffic implements AutoCloseable {
    private static final int INSTRUMENT_COUNT = 600;
    private static final int DEALER_COUNT = 9;
    private static final int TRADER_COUNT = 150;
    private static final int MAX_POSTING_COUNT = 4000;
    private static final int PRICE_LEVEL_COUNT = 5;
    private static final int MAX_BURST_REQUESTS = 64;
    private static final long BURST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int HISTORY_READ_COUNT = 6;
    private static final int TIMEOUT_SECONDS = 20;
    private static final String PARTIES = "party ".repeat(40);

    private record Posting(int dealerIndex, int site, Post post) {}

    private final MulberryClient client;
    private final String secret;
    private final int siteCount;
    private final List<AccountDefinition> accounts;
    private final SplittableRandom random = new SplittableRandom(1);
    private final AtomicLong reportCount = new AtomicLong();
    private final AtomicLong rejectionCount = new AtomicLong();
    private final Set<Reason> reasons = ConcurrentHashMap.newKeySet();
    private final List<Posting> postings = new ArrayList<>();
    private final SessionListener listener = new SessionListener() {
        @Override
        public void onEncodedReport(ExecutionReportDecoder report) {
            reportCount.incrementAndGet();
            reasons.add(report.reason());
        }

        @Override
        public void onRejected(Request request, Reason reason, String detail) {
            rejectionCount.incrementAndGet();
            reasons.add(reason);
        }
    };

    private List<Instrument> instruments = List.of();
    private List<Session> traders = List.of();

    /** A session for each dealer at each site. */
    private List<Session> dealers = List.of();

    private @Nullable Session operatorSession;
    private long requestId;

    WarmUpTraffic(ClusterConfiguration configuration) throws IOException {
        client = MulberryClient.create(configuration.getAuthorityCertificateFile());
        siteCount = configuration.topology().getSiteCount();
        secret = configuration.readOperatorSecret();
        accounts = IntStream.range(0, DEALER_COUNT + TRADER_COUNT)
                .mapToObj(this::defineAccount)
                .toList();
    }

    long getReportCount() {
        return reportCount.get();
    }

    /** Returns the reasons of all reports and rejections so far. */
    Set<Reason> getReasons() {
        return Set.copyOf(reasons);
    }

    /** Creates the instruments and accounts, and logs on. */
    void openSessions(IntFunction<List<InetSocketAddress>> addressesBySite)
            throws ExecutionException, InterruptedException, TimeoutException {
        Session operator = awaitResult(client.connect(addressesBySite.apply(0), SessionOptions.of("operator", secret)));
        operatorSession = operator;
        Administration administration = new Administration(operator);
        awaitResult(administration.loadInstruments(IntStream.range(0, INSTRUMENT_COUNT)
                .mapToObj(index -> "BOND" + index)
                .toList()));
        awaitResult(administration.loadAccounts(accounts));
        instruments = awaitResult(operator.listInstruments());

        int dealerSessionCount = DEALER_COUNT * siteCount;
        List<CompletableFuture<Session>> logons = new ArrayList<>();
        for (int index = 0; index < dealerSessionCount + TRADER_COUNT; index++) {
            int accountIndex =
                    index < dealerSessionCount ? index / siteCount : index - dealerSessionCount + DEALER_COUNT;
            SessionOptions options = SessionOptions.of(
                            accounts.get(accountIndex).name(), secret)
                    .withStandbyConnection(index < dealerSessionCount)
                    .withHeartbeatInterval(Duration.ofSeconds(1));
            logons.add(client.connect(addressesBySite.apply(index % siteCount), options, listener));
        }
        List<Session> sessions = new ArrayList<>();
        for (CompletableFuture<Session> logon : logons) {
            sessions.add(awaitResult(logon));
        }
        dealers = sessions.subList(0, dealerSessionCount);
        traders = sessions.subList(dealerSessionCount, sessions.size());
    }

    /**
     * Turns on the {@link WarmUpControls}, and returns false if a command fails, as it may in a failover. It can be
     * repeated.
     */
    boolean tryEnableControls() throws InterruptedException, TimeoutException {
        List<Session> dealersOfFirstSite = IntStream.range(0, DEALER_COUNT)
                .mapToObj(index -> dealers.get(index * siteCount))
                .toList();
        try {
            awaitResult(WarmUpControls.loadControls(Objects.requireNonNull(operatorSession), instruments, accounts));
            awaitResult(WarmUpControls.protectDealers(dealersOfFirstSite));
            return true;
        } catch (ExecutionException _) {
            return false;
        }
    }

    /** Sends bursts of random size. A burst is skipped while no answer arrives, so a slow machine is not flooded. */
    void sendRequests(Duration duration) {
        long endNanos = System.nanoTime() + duration.toNanos();
        long previousAnswerCount = -1;
        while (System.nanoTime() - endNanos < 0) {
            long answerCount = reportCount.get() + rejectionCount.get();
            if (answerCount != previousAnswerCount) {
                previousAnswerCount = answerCount;
                // Rare large bursts take the paths of full batches and queues, as an open does.
                int maxRequestCount = isChosen(1) ? 20 * MAX_BURST_REQUESTS : MAX_BURST_REQUESTS;
                for (int remaining = random.nextInt(maxRequestCount); remaining >= 0; remaining--) {
                    sendRequest();
                }
            }
            LockSupport.parkNanos(random.nextLong(2 * BURST_INTERVAL_NANOS));
        }
    }

    /** Reads stored history, as the sender of a backlog and a replay of reports do. */
    void readHistory() {
        for (int index = 0; index < HISTORY_READ_COUNT; index++) {
            var _ = dealers.get(index).getHistory(HistoryQuery.ofInstrument(pickInstrument(), HistoryView.LIVE));
        }
    }

    @Override
    public void close() {
        client.close();
    }

    private AccountDefinition defineAccount(int index) {
        AccountRole role = index < DEALER_COUNT ? AccountRole.DEALER : AccountRole.TRADER;
        return new AccountDefinition("account-" + index, role, secret).withFirm(WarmUpControls.getFirm(role, index));
    }

    private void sendRequest() {
        int kind = random.nextInt(100);
        if (kind == 0 && isChosen(20)) {
            sendQueries();
        } else if (kind < 20 || postings.isEmpty()) {
            sendPost();
        } else if (kind < 40) {
            sendAmend(postings.get(random.nextInt(postings.size())));
        } else {
            sendOrder();
        }
    }

    /** Queries run on the shard loops too, where an interpreted one would delay orders. */
    private void sendQueries() {
        Session dealer = dealers.get(random.nextInt(dealers.size()));
        var _ = dealer.getQuota(pickInstrument());
        var _ = dealer.getBook(pickInstrument(), PRICE_LEVEL_COUNT);
    }

    private void sendPost() {
        Instrument instrument = pickInstrument();
        long quantity = pickQuantity(instrument, 2000);
        Post post = random.nextBoolean()
                ? Post.offer(++requestId, instrument, pickPrice(), quantity)
                : Post.bid(++requestId, instrument, pickPrice(), quantity);
        post = post.withClientReference(pickClientReference());
        Posting posting = new Posting(
                random.nextInt(DEALER_COUNT),
                random.nextInt(siteCount),
                isChosen(10) ? post.withMinQuantity(pickQuantity(instrument, quantity)) : post);
        dealers.get(posting.dealerIndex * siteCount + posting.site).send(posting.post);
        if (postings.isEmpty() || random.nextInt(MAX_POSTING_COUNT) >= postings.size()) {
            postings.add(posting);
            return;
        }
        Posting replaced = postings.set(random.nextInt(postings.size()), posting);
        pickSession(replaced)
                .send(
                        isChosen(2)
                                ? new MassCancel(++requestId, replaced.post.instrument())
                                : Cancel.of(++requestId, replaced.post));
    }

    private void sendAmend(Posting posting) {
        pickSession(posting)
                .send(
                        isChosen(80)
                                ? Amend.ofPrice(++requestId, posting.post, pickPrice())
                                : Amend.ofQuantity(
                                        ++requestId, posting.post, pickQuantity(posting.post.instrument(), 2000)));
    }

    private void sendOrder() {
        // Most demand is at one site, which changes, so that quota runs short and moves.
        int site = isChosen(50) ? (int) (requestId / 5000 % siteCount) : random.nextInt(siteCount);
        Session trader = traders.get(random.nextInt(TRADER_COUNT / siteCount) * siteCount + site);
        Instrument instrument = pickInstrument();
        long quantity = pickQuantity(instrument, isChosen(10) ? 2000 : 100);
        // A generated id has a sender tag, which takes other branches from the gateway to the event's encoding.
        long orderId = isChosen(50) ? trader.nextRequestId() : ++requestId;
        Order terms = isChosen(70)
                ? Order.buy(orderId, instrument, pickPrice(), quantity)
                : Order.sell(orderId, instrument, pickPrice(), quantity);
        Order order = terms.withClientReference(pickClientReference());
        switch (random.nextInt(25)) {
            case 0 -> trader.send(order.withTimeInForce(TimeInForce.FOK));
            case 1 -> trader.send(order.withMinQuantity(pickQuantity(instrument, quantity)));
            case 2 -> trader.send(order.withQuotaWait(Duration.ofMillis(random.nextInt(3))));
            case 3 -> {
                trader.send(order.withTimeInForce(TimeInForce.DAY));
                if (isChosen(80)) {
                    trader.send(Cancel.of(++requestId, order));
                }
            }
            case 4 -> trader.sendWithAge(order, Duration.ZERO);
            default -> trader.send(order);
        }
    }

    private Session pickSession(Posting posting) {
        return dealers.get(posting.dealerIndex * siteCount + (isChosen(90) ? posting.site : random.nextInt(siteCount)));
    }

    private Instrument pickInstrument() {
        return instruments.get((int) pickLogUniform(INSTRUMENT_COUNT) - 1);
    }

    /** One price in 500 is outside the price band. */
    private long pickPrice() {
        return random.nextInt(500) == 0
                ? 2 * WarmUpControls.REFERENCE_PRICE
                : WarmUpControls.REFERENCE_PRICE + WarmUpControls.TICK_SIZE * random.nextInt(PRICE_LEVEL_COUNT);
    }

    /** The longest references exceed the initial size of a gateway's command buffers. */
    private ClientReference pickClientReference() {
        return isChosen(50)
                ? ClientReference.NONE
                : new ClientReference(
                        Long.toString(random.nextLong()), isChosen(10) ? "portfolio" : "", isChosen(1) ? PARTIES : "");
    }

    private long pickQuantity(Instrument instrument, long maximum) {
        return WarmUpControls.roundUpToLot(instrument, pickLogUniform(maximum));
    }

    /** Returns a number from 1 to {@code maximum} whose logarithm is uniform. */
    private long pickLogUniform(long maximum) {
        return (long) Math.pow((double) maximum, random.nextDouble());
    }

    private boolean isChosen(int percent) {
        return random.nextInt(100) < percent;
    }

    private static <T> T awaitResult(CompletableFuture<T> future)
            throws ExecutionException, InterruptedException, TimeoutException {
        return future.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
