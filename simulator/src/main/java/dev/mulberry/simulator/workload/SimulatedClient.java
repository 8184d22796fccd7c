package dev.mulberry.simulator.workload;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Book;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.Query;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.node.reference.Account;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.protocol.AccountRole;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.simulator.check.CollisionChecker;
import dev.mulberry.simulator.check.RepriceChecker;
import dev.mulberry.simulator.check.ResendChecker;
import dev.mulberry.simulator.check.SessionChecker;
import dev.mulberry.simulator.check.TrackedRequest;
import dev.mulberry.simulator.runtime.Cluster;
import dev.mulberry.simulator.runtime.Fault;
import dev.mulberry.simulator.runtime.Scheduler;
import dev.mulberry.simulator.runtime.SessionDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One dealer's or trader's session, with everything that it sends and receives under check. */
public final class SimulatedClient {
    /** The price that {@link #offer} and {@link #buy} use. */
    public static final long DEFAULT_PRICE = 10_000_000_000L;

    private static final int BOOK_DEPTH = 5;
    private static final int MAX_PENDING_SITES_DELAY_MILLIS = 140;

    private static final Duration RESEND_CHECK_INTERVAL = Duration.ofMillis(50);

    /** The default of the client library. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    /** Ends within most faults, so that colliding processes resend after {@code OUTCOME_UNKNOWN}. */
    private static final Duration SHORT_REQUEST_TIMEOUT = Duration.ofMillis(200);

    private static final double COLLISION_RESEND_PROBABILITY = 0.9;

    private final ApplicationStore store = new ApplicationStore();
    private final Cluster cluster;
    private final Account account;
    private final SessionChecker checker;
    private final IntFunction<SessionDriver> driverFactory;
    private final Instrument defaultInstrument;
    private Consumer<Report> amendObserver = _ -> {};
    private SessionDriver driver;
    private int site;
    private long firstRequestId = 1;
    private long lastRequestId;
    private long lastIdOfClosedSessions;
    private boolean usesCounterIds;
    private @Nullable TrackedRequest<?> lastRequest;

    public SimulatedClient(
            Cluster cluster,
            Account account,
            SessionOptions options,
            String siteName,
            SessionChecker checker,
            Instrument defaultInstrument) {
        this.cluster = cluster;
        this.checker = checker;
        this.defaultInstrument = defaultInstrument;
        this.account = account;
        site = NodeId.parseSiteName(siteName);
        driverFactory = siteId -> new SessionDriver(cluster, siteId, options, checker);
        driver = driverFactory.apply(site);
        checker.setReportObserver(report -> {
            if (!report.terminal() && !report.maker()) {
                store.addToken(driver.getResumeToken());
            } else if (report.type() == ReportType.AMENDED) {
                amendObserver.accept(report);
            }
        });
    }

    /**
     * Asks, up to two round trips after each amend, which sites lack it, and passes the answer to
     * {@code repriceChecker}.
     */
    public void queryPendingSitesOfAmends(RepriceChecker repriceChecker) {
        Scheduler scheduler = cluster.getScheduler();
        amendObserver = report -> scheduler.schedule(
                Duration.ofMillis(scheduler.getRandom().nextInt(MAX_PENDING_SITES_DELAY_MILLIS)), () -> {
                    var _ = getDriver()
                            .sendQuery(
                                    Queries.readPendingSites(report.eventId()),
                                    sites -> repriceChecker.recordAnswer(report.eventId(), sites));
                });
    }

    public Account getAccount() {
        return account;
    }

    /** Makes the session count its request ids from {@code requestId}, exclusive. */
    public void setLastRequestId(long requestId) {
        firstRequestId = requestId + 1;
        lastRequestId = requestId;
    }

    /**
     * Selects ids of the application's own counter, which the library cannot tell from a resend, or ids of
     * {@code nextRequestId}.
     */
    void setUsesCounterIds(boolean usesCounterIds) {
        this.usesCounterIds = usesCounterIds;
    }

    public long getSenderId() {
        return getDriver().getSenderId();
    }

    public AccountRole getRole() {
        return account.role();
    }

    public String getSiteName() {
        return NodeId.formatSiteName(site);
    }

    public boolean isConnected() {
        return checker.isConnected();
    }

