package dev.mulberry.audit.recorder;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Incidents;
import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.HistoryLost;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.record.ShardRecord.HistoryRead;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.Administration;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.session.LeaderRoute;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Secrets;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Produces the record of one run: {@link #startLoad}, {@link #finishLoad}, and then {@link #readShardRecord} for each
 * shard. It creates accounts and instruments of its own, so a cluster can be audited repeatedly.
 */
public final class Recorder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Recorder.class);
    private static final int CLIENT_THREAD_COUNT = 5;
    private static final int INSTRUMENT_COUNT = 2000;
    private static final int ACCOUNTS_PER_DEALER = 24;

    /** The account at this offset from each dealer has one session per leader route. */
    private static final int ROUTED_TRADER_OFFSET = 2;

    /** One in this many shards has its stable history read during the faults. */
    private static final int FOLLOWED_SHARD_STRIDE = 16;

    private static final List<Integer> SENDER_SESSION_COUNTS = List.of(2, 10);
    private static final double SENDER_REQUESTS_PER_SECOND = 60;
    private static final long LIMITED_QUANTITY = 17;
    private static final long LIMITED_REQUESTS_PER_SECOND = 50;

    private static final Duration IDLE_PERIOD = Duration.ofSeconds(4);
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(2);

    private final ClusterConfiguration cluster;
    private final SplittableRandom random;
    private final String namePrefix = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX) + "-";
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final MulberryClient operatorClient;
    private final List<Session> operatorsBySite = new ArrayList<>();
    private final List<MulberryClient> tradingClients = new ArrayList<>();
    private final List<RecordingSession> traders = new ArrayList<>();
    private final List<RecordingSession> routedTraders = new ArrayList<>();
    private final List<RecordingSession> dealers = new ArrayList<>();
    private final List<RecordingSession> featureSessions = new ArrayList<>();
    private final List<RecordingSession> senderSessions = new ArrayList<>();
    private final List<SessionOptions> dealerOptions = new ArrayList<>();
    private final Map<Integer, List<Future<HistoryRead>>> earlyReadsByShard = new HashMap<>();
    private final Incidents incidents = new Incidents();
    private final HistoryReader historyReader;
    private @Nullable Future<Instrument> haltTask;
    private @Nullable ControlRecorder controlLoad;
    private Future<?> closeTask = CompletableFuture.completedFuture(null);
    private Future<Map<Integer, List<SessionLog>>> disconnectTask = CompletableFuture.completedFuture(Map.of());

    public Recorder(ClusterConfiguration cluster, long seed) throws IOException {
        this.cluster = cluster;
        random = new SplittableRandom(seed);
        operatorClient = MulberryClient.create(cluster.getAuthorityCertificateFile(), Protocol.MAX_SITE_COUNT);
        for (int site = 0; site < Protocol.MAX_SITE_COUNT; site++) {
            operatorsBySite.add(connectOperator(operatorClient, cluster, site));
        }
        for (int index = 0; index < CLIENT_THREAD_COUNT; index++) {
            tradingClients.add(MulberryClient.create(cluster.getAuthorityCertificateFile()));
        }
        historyReader = new HistoryReader(operatorsBySite);
    }

    static Session connectOperator(MulberryClient client, ClusterConfiguration cluster, int site) throws IOException {
        return client.connect(
                        cluster.getClientAddresses(site), SessionOptions.of("operator", cluster.readOperatorSecret()))
                .join();
    }

    public Session getOperatorSession(int site) {
        return operatorsBySite.get(site);
    }

    public Incidents getIncidents() {
        return incidents;
    }

    /** Returns the incarnation that {@code site} had when the recorder started. */
    public int getInitialIncarnation(int site) {
        return historyReader.getInitialIncarnation(site);
    }

    public int getShardCount() {
        return getOperatorSession(0).getLogon().shardCount();
    }

    /**
     * Creates the instruments and accounts, connects each trader to one site and each dealer to two, and returns a
     * trader.
     */
    public AccountDefinition connectAccounts(int accountCount) {
        List<Instrument> instruments = createInstruments();
        List<AccountDefinition> accounts = IntStream.range(0, accountCount)
                .mapToObj(index -> new AccountDefinition(
                        namePrefix + index,
                        index % ACCOUNTS_PER_DEALER == 0 ? AccountRole.DEALER : AccountRole.TRADER,
                        Secrets.generateSecret()))
                .toList();
        new Administration(getOperatorSession(0)).loadAccounts(accounts).join();

        List<CompletableFuture<Void>> logons = new ArrayList<>();
        for (int index = 0; index < accountCount; index++) {
            AccountDefinition account = accounts.get(index);
            SessionOptions options = SessionOptions.of(account.name(), account.secret());
            RequestGenerator generator = new RequestGenerator(account.role(), instruments, random.split());
            int site = random.nextInt(Protocol.MAX_SITE_COUNT);
            if (account.role() == AccountRole.DEALER) {
                dealerOptions.add(options);
                logons.add(addSession(dealers, options, null, generator).connectToSite(site));
                logons.add(addSession(dealers, options, null, generator)
                        .connectToSite((site + 1) % Protocol.MAX_SITE_COUNT));
            } else if (index % ACCOUNTS_PER_DEALER == ROUTED_TRADER_OFFSET) {
                logons.addAll(connectRoutes(options, site, instruments));
            } else {
                logons.add(addSession(traders, options, null, generator).connectToSite(site));
            }
        }
        logons.forEach(CompletableFuture::join);
        return accounts.get(1);
    }

    /** Starts the load, which ends by itself after {@code duration}. */
    public void startLoad(double requestsPerSecond, Duration duration) {
        double dealerRequestsPerSecond = requestsPerSecond / RequestGenerator.ORDERS_PER_DEALER_REQUEST;
        int traderSessionCount = traders.size() + routedTraders.size();
        HaltCycle haltCycle = new HaltCycle(
                new SiteCommands(operatorsBySite, random.split()),
                listInstruments(0).get(1),
                incidents);
        haltTask = executor.submit(() -> {
            haltCycle.runCycles(duration);
            return haltCycle.instrument();
        });
        Stream.concat(traders.stream(), routedTraders.stream())
                .forEach(trader -> trader.startLoad(requestsPerSecond / traderSessionCount, duration));
        dealers.forEach(dealer -> dealer.startLoad(dealerRequestsPerSecond / dealers.size(), duration));
        IntStream.range(0, getShardCount())
                .filter(shard -> shard % FOLLOWED_SHARD_STRIDE == 1)
                .forEach(shard -> earlyReadsByShard.put(
                        shard,
                        IntStream.range(0, Protocol.MAX_SITE_COUNT)
                                .mapToObj(site ->
                                        executor.submit(() -> historyReader.followHistory(site, shard, duration)))
                                .toList()));
    }

    /** Adds a trader who sends four times as fast as the account's limit allows, and sometimes too large a quantity. */
    public void startLimitedTrader(Duration duration) {
        AccountDefinition account = new AccountDefinition(
                namePrefix + "limited",
                AccountRole.TRADER,
                Secrets.generateSecret(),
                LIMITED_QUANTITY,
                LIMITED_REQUESTS_PER_SECOND);
        new Administration(getOperatorSession(0)).loadAccounts(List.of(account)).join();
        List<Instrument> instruments = listInstruments(0).stream()
                .filter(instrument -> instrument.shard() == getShardCount() - 1)
                .toList();
        RequestGenerator generator = new RequestGenerator(AccountRole.TRADER, instruments, random.split());
        RecordingSession trader =
                addSession(featureSessions, SessionOptions.of(account.name(), account.secret()), null, generator);
        trader.connectToSite(0).join();
        incidents
                .limits()
                .add(new Incidents.Limit(trader.getAccountId(), LIMITED_QUANTITY, LIMITED_REQUESTS_PER_SECOND));
        trader.startLoad(4.0 * LIMITED_REQUESTS_PER_SECOND, duration);
    }

    /** Adds a dealer and a trader whose connections stall. Each has a second session, so that reports keep arriving. */
    public void startStalledSessions(double requestsPerSecond, Duration duration) {
        for (AccountRole role : List.of(AccountRole.DEALER, AccountRole.TRADER)) {
            AccountDefinition account = loadAccount("stalled-" + role.value(), role);
            SessionOptions options = IsolatedMarket.createOptions(account);
            RequestGenerator generator = new RequestGenerator(role, listInstruments(0), random.split());
            StallingProxy proxy = new StallingProxy(executor);
            RecordingSession stalled = new RecordingSession(
                    tradingClients.getFirst(),
                    site -> proxy.getProxyAddresses(cluster.getClientAddresses(site)),
                    options,
                    null,
                    generator,
                    random.split());
            featureSessions.add(stalled);
            List<RecordingSession> sessions = List.of(stalled, addSession(featureSessions, options, null, generator));
            sessions.forEach(session -> session.connectToSite(0).join());

            sessions.forEach(session -> session.startLoad(requestsPerSecond, duration));
            SplittableRandom stallRandom = random.split();
            var _ = executor.submit(() -> {
                proxy.injectStalls(duration, stallRandom);
                return proxy;
            });
        }
    }

    /**
     * Adds two dealers who send many mass cancels for two instruments. One has more sessions than the eight senders
     * that a scope always remembers.
     */
    public void startSenders(Duration duration) {
        List<Instrument> instruments = listInstruments(0);
        List<Instrument> tradedInstruments = List.of(instruments.getFirst(), instruments.get(2));
        for (int sessionCount : SENDER_SESSION_COUNTS) {
            AccountDefinition account = loadAccount("senders-" + sessionCount, AccountRole.DEALER);
            RequestGenerator generator = new RequestGenerator(AccountRole.DEALER, tradedInstruments, random.split());
            generator.enableFrequentMassCancels();
            List<RecordingSession> sessions = Stream.generate(
                            () -> addSession(featureSessions, IsolatedMarket.createOptions(account), null, generator))
                    .limit(sessionCount)
                    .toList();
            for (int index = 0; index < sessionCount; index++) {
                sessions.get(index)
                        .connectToSite(index % Protocol.MAX_SITE_COUNT)
                        .join();
            }
            for (RecordingSession session : sessions) {
                session.enableFrequentMoves();
                session.startLoad(SENDER_REQUESTS_PER_SECOND / sessionCount, duration);
            }
            senderSessions.addAll(sessions);
        }
    }

    /** Returns whether the client library can give a request an expiry, which it can from release 0.7.0. */
    public static boolean hasExpirySupport() {
        return Arrays.stream(Session.class.getMethods())
                .anyMatch(method -> method.getName().equals("sendWithAge"));
    }

    /** Gives the later postings of {@link #startSenders} an expiry. Every site must have rules version 6 or later. */
    public void enableExpiry() {
        if (hasExpirySupport()) {
            senderSessions.forEach(session -> session.enableExpiry(incidents.expiryWallNanosById()));
        }
    }

    /** Trades rare instruments of the hottest shard, whose frequent events show that its links are healthy. */
    public void startReserveLoad(Duration duration) {
        List<Instrument> instruments = listInstruments(0);
        ReserveRequests requests = new ReserveRequests(instruments.reversed().stream()
                .filter(instrument ->
                        instrument.shard() == instruments.getFirst().shard())
                .limit(ReserveRequests.INSTRUMENT_COUNT)
                .toList());
        int site = random.nextInt(Protocol.MAX_SITE_COUNT);
        RecordingSession dealer = connectReserveSession(AccountRole.DEALER, site, requests::drawDealerRequest);
        RecordingSession trader =
                connectReserveSession(AccountRole.TRADER, (site + 1) % Protocol.MAX_SITE_COUNT, requests::drawOrder);
        dealer.startLoad(ReserveRequests.DEALER_REQUESTS_PER_SECOND, duration);
        trader.startLoad(ReserveRequests.ORDERS_PER_SECOND, duration);
    }

    private RecordingSession connectReserveSession(AccountRole role, int site, RequestSource source) {
        AccountDefinition account = loadAccount("reserve-" + role.value(), role);
        RecordingSession session = addSession(featureSessions, IsolatedMarket.createOptions(account), null, source);
        session.connectToSite(site).join();
        return session;
    }

    private AccountDefinition loadAccount(String nameSuffix, AccountRole role) {
        AccountDefinition account = new AccountDefinition(namePrefix + nameSuffix, role, Secrets.generateSecret());
        new Administration(getOperatorSession(0)).loadAccounts(List.of(account)).join();
        return account;
    }

    public void startCloseCycle(Duration duration) {
        CloseCycle cycle = new CloseCycle(operatorsBySite, namePrefix, incidents, random.split());
        closeTask = executor.submit(() -> {
            cycle.runCycles(duration);
            return cycle;
        });
    }

    public void startScheduleCycle(Duration duration) {
        ScheduleCycle cycle = new ScheduleCycle(new SiteCommands(operatorsBySite, random.split()), incidents);
        closeTask = executor.submit(() -> {
            cycle.runCycles(duration);
            return cycle;
        });
    }

    public void startControlLoad(Duration duration) {
        controlLoad = new ControlRecorder(
                operatorsBySite,
                (options, generator) -> addSession(featureSessions, options, null, generator),
                incidents.controls(),
                random.split());
        controlLoad.startLoad(operatorClient, cluster, executor, duration);
    }

    public void startDisconnectCycle(Duration duration) {
        DisconnectCycle cycle = new DisconnectCycle(operatorClient, cluster, listInstruments(0), random.split());
        disconnectTask = executor.submit(() -> cycle.runCycles(dealerOptions, duration));
    }

    /**
     * Waits for the outstanding answers, buys all remaining inventory, ends the trading day, and closes the trading
     * sessions.
     */
    public void finishLoad(List<Integer> liveSites) throws InterruptedException, ExecutionException {
        Instrument haltedInstrument = Objects.requireNonNull(haltTask).get();
        disconnectTask.get();
        closeTask.get();
        if (controlLoad != null) {
            controlLoad.waitForCommands();
        }
        waitUntil("sessions are idle", this::areSessionsIdle);
        for (int site : liveSites) {
            new Administration(getOperatorSession(site))
                    .resumeTrading(haltedInstrument.symbol())
                    .join();
        }
        for (Instrument instrument : listInstruments(liveSites.getFirst())) {
            traders.get(random.nextInt(traders.size())).sweepInstrument(instrument);
        }
        if (controlLoad != null) {
            controlLoad.sweepInstruments(liveSites.getFirst());
        }
        waitUntil("digests are equal", () -> areSessionsIdle() && areDigestsEqual(liveSites));
        closeAndReopenVenue(new Administration(getOperatorSession(liveSites.getLast())));
        waitUntil("the close is reported", () -> areSessionsIdle() && areDigestsEqual(liveSites));
        if (controlLoad != null) {
            controlLoad.readFinalTrades(liveSites);
        }
        tradingClients.forEach(MulberryClient::close);
    }

    /** Reads the final history of {@code shard} from each of {@code liveSites}. Thread-safe. */
    public ShardRecord readShardRecord(int shard, List<Integer> liveSites)
            throws InterruptedException, ExecutionException {
        List<Future<HistoryRead>> pendingReads = new ArrayList<>(earlyReadsByShard.getOrDefault(shard, List.of()));
        for (int site : liveSites.subList(1, liveSites.size())) {
            pendingReads.add(executor.submit(() -> historyReader.readEventHashes(site, shard)));
        }
        List<HistoryEvent> history = historyReader.readEvents(liveSites.getFirst(), shard);
        List<HistoryRead> reads = new ArrayList<>();
        for (Future<HistoryRead> read : pendingReads) {
            reads.add(read.get());
        }
        List<SessionLog> logs = new ArrayList<>(disconnectTask.get().getOrDefault(shard, List.of()));
        streamSessions().forEach(session -> logs.add(session.getLog(shard)));
        List<EventId> cutOffs = logs.stream()
                .flatMap(log -> log.observations().stream())
                .filter(HistoryLost.class::isInstance)
                .map(observation -> ((HistoryLost) observation).cutOff())
                .distinct()
                .toList();
        return new ShardRecord(logs, history, reads, cutOffs, incidents);
    }

    @Override
    public void close() {
        executor.shutdownNow();
        tradingClients.forEach(MulberryClient::close);
        operatorClient.close();
    }

    private void closeAndReopenVenue(Administration administration) {
        incidents.closeIds().add("the final close");
        administration.closeVenue(/* cancelPostings= */ false).join();
        administration.resumeTrading("").join();
    }

    private List<CompletableFuture<Void>> connectRoutes(
            SessionOptions options, int site, List<Instrument> instruments) {
        List<CompletableFuture<Void>> logons = new ArrayList<>();
        for (LeaderRoute route : operatorClient
                .findLeaderRoutes(cluster.getClientAddresses(site), options)
                .join()) {
            List<Instrument> routeInstruments = instruments.stream()
                    .filter(instrument -> route.hasShard(instrument.shard()))
                    .toList();
            if (routeInstruments.size() > 1) {
                RequestGenerator generator = new RequestGenerator(AccountRole.TRADER, routeInstruments, random.split());
                logons.add(addSession(routedTraders, options, route, generator).connectToSite(site));
            }
        }
        return logons;
    }

    private RecordingSession addSession(
            List<RecordingSession> sessions,
            SessionOptions options,
            @Nullable LeaderRoute route,
            RequestSource generator) {
        MulberryClient client = tradingClients.get(sessions.size() % CLIENT_THREAD_COUNT);
        sessions.add(
                new RecordingSession(client, cluster::getClientAddresses, options, route, generator, random.split()));
        return sessions.getLast();
    }

    private List<Instrument> createInstruments() {
        List<String> symbols = IntStream.range(0, INSTRUMENT_COUNT)
                .mapToObj(index -> namePrefix + index)
                .toList();
        new Administration(getOperatorSession(0)).loadInstruments(symbols).join();
        return listInstruments(0);
    }

    private List<Instrument> listInstruments(int site) {
        return getOperatorSession(site).listInstruments().join().stream()
                .filter(instrument -> instrument.symbol().startsWith(namePrefix))
                .toList();
    }

    /** Returns after the timeout as well, because the checks then name what is missing. */
    static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
        LOG.info("Waiting until {}", description);
        long deadlineNanos = System.nanoTime() + CONVERGENCE_TIMEOUT.toNanos();
        Thread.sleep(IDLE_PERIOD);
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                LOG.warn("Timed out after {} s", CONVERGENCE_TIMEOUT.toSeconds());
                return;
            }
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    private boolean areSessionsIdle() {
        long idleStartNanos = Observation.readWallNanos() - IDLE_PERIOD.toNanos();
        return streamSessions().allMatch(session -> session.getLastActivityWallNanos() < idleStartNanos);
    }

    private boolean areDigestsEqual(List<Integer> liveSites) {
        try {
            return liveSites.stream()
                            .map(this::getOperatorSession)
                            .map(HistoryReader::readDigests)
                            .distinct()
                            .count()
                    == 1;
        } catch (CompletionException e) {
            LOG.info("A digest query failed: {}", e.getMessage());
            return false;
        }
    }

    private Stream<RecordingSession> streamSessions() {
        return Stream.of(traders, routedTraders, featureSessions, dealers).flatMap(List::stream);
    }
}
