package dev.mulberry.audit.recorder;

import dev.mulberry.audit.record.Observation;
import dev.mulberry.audit.record.Observation.BookRead;
import dev.mulberry.audit.record.Observation.Confirmed;
import dev.mulberry.audit.record.Observation.Connected;
import dev.mulberry.audit.record.Observation.HistoryLost;
import dev.mulberry.audit.record.Observation.OlderStateAccepted;
import dev.mulberry.audit.record.Observation.ReadStarted;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.audit.record.Observation.Rejected;
import dev.mulberry.audit.record.Observation.Restarted;
import dev.mulberry.audit.record.Observation.Sent;
import dev.mulberry.audit.record.Observation.StatusRead;
import dev.mulberry.audit.record.ShardRecord.SessionLog;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.LeaderRoute;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.Side;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An application that follows docs/integrating/client.md, and logs what it sends and receives. Besides trading it
 * retries requests, reads, moves between sites, and restarts from its resume token. Confined to the single event loop
 * of its client.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed query or logon is an expected result of a fault.
final class RecordingSession implements SessionListener {
    private static final Logger LOG = LoggerFactory.getLogger(RecordingSession.class);
    private static final int MAX_RECENT_REQUEST_COUNT = 64;
    private static final int MAX_DISCONNECTED_SECONDS = 8;

    /**
     * A batch is one write, so fewer accounts at the same rate suit a network that is limited by packets per second.
     */
    private static final int MAX_BATCHES_PER_SECOND = 200;

    private static final int MAX_LIFETIME_MILLIS = 1500;

    /** The default of the client library. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    /**
     * A restarted session takes a counter id for a resend only within its request timeout, and otherwise a mass
     * cancel's is refused as reused.
     */
    private static final Duration MAX_MASS_CANCEL_RETRY_AGE = Duration.ofSeconds(20);

    private record RecentRequest(int site, Request request, long wallNanos) {
        boolean mayBeRetriedAt(int currentSite) {
            return site == currentSite
                    && (!(request instanceof MassCancel)
                            || Observation.readWallNanos() - wallNanos < MAX_MASS_CANCEL_RETRY_AGE.toNanos());
        }
    }

    private final MulberryClient client;
    private final IntFunction<List<InetSocketAddress>> addressesBySite;
    private final SessionOptions options;
    private final @Nullable LeaderRoute route;
    private final RequestSource generator;
    private final RandomGenerator random;
    private final List<List<Observation>> observationsByShard = Stream.<List<Observation>>generate(ArrayList::new)
            .limit(Protocol.MAX_SHARD_COUNT)
            .toList();
    private final List<RecentRequest> recentRequests = new ArrayList<>();
    private final List<Request> requestsToResend = new ArrayList<>();
    private final Map<Long, Request> unansweredCancelsById = new HashMap<>();

    /** The protocol has a request retried after HISTORY_LOST. Each sweep is, once, or its inventory would seem lost. */
    private final Set<Request> retriableSweeps = new HashSet<>();

    private @Nullable Session session;
    private volatile @Nullable Map<Long, Long> expiryWallNanosById;
    private int movePercent = 3;
    private int site;
    private int disconnectedSeconds;
    private long lastReadId;
    private boolean connected;
    private boolean restarting;
    private boolean olderStateAccepted;
    private boolean generating;
    private volatile long lastActivityWallNanos;

    RecordingSession(
            MulberryClient client,
            IntFunction<List<InetSocketAddress>> addressesBySite,
            SessionOptions options,
            @Nullable LeaderRoute route,
            RequestSource generator,
            RandomGenerator random) {
        this.client = client;
        this.addressesBySite = addressesBySite;
        this.options = route == null ? options : options.withLeaderRoute(route);
        this.route = route;
        this.generator = generator;
        this.random = random;
    }

    /** Returns a future after whose completion the session receives every new report of its account. */
    CompletableFuture<Void> connectToSite(int firstSite) {
        site = firstSite;
        return client.connect(addressesBySite.apply(site), options, this).thenCompose(opened -> {
            session = opened;
            return opened.getStreamStart();
        });
    }

    /** Call it before {@link #startLoad}. */
    void enableFrequentMoves() {
        movePercent = 14;
    }

    /** From now on, sends each posting with little of its request timeout left, and records its end. Thread-safe. */
    void enableExpiry(Map<Long, Long> expiryWallNanosById) {
        this.expiryWallNanosById = expiryWallNanosById;
    }

