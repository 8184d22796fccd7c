package dev.mulberry.audit.recorder;

import dev.mulberry.audit.record.InstrumentRecord;
import dev.mulberry.client.Administration;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.InstrumentDefinition;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentRules;
import dev.mulberry.protocol.Prices;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends valid and invalid requests for an instrument with rules from every site, and delists it under that load. */
public final class InstrumentRecorder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(InstrumentRecorder.class);
    private static final InstrumentRules RULES = new InstrumentRules(Prices.SCALE / 8, 100, 200);
    private static final int MIN_FILL_QUANTITY = 200;
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(10);
    private static final Duration FINAL_LOAD_DURATION = Duration.ofSeconds(1);
    private static final int REQUESTS_PER_INVALID_VALUE = 8;

    private final List<Session> operators = new ArrayList<>();
    private final List<Session> dealers = new ArrayList<>();
    private final List<Session> traders = new ArrayList<>();
    private final MulberryClient client;
    private final Instrument instrument;
    private final InstrumentRules rules;
    private final RandomGenerator random;
    private final FutureTask<?> loadTask;
    private long lastRequestId;
    private long lastPostingId;

    /** Starts the load, and orders the delisting after three quarters of {@code duration}. */
    public InstrumentRecorder(ClusterConfiguration cluster, long seed, Duration duration, boolean isUpgrade)
            throws IOException {
        // The previous release has no minimum fill quantity.
        rules = RULES.withMinFillQuantity(isUpgrade ? 0 : MIN_FILL_QUANTITY);
        random = new SplittableRandom(seed);
        client = MulberryClient.create(cluster.getAuthorityCertificateFile());
        for (int site = 0; site < Protocol.MAX_SITE_COUNT; site++) {
            operators.add(Recorder.connectOperator(client, cluster, site));
        }
        IsolatedMarket market = IsolatedMarket.create(operators.getFirst(), "lot-");
        instrument = market.instrument();
        new Administration(operators.getFirst())
                .defineInstruments(List.of(new InstrumentDefinition(
                        instrument.symbol(),
                        RULES.tickSize(),
                        (long) RULES.lotSize(),
                        RULES.minQuantity(),
                        isUpgrade ? null : Long.valueOf(MIN_FILL_QUANTITY))))
                .join();
        for (int site = 0; site < operators.size(); site++) {
            List<InetSocketAddress> addresses = cluster.getClientAddresses(site);
            dealers.add(client.connect(addresses, IsolatedMarket.createOptions(market.dealer()))
                    .join());
            traders.add(client.connect(addresses, IsolatedMarket.createOptions(market.trader()))
                    .join());
        }
        loadTask = new FutureTask<>(() -> {
            sendRequests(duration.multipliedBy(3).dividedBy(4));
            var _ = delistAtSite(random.nextInt(operators.size()))
                    .whenComplete((result, failure) -> LOG.info(
                            "Delisting {}: {}", instrument.symbol(), failure == null ? result : failure.getMessage()));
            sendRequests(duration.dividedBy(4));
            return instrument;
        });
        Thread.startVirtualThread(loadTask);
    }

    /** Repeats the delisting on the healed cluster, and sends more requests. */
    public InstrumentRecord finishLoad(int liveSite) throws InterruptedException, ExecutionException {
        loadTask.get();
        delistAtSite(liveSite).get();
        InstrumentRecord record = new InstrumentRecord(instrument, rules, lastRequestId + 1);
        sendRequests(FINAL_LOAD_DURATION);
        return record;
    }

    @Override
    public void close() {
        client.close();
    }

    private CompletableFuture<String> delistAtSite(int site) {
        return new Administration(operators.get(site)).delistInstrument(instrument.symbol());
    }

    private void sendRequests(Duration duration) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            Request request = drawRequest(++lastRequestId);
            (request instanceof Order ? traders : dealers)
                    .get(random.nextInt(operators.size()))
                    .send(request);
            Thread.sleep(REQUEST_INTERVAL);
        }
    }

    private Request drawRequest(long requestId) {
        long price = RULES.tickSize() * random.nextLong(790, 810) + drawRemainder();
        long quantity = RULES.lotSize() * random.nextLong(1, 12) + drawRemainder();
        int choice = random.nextInt(8);
        if (choice < 2 || lastPostingId == 0) {
            lastPostingId = requestId;
            return Post.offer(requestId, instrument, price, quantity);
        }
        return choice == 2
                ? new Amend(requestId, instrument, lastPostingId, price, quantity)
                : Order.buy(requestId, instrument, price, quantity);
    }

    private long drawRemainder() {
        return random.nextInt(REQUESTS_PER_INVALID_VALUE) == 0 ? 1 : 0;
    }
}