    /** Returns whether this client has been told that {@code fill} survives the loss of a site. */
    public boolean isConfirmed(Report fill) {
        return checker.isConfirmed(fill.eventId());
    }

    /** Sends the request that {@code requestFactory} builds from the next request id. */
    public <R extends Request> TrackedRequest<R> send(LongFunction<R> requestFactory) {
        TrackedRequest<R> tracked = checker.trackRequest(requestFactory.apply(++lastRequestId), site);
        if (usesCounterIds) {
            getDriver().sendRequest(tracked.getRequest());
        } else {
            getDriver().sendNewRequest(tracked.getRequest());
        }
        lastRequest = tracked;
        store.addRequest(tracked);
        return tracked;
    }

    /** Sends a request that has only {@code lifetime} left of its request timeout, and must not start after that. */
    <R extends Request> TrackedRequest<R> sendWithExpiry(LongFunction<R> requestFactory, Duration lifetime) {
        TrackedRequest<R> tracked = checker.trackRequest(requestFactory.apply(++lastRequestId), site);
        checker.trackExpiry(tracked.getRequest(), cluster.getScheduler().getWallNanos() + lifetime.toNanos());
        getDriver().sendWithAge(tracked.getRequest(), REQUEST_TIMEOUT.minus(lifetime));
        return tracked;
    }

    /** Returns an id that this session skips. */
    long reserveRequestId() {
        return ++lastRequestId;
    }

    /** Sends {@code massCancel}, whose id is from {@link #reserveRequestId}. */
    void sendWithReservedId(MassCancel massCancel) {
        checker.trackRequest(massCancel, site);
        getDriver().sendRequest(massCancel);
    }

    /**
     * Repeats another session's accepted {@code massCancel} if its id is lower, as the process that follows that one
     * would.
     */
    void repeatMassCancel(MassCancel massCancel) {
        if (massCancel.requestId() < firstRequestId) {
            checker.trackRepeat(massCancel, site);
            getDriver().repeatMassCancel(massCancel);
        }
    }

    /**
     * Has one new process of this account send each of {@code requests}, which share a generated id, at most
     * {@code maxGap} apart.
     */
    void sendFromCollidingProcesses(List<Request> requests, Duration maxGap) {
        CollisionChecker collisionChecker = checker.trackCollision(requests, site);
        Scheduler scheduler = cluster.getScheduler();
        List<SessionDriver> sessions = new ArrayList<>();
        for (Request request : requests) {
            CollisionChecker.Sender sender = collisionChecker.addSender();
            Duration timeout = scheduler.getRandom().nextBoolean() ? REQUEST_TIMEOUT : SHORT_REQUEST_TIMEOUT;
            SessionDriver session = new SessionDriver(
                    cluster,
                    site,
                    SessionOptions.of(account.name(), Cluster.SECRET).withRequestTimeout(timeout),
                    sender);
            sender.setUnknownOutcomeHandler(() -> scheduler.schedule(Duration.ZERO, () -> {
                if (!session.isClosed() && scheduler.getRandom().nextDouble() < COLLISION_RESEND_PROBABILITY) {
                    sender.recordSend(session.getSenderTag(), session::isAwaitingStart);
                    session.resendRequest(request);
                }
            }));
            scheduler.schedule(Duration.ofNanos(scheduler.getRandom().nextLong(maxGap.toNanos())), () -> {
                sender.recordSend(session.getSenderTag(), session::isAwaitingStart);
                session.sendNewRequest(request);
            });
            sessions.add(session);
        }
        sessions.forEach(session -> scheduleClose(
                session, () -> collisionChecker.findMissingOutcome().isEmpty()));
    }

    /** Sends a settled request again with its id, as a restarted application would. */
    public <R extends Request> TrackedRequest<R> repeat(TrackedRequest<R> original) {
        TrackedRequest<R> tracked = checker.trackRequest(original.getRequest(), site);
        SessionDriver session = getDriver();
        if (original.getReports().isEmpty() && original.getRequest().requestId() <= lastIdOfClosedSessions) {
            // A closed session's copy may still be in transit, and a new session can know that only from its caller.
            session.resendRequest(original.getRequest());
        } else {
            session.sendRequest(original.getRequest());
        }
        store.addRequest(tracked);
        return tracked;
    }