    /** Sends requests at a fixed rate for {@code duration}, whether or not they are answered. */
    void startLoad(double requestsPerSecond, Duration duration) {
        ScheduledExecutorService loop = getSession().getExecutor();
        int batchSize = (int) Math.ceil(requestsPerSecond / MAX_BATCHES_PER_SECOND);
        long intervalNanos = (long) (1e9 * batchSize / requestsPerSecond);
        long firstRequestNanos = random.nextLong(intervalNanos);
        long firstActionMillis = random.nextLong(1000);
        generating = true;
        loop.scheduleAtFixedRate(
                () -> sendNewRequests(batchSize), firstRequestNanos, intervalNanos, TimeUnit.NANOSECONDS);
        loop.scheduleWithFixedDelay(this::runSessionAction, firstActionMillis, 1000, TimeUnit.MILLISECONDS);
        loop.schedule(() -> generating = false, duration.toNanos(), TimeUnit.NANOSECONDS);
    }

    void sweepInstrument(Instrument instrument) {
        getSession().getExecutor().execute(() -> {
            for (Side side : List.of(Side.BUY, Side.SELL)) {
                Request sweep = RequestGenerator.createSweep(getSession().nextRequestId(), instrument, side);
                retriableSweeps.add(sweep);
                sendRequest(sweep);
            }
        });
    }

    /** Returns when the session last received a report or was without a connection. Thread-safe. */
    long getLastActivityWallNanos() {
        return lastActivityWallNanos;
    }

    int getAccountId() {
        return getSession().getLogon().accountId();
    }

    /** Must not be called before the client is closed. */
    SessionLog getLog(int shard) {
        return new SessionLog(getAccountId(), route == null || route.hasShard(shard), observationsByShard.get(shard));
    }

    @Override
    public void onReport(Report report) {
        recordReport(report, /* repeated= */ false);
    }

    @Override
    public void onRepeatedAnswer(Report report) {
        recordReport(report, /* repeated= */ true);
    }

    @Override
    public void onFillBusted(FillBust bust) {
        addObservation(bust.eventId().shard(), new Observation.Busted(bust));
    }

    @Override
    public void onConfirmed(int shard, int origin, long position) {
        addObservation(shard, new Confirmed(Observation.readWallNanos(), origin, position));
    }

    @Override
    public void onMassCancelAccepted(Request massCancel) {
        addObservation(
                getInstrument(massCancel).shard(),
                new Observation.MassCancelAccepted(Observation.readWallNanos(), massCancel.requestId()));
    }

    @Override
    public void onRejected(Request request, Reason reason, String detail) {
        if (restarting) {
            requestsToResend.add(request);
        } else if (request.isCancel()) {
            LOG.warn("{} was rejected at site {}, with connected={}: {}", request, site, connected, detail);
        }
        if (!restarting || !request.isCancel()) {
            addObservation(
                    getInstrument(request).shard(),
                    new Rejected(Observation.readWallNanos(), request.requestId(), reason));
        }
        if (reason == Reason.HISTORY_LOST && retriableSweeps.remove(request)) {
            LOG.info("Retrying after HISTORY_LOST: {}", request);
            sendRequest(request);
        }
    }

    @Override
    public void onHistoryLost(EventId lastSurvivor) {
        addObservation(lastSurvivor.shard(), new HistoryLost(lastSurvivor));
    }

    @Override
    public void onConnected(LogonDetails logon) {
        connected = true;
        disconnectedSeconds = 0;
        observationsByShard.forEach(observations -> observations.add(new Connected()));
        if (olderStateAccepted) {
            olderStateAccepted = false;
            observationsByShard.forEach(observations -> observations.add(new OlderStateAccepted()));
        }
    }

    @Override
    public void onDisconnected(MulberryException cause) {
        connected = false;
    }

    @Override
    public void onClosed(@Nullable MulberryException cause) {
        connected = false;
        if (restarting) {
            if (cause != null) {
                selectOtherSite();
                requestsToResend.removeIf(request -> !request.isCancel());
            }
            resumeSession(getSession().getResumeToken().join());
        }
    }

    private void sendNewRequests(int requestCount) {
        for (int index = 0; index < requestCount && generating && connected && !restarting; index++) {
            Request request = generator.drawRequest(getSession()::nextRequestId);
            RecentRequest recent = new RecentRequest(site, request, Observation.readWallNanos());
            if (recentRequests.size() < MAX_RECENT_REQUEST_COUNT) {
                recentRequests.add(recent);
            } else {
                recentRequests.set(random.nextInt(MAX_RECENT_REQUEST_COUNT), recent);
            }
            if (expiryWallNanosById != null && request instanceof Post) {
                Duration lifetime = Duration.ofMillis(random.nextInt(1, MAX_LIFETIME_MILLIS));
                recordRequest(request);
                getSession().sendWithAge(request, REQUEST_TIMEOUT.minus(lifetime));
                expiryWallNanosById.put(request.requestId(), Observation.readWallNanos() + lifetime.toNanos());
            } else {
                sendRequest(request);
            }
        }
    }

    /** Runs once per second. */
    private void runSessionAction() {
        if (!connected || restarting) {
            lastActivityWallNanos = Observation.readWallNanos();
            if (!restarting && ++disconnectedSeconds >= MAX_DISCONNECTED_SECONDS) {
                moveToOtherSite();
            }
        } else if (generating && !recentRequests.isEmpty()) {
            RecentRequest recent = recentRequests.get(random.nextInt(recentRequests.size()));
            int percent = random.nextInt(100);
            if (percent < 1) {
                restarting = true;
                observationsByShard.forEach(observations -> observations.add(new Restarted()));
                getSession().close();
            } else if (percent <= movePercent) {
                moveToOtherSite();
                readState(recent.request());
            } else if (percent < 15) {
                readState(recent.request());
            } else if (percent < 50 && recent.mayBeRetriedAt(site)) {
                sendRequest(recent.request());
            }
        }
    }

    private void moveToOtherSite() {
        MovePolicy policy = random.nextInt(3) == 0 ? MovePolicy.ACCEPT_OLDER_STATE : MovePolicy.REQUIRE_SEEN_HISTORY;
        olderStateAccepted |= policy == MovePolicy.ACCEPT_OLDER_STATE;
        connected = false;
        disconnectedSeconds = 0;
        selectOtherSite();
        // The library repeats these at the new site.
        unansweredCancelsById.values().forEach(this::recordRequest);
        getSession().moveToSite(addressesBySite.apply(site), policy);
    }

    private void selectOtherSite() {
        site = (site + random.nextInt(1, Protocol.MAX_SITE_COUNT)) % Protocol.MAX_SITE_COUNT;
    }

    private void resumeSession(ResumeToken token) {
        SessionOptions resumeOptions =
                options.withResumeToken(token).withConnectTimeout(Duration.ofSeconds(MAX_DISCONNECTED_SECONDS));
        client.connect(addressesBySite.apply(site), resumeOptions, this)
                .thenAcceptAsync(
                        opened -> {
                            session = opened;
                            restarting = false;
                            requestsToResend.forEach(this::sendRequest);
                            requestsToResend.clear();
                        },
                        getSession().getExecutor());
    }

    private void readState(Request request) {
        Instrument instrument = getInstrument(request);
        int shard = instrument.shard();
        long bookReadId = ++lastReadId;
        long statusReadId = ++lastReadId;
        addObservation(shard, new ReadStarted(bookReadId));
        addObservation(shard, new ReadStarted(statusReadId));
        getSession()
                .getBook(instrument, 1)
                .thenAccept(book -> addObservation(shard, new BookRead(bookReadId, book.cursor())));
        getSession()
                .getRequestStatus(instrument, request.requestId())
                .thenAccept(
                        reports -> addObservation(shard, new StatusRead(statusReadId, request.requestId(), reports)));
    }

    private void sendRequest(Request request) {
        if (request instanceof Cancel) {
            unansweredCancelsById.put(request.requestId(), request);
        }
        recordRequest(request);
        getSession().send(request);
    }

    private void recordRequest(Request request) {
        addObservation(getInstrument(request).shard(), new Sent(Observation.readWallNanos(), site, request));
    }

    private void recordReport(Report report, boolean repeated) {
        long wallNanos = Observation.readWallNanos();
        lastActivityWallNanos = wallNanos;
        unansweredCancelsById.remove(report.requestId());
        addObservation(report.eventId().shard(), new Received(wallNanos, report, repeated));
    }

    private void addObservation(int shard, Observation observation) {
        observationsByShard.get(shard).add(observation);
    }

    private Session getSession() {
        return Objects.requireNonNull(session);
    }

    private static Instrument getInstrument(Request request) {
        return switch (request) {
            case Order order -> order.instrument();
            case Post post -> post.instrument();
            case Amend amend -> amend.instrument();
            case Cancel cancel -> cancel.instrument();
            case MassCancel massCancel -> Objects.requireNonNull(massCancel.instrument());
        };
    }
}