    /** Repeats the last request once, if this site has given its final report. The session repeats cancels itself. */
    void repeatLastRequest() {
        if (lastRequest != null
                && !lastRequest.getRequest().isCancel()
                && lastRequest.getSite() == site
                && lastRequest.getReports().stream().anyMatch(Report::terminal)) {
            repeat(lastRequest);
            lastRequest = null;
        }
    }

    /** Sends again the recent requests that have ended as {@code OUTCOME_UNKNOWN} without a report. */
    void resendUnknownRequests() {
        store.listResendableRequests(site).stream()
                .filter(tracked -> tracked.getReports().isEmpty())
                .forEach(this::repeat);
    }

    /**
     * Sends the recent requests again from a new session, which resumes from the present or from the middle of an
     * answer.
     */
    void resendAfterRestart() {
        List<TrackedRequest<?>> originals = store.listResendableRequests(site);
        if (originals.isEmpty()) {
            return;
        }
        store.addToken(driver.getResumeToken());
        List<Request> requests =
                originals.stream().<Request>map(TrackedRequest::getRequest).toList();
        ResendChecker resendChecker = checker.trackResends(requests);
        SessionDriver session = new SessionDriver(
                cluster,
                site,
                account.name(),
                resendChecker,
                store.chooseToken(cluster.getScheduler().getRandom()));
        requests.forEach(
                cluster.getScheduler().getRandom().nextBoolean() ? session::sendRequest : session::resendRequest);
        scheduleClose(
                session,
                () -> resendChecker.findMissingOutcome().isEmpty()
                        || originals.stream().anyMatch(TrackedRequest::mayHaveReachedLostSite));
    }

    private void scheduleClose(SessionDriver session, BooleanSupplier condition) {
        if (condition.getAsBoolean()) {
            session.close();
        } else {
            cluster.getScheduler().schedule(RESEND_CHECK_INTERVAL, () -> scheduleClose(session, condition));
        }
    }

    /** Posts an offer of the first instrument at the default price. */
    public TrackedRequest<Post> offer(long quantity) {
        return send(id -> Post.offer(id, defaultInstrument, DEFAULT_PRICE, quantity));
    }

    /** Sends an IOC order for the first instrument at the default price. */
    public TrackedRequest<Order> buy(long quantity) {
        return send(id -> Order.buy(id, defaultInstrument, DEFAULT_PRICE, quantity));
    }

    public TrackedRequest<Amend> amend(TrackedRequest<Post> posting, long quantity) {
        return send(id -> Amend.ofQuantity(id, posting.getRequest(), quantity));
    }

    public TrackedRequest<Cancel> cancel(TrackedRequest<Post> posting) {
        return send(id -> Cancel.of(id, posting.getRequest()));
    }

    /** Reads the book, and checks that the answer is no older than anything this client has seen. */
    public CompletableFuture<Book> readBook(Instrument instrument) {
        Consumer<Cursor> cursorCheck = checker.beginRead(instrument.shard());
        return getDriver()
                .sendQuery(Queries.readBook(instrument, BOOK_DEPTH), book -> cursorCheck.accept(book.cursor()));
    }

    /** Reads the first page of this account's stable history, and checks it against the committed logs. */
    public void readStableHistory(int shard) {
        var _ = getDriver()
                .sendQuery(
                        Queries.readHistory(HistoryQuery.ofShard(shard, HistoryView.STABLE)),
                        page -> checker.checkStableHistory(shard, page));
    }

    public <T> CompletableFuture<T> sendQuery(Query<T> query) {
        return getDriver().sendQuery(query);
    }

    public void moveToSite(String siteName, MovePolicy policy) {
        site = NodeId.parseSiteName(siteName);
        if (policy == MovePolicy.ACCEPT_OLDER_STATE) {
            checker.allowOlderState();
        }
        getDriver().moveToSite(site, policy);
    }

    public Fault stopReading() {
        return getDriver().stopReading();
    }

    /** Starts a new session if retention has ended the previous one, as an application would. */
    private SessionDriver getDriver() {
        if (driver.isClosed()) {
            driver = driverFactory.apply(site);
            lastIdOfClosedSessions = lastRequestId;
        }
        return driver;
    }
}
