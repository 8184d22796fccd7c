package dev.mulberry.client;

import dev.mulberry.client.history.EventFilter;
import dev.mulberry.client.history.EventSubscription;
import dev.mulberry.client.history.EventToken;
import dev.mulberry.client.model.Book;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.ControlChange;
import dev.mulberry.client.model.CounterpartyPermission;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryDigest;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.client.model.InstrumentDetails;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.OpenRequest;
import dev.mulberry.client.model.OpenRequestList;
import dev.mulberry.client.model.PostingQuota;
import dev.mulberry.client.model.QuoteProtection;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.ReportFilter;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.model.Resolution;
import dev.mulberry.client.report.Reports;
import dev.mulberry.client.session.Connector;
import dev.mulberry.client.session.LogQuery;
import dev.mulberry.client.session.MovePolicy;
import dev.mulberry.client.session.Prefetcher;
import dev.mulberry.client.session.Queries;
import dev.mulberry.client.session.Query;
import dev.mulberry.client.session.ReferenceClock;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionCore;
import dev.mulberry.client.session.TargetResolver;
import dev.mulberry.client.session.UnsentIds;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.RawLogPage;
import dev.mulberry.protocol.Reason;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One account's connection to one site. It reconnects, retries and resumes by itself, so the failure of a node costs
 * time and nothing else.
 *
 * <p>Every method is thread-safe and returns at once; the calls of one thread reach the venue in order. Futures
 * complete on the session's event loop, which must never be blocked, and fail with a {@link MulberryException}.
 */
public final class Session implements AutoCloseable {
    private final SessionDriver driver;
    private final RequestTracker tracker;
    private final InstrumentDirectory directory;
    private final RequestIds requestIds;
    private final UnsentIds unsentIds;
    private final ReferenceClock referenceClock;

    /** Call after the first logon. */
    Session(SessionDriver driver, RequestTracker tracker, InstrumentDirectory directory) {
        this.driver = driver;
        this.tracker = tracker;
        this.directory = directory;
        this.requestIds = tracker.getRequestIds();
        this.unsentIds = requestIds.getUnsentIds();
        this.referenceClock = driver.getCore().getReferenceClock();
    }

    /** Returns the account, and the node of the latest logon. */
    public LogonDetails getLogon() {
        return tracker.getLogon();
    }

    /** Returns the id to store with each mass cancel, for {@link MassCancel#withSenderId}. It never changes. */
    public long getSenderId() {
        return driver.getCore().getSenderId();
    }

    /**
     * Returns the session's event loop, on which an application can run code without synchronizing with its listener.
     */
    public ScheduledExecutorService getExecutor() {
        return driver.getExecutor();
    }

    /**
     * Calls {@code poller} on the session's event loop after each check of its sockets, until it returns false. The
     * loop does not block meanwhile, which saves a wake-up per answer and takes a whole core.
     */
    public void startPolling(BooleanSupplier poller) {
        startPolling(Duration.ZERO, poller);
    }

    /**
     * Like {@link #startPolling(BooleanSupplier)}, but the loop sleeps until {@code interval} has passed since its
     * previous check. All sessions of the loop then share one wake-up per interval, and each answer waits half an
     * interval on average.
     *
     * @throws IllegalArgumentException if {@code interval} is negative or above 10 ms, which would delay the sessions'
     *     timers
     */
    public void startPolling(Duration interval, BooleanSupplier poller) {
        driver.getLoop().startPolling(interval, poller);
    }

    /**
     * Returns an id above all earlier ones of this process. It is the time in microseconds, so ids also rise across
     * restarts. If the wall clock is over 500 ms from the venue's reference time, it follows the latter. It is also
     * above the ids in this session's reports from other processes of the account, if their clocks lead by under 5 s.
     * Processes of one account avoid each other's ids. If two still generate the same one, the later request gets
     * {@code REQUEST_ID_REUSED}. An application with its own rising sequence can use that instead, but must not mix the
     * two on one account.
     */
    public long nextRequestId() {
        // Their cache misses overlap here. After a lock or a clock read, each would wait for the one before.
        Prefetcher.loadObject(referenceClock);
        Prefetcher.loadObject(unsentIds);
        Prefetcher.loadObject(driver);
        return getRequestIds().generateId();
    }

    /** Sends {@code request} and returns futures for its answers, which the listener receives as well. */
    public RequestHandle submit(Request request) {
        RequestHandle handle = new RequestHandle(request);
        driver.enqueueTask(() -> sendTrackedRequest(handle));
        return handle;
    }

    /**
     * Like {@link #submit(Request)}, but rejects a posting, amend or order with {@code UNAVAILABLE} unless it goes to
     * {@code site}. Use it for a request that is stored with its site, because {@link #getLogon} lags a move.
     */
    public RequestHandle submit(Request request, int site) {
        Objects.checkIndex(site, Protocol.MAX_SITE_COUNT);
        RequestHandle handle = new RequestHandle(request);
        driver.enqueueTask(() -> {
            if (request.isCancel() || tracker.getCurrentSite() == site) {
                sendTrackedRequest(handle);
            } else {
                tracker.rejectRequest(
                        handle, Reason.UNAVAILABLE, "the session is not at site " + Protocol.formatSite(site));
            }
        });
        return handle;
    }

    private void sendTrackedRequest(RequestHandle handle) {
        if (tracker.trackRequest(handle)) {
            driver.getCore().sendRequest(handle.getRequest());
        }
    }

    /**
     * Like {@link #submit}, for a request that any process may have sent before, to any site. It never runs twice. A
     * posting, amend or order that this session has not sent to its site, and that site has not logged, is resolved as
     * by {@link #cancelAndResolve}: its outcome is what it did elsewhere, or a rejection if it never ran.
     *
     * <p>The earlier copy can still be in transit, so a refusal that is not logged, such as {@code OVERLOADED}, ends it
     * as {@code OUTCOME_UNKNOWN}.
     */
    public RequestHandle resend(Request request) {
        return startResend(request, RequestTracker.UNKNOWN_SITE);
    }

    /**
     * Like {@link #resend(Request)}, but starts a request that never arrived if the session is at {@code firstSite}.
     *
     * @param firstSite the site with which the first copy may have been passed to {@link #submit(Request, int)}
     */
    public RequestHandle resend(Request request, int firstSite) {
        return startResend(request, Objects.checkIndex(firstSite, Protocol.MAX_SITE_COUNT));
    }

    private RequestHandle startResend(Request request, int firstSite) {
        requestIds.recordReportedId(request.requestId());
        RequestHandle handle = new RequestHandle(request);
        driver.enqueueTask(() -> new Resender(this, driver, tracker).startResend(handle, firstSite));
        return handle;
    }

    /** Sends {@code request} without futures, for high rates. Only the listener receives its answers. */
    public void send(Request request) {
        driver.enqueueRequest(request);
    }

    /**
     * Like {@link #send(Request)}, for a request that has already waited elsewhere: {@code age} counts towards its
     * request timeout. The venue rejects a posting, amend or order that it gets later with {@code REQUEST_EXPIRED}.
     */
    public void sendWithAge(Request request, Duration age) {
        long ageNanos = Math.max(1, toAgeNanos(age));
        long enqueueNanos = System.nanoTime();
        driver.enqueueTask(() -> driver.getCore().sendRequest(request, ageNanos + (System.nanoTime() - enqueueNanos)));
    }

    /**
     * Repeats a mass cancel that a site accepted from an earlier session. It has an effect only at a site that lacks it
     * and any later one of {@linkplain MassCancel#withSenderId its sender}. There it ends all that precedes it, so call
     * it before placing anything. The listener hears of no second acceptance. {@code age} is ignored.
     */
    public void repeatMassCancel(MassCancel massCancel, Duration age) {
        long ageNanos = toAgeNanos(age);
        // It ends later requests whose ids are just below its own, and its process may have had a faster clock.
        requestIds.recordReportedId(massCancel.requestId());
        driver.enqueueTask(() -> driver.getCore().repeatMassCancel(massCancel, ageNanos));
    }

    private static long toAgeNanos(Duration age) {
        if (age.isNegative()) {
            throw new IllegalArgumentException("age must not be negative: " + age);
        }
        return age.toNanos();
    }

    /**
     * Returns a future that completes once the reports of every shard have started. It is already complete when
     * {@code connect} is, unless the node has not reached the leader of some shard. That shard's reports since the
     * logon then follow later. A session's own requests and reads wait for the stream of their shard in any case.
     */
    public CompletableFuture<Void> getStreamStart() {
        return driver.getCore().getStreamStart().getCompletion().copy();
    }

    /**
     * Pauses or resumes the report stream. After a pause the listener still receives up to one window and one replay
     * page. Later reports wait in the venue's history, while requests, queries and failover keep working.
     *
     * @throws IllegalStateException if the session was opened without {@code SessionOptions.withReportWindow}
     */
    public void setReportsPaused(boolean paused) {
        if (!driver.getCore().hasReportWindow()) {
            throw new IllegalStateException("setReportsPaused requires SessionOptions.withReportWindow");
        }
        driver.enqueueTask(() -> driver.getCore().setReportsPaused(paused));
    }

    /**
     * Looks up {@code symbol}, first in the client's directory. Fails with {@code UNKNOWN_INSTRUMENT} if there is none.
     */
    public CompletableFuture<Instrument> findInstrument(String symbol) {
        if (!Instrument.isValidSymbol(symbol)) {
            return CompletableFuture.failedFuture(
                    new MulberryException(Reason.UNKNOWN_INSTRUMENT, Instrument.describeInvalidSymbol(symbol)));
        }
        Instrument known = directory.findBySymbol(symbol);
        return known != null ? CompletableFuture.completedFuture(known) : fetchInstrument(symbol, 0);
    }

    /** Looks up the instrument of a report, first in the client's directory. */
    public CompletableFuture<Instrument> findInstrument(int instrumentId) {
        Instrument known = directory.findById(Objects.checkIndex(instrumentId, Integer.MAX_VALUE));
        return known != null ? CompletableFuture.completedFuture(known) : fetchInstrument("", instrumentId);
    }

    /** Returns every instrument, indexed by id, and adds them to the client's directory. */
    public CompletableFuture<List<Instrument>> listInstruments() {
        return listInstrumentDetails()
                .thenApply(details ->
                        details.stream().map(InstrumentDetails::instrument).toList());
    }

    /**
     * Like {@link #listInstruments}, with each instrument's current tick size, lot size, minimum quantity and state.
     */
    public CompletableFuture<List<InstrumentDetails>> listInstrumentDetails() {
        return appendInstrumentPages(new ArrayList<>());
    }

    /** Reads the current tick size, lot size, minimum quantity and state of one instrument. */
    public CompletableFuture<InstrumentDetails> getInstrumentDetails(Instrument instrument) {
        return fetchInstrumentDetails(instrument.symbol(), 0);
    }

    /** Reads the best {@code depth} price levels of each side. */
    public CompletableFuture<Book> getBook(Instrument instrument, int depth) {
        return sendQuery(Queries.readBook(instrument, depth));
    }

    /**
     * Passes the book to {@code consumer} now and after each change, at most once per {@code updateInterval}.
     *
     * @return a future that fails if the subscription ends; cancel it to unsubscribe
     */
    public CompletableFuture<Void> subscribeToBook(
            Instrument instrument, int depth, Duration updateInterval, Consumer<Book> consumer) {
        Query<Void> query = Queries.subscribeToBook(
                instrument,
                depth,
                updateInterval,
                book -> GuardedListener.runCallback("book consumer", () -> consumer.accept(book)));
        CompletableFuture<Void> result = sendQuery(query);
        var unused = result.whenComplete(
                (value, failure) -> driver.enqueueTask(() -> driver.getCore().endQuery(query)));
        return result;
    }

    /**
     * Reads which sites may still lack {@code event}. For that of an {@code AMENDED} report, those sites can fill at
     * the previous price. The new price is final once the list is empty, which takes one round trip unless a site is
     * unreachable.
     */
    public CompletableFuture<List<Integer>> getPendingSites(EventId event) {
        return sendQuery(Queries.readPendingSites(event));
    }

    /** Reads where the quantity of each posting is. A dealer sees its own postings, an operator all. */
    public CompletableFuture<List<PostingQuota>> getQuota(Instrument instrument) {
        return sendQuery(Queries.readQuota(instrument));
    }

    /**
     * Reads the reports that this site holds for a request of the account, whichever site it was sent to. An empty list
     * does not show that the request never ran, or never will; {@link #cancelAndResolve} does. Fails with
     * {@code HISTORY_EXPIRED} if the outcome may be among the archived events.
     */
    public CompletableFuture<List<Report>> getRequestStatus(Instrument instrument, long requestId) {
        return sendQuery(Queries.readRequestStatus(instrument, requestId));
    }

    /**
     * Settles a request whose outcome is unknown, at any site: sends {@code cancel}, and once that is final reads what
     * its target did. While the site that may have run the target is unreachable, this waits until it returns or is
     * retired. Fails if the target's reports may be archived.
     */
    public CompletableFuture<Resolution> cancelAndResolve(Cancel cancel) {
        return submit(cancel)
                .getOutcome()
                .thenComposeAsync(
                        outcome -> {
                            if (outcome.isRejected()) {
                                throw new MulberryException(
                                        Reason.OUTCOME_UNKNOWN,
                                        "the cancel was rejected with " + outcome.reason() + " " + outcome.detail());
                            }
                            Report cancelled =
                                    outcome.reports().get(outcome.reports().size() - 1);
                            return new TargetResolver(
                                            cancel,
                                            cancelled,
                                            requestIds::hasGenerated,
                                            requestIds.getPostingSites(),
                                            this::sendQuery)
                                    .resolveTarget(driver.getCore().findUnansweredTag(cancel.targetRequestId()));
                        },
                        driver::enqueueTask);
    }

    /**
     * Lists the account's live postings and waiting orders at all sites. An operator or viewer gets those of every
     * account.
     */
    public CompletableFuture<List<OpenRequest>> listOpenRequests() {
        return getReports().listOpenRequests(ReportFilter.ALL).thenApply(OpenRequestList::requests);
    }

    /**
     * Stops {@code clientFirm} from seeing and trading the postings of every dealer of this account's firm. Works at a
     * site that is cut off, and completes once every reachable site enforces it.
     */
    public CompletableFuture<ControlChange> blockCounterparty(String clientFirm) {
        return new DealerCommands(this).runChange("block", clientFirm);
    }

    /** Ends the blocks of {@link #blockCounterparty} that this site knows. An operator's block stays. */
    public CompletableFuture<ControlChange> unblockCounterparty(String clientFirm) {
        return new DealerCommands(this).runChange("unblock", clientFirm);
    }

    /** Lists the permissions of a dealer's own firm. An operator or viewer gets those of every dealer firm. */
    public CompletableFuture<List<CounterpartyPermission>> listCounterparties() {
        return listCounterparties("");
    }

    /** Like {@link #listCounterparties()}, for one dealer firm unless {@code dealerFirm} is empty. */
    public CompletableFuture<List<CounterpartyPermission>> listCounterparties(String dealerFirm) {
        return new DealerCommands(this).listCounterparties(dealerFirm);
    }

    /**
     * Has each site withdraw all postings of this dealer account when it sees them trade {@code maxValue} within
     * {@code interval}, and report {@code QUOTE_PROTECTION_TRIGGERED}. Fills in flight can exceed the value; see
     * docs/integrating/dealer-controls.md. The setting outlasts the session, and works at a site that is partitioned.
     *
     * @param maxValue in units of the currency; 0 removes the protection
     * @param interval 100 ms to 1 hour
     */
    public CompletableFuture<ControlChange> setQuoteProtection(long maxValue, Duration interval) {
        return new DealerCommands(this)
                .runChange("set-quote-protection", Long.toString(maxValue), Long.toString(interval.toMillis()));
    }

    /** Lists a dealer's own quote protection, if it has one. An operator or viewer gets those of every account. */
    public CompletableFuture<List<QuoteProtection>> listQuoteProtections() {
        return new DealerCommands(this).listQuoteProtections();
    }

    /** Returns the reads of trades and open requests, and the operator's cancel. */
    public Reports getReports() {
        return new Reports(
                SessionHistorySource.of(driver, getLogon()), getLogon().shardCount());
    }

    public CompletableFuture<HistoryPage> getHistory(HistoryQuery query) {
        return sendQuery(Queries.readHistory(query));
    }

    /** Reads the digest of a shard's stable history through {@code throughTimestamp}, or through its frontier if 0. */
    public CompletableFuture<HistoryDigest> getDigest(int shard, long throughTimestamp) {
        return sendQuery(Queries.readDigest(shard, throughTimestamp));
    }

    /** Reads one page of an origin log for a backup. Only an operator may. */
    public CompletableFuture<RawLogPage> readLog(int shard, int origin, long fromIndex, long toIndex) {
        return sendQuery(new LogQuery(shard, origin, fromIndex, toIndex));
    }

    /** Follows the stable history of all shards after {@code start}. An operator receives every account's events. */
    public EventSubscription subscribeToEvents(EventToken start, EventFilter filter) {
        return SessionHistorySource.openSubscription(driver, getLogon(), start, filter);
    }

    /** Reads the token with which a subscription skips everything that is stable now. */
    public CompletableFuture<EventToken> getCurrentEventToken() {
        return EventToken.fromDigests(IntStream.range(0, getLogon().shardCount())
                .mapToObj(shard -> getDigest(shard, 0))
                .toList());
    }

    /** Reads the node id of each shard's leader at this site. Connecting to that node saves one network hop. */
    public CompletableFuture<Map<Integer, Integer>> getShardLeaders() {
        return sendQuery(Queries.readShardLeaders());
    }

    /** Runs a named operator command, and returns its JSON result. */
    public CompletableFuture<String> runOperatorCommand(String command, String... arguments) {
        return runOperatorCommand(command, List.of(List.of(arguments)));
    }

    /** Runs an operator command that takes many rows of arguments. */
    public CompletableFuture<String> runOperatorCommand(String command, List<List<String>> rows) {
        return sendQuery(Queries.runOperatorCommand(command, rows));
    }

    /**
     * Returns a token that covers the reports delivered so far. Called from a listener, the future is already complete
     * and the token includes the current report.
     */
    public CompletableFuture<ResumeToken> getResumeToken() {
        SessionCore core = driver.getCore();
        return driver.isInEventLoop()
                ? CompletableFuture.completedFuture(core.getResumeToken())
                : CompletableFuture.supplyAsync(core::getResumeToken, driver::enqueueTask);
    }

    /**
     * Continues the session at another site, which the library never does by itself. Reports, queries and cancels
     * follow it. Any other open request ends as {@code OUTCOME_UNKNOWN} and is not sent again; see
     * {@link #cancelAndResolve}.
     *
     * @return a future for the logon at the new site
     */
    public CompletableFuture<LogonDetails> moveToSite(List<InetSocketAddress> siteAddresses, MovePolicy policy) {
        Connector connector = driver.createConnector(siteAddresses);
        CompletableFuture<LogonDetails> logon = new CompletableFuture<>();
        driver.enqueueTask(() -> {
            driver.getCore().moveToSite(connector, policy);
            tracker.onSiteChanged();
            RequestTracker.forwardResult(tracker.awaitLogon(), logon);
        });
        return logon;
    }

    /**
     * Logs out after the calls already made, without waiting for their answers. They get 5 s to reach the node, and are
     * not repeated at another.
     */
    @Override
    public void close() {
        driver.closeSession();
    }

    /**
     * Tells the core which ids precede this session, and which are new. Call it before the application can generate
     * one.
     */
    Session recordStartClockId() {
        long boundaryId = getRequestIds().getBoundaryId();
        driver.enqueueTask(() -> {
            SessionCore core = driver.getCore();
            core.setStartClockId(boundaryId);
            core.setPostingSites(requestIds.getPostingSites());
            core.setUnsentIds(unsentIds);
            tracker.setForeignReportFilter(core::isAwaitingStart);
        });
        return this;
    }

    private RequestIds getRequestIds() {
        return requestIds.followClock(referenceClock);
    }

    private CompletableFuture<Instrument> fetchInstrument(String symbol, int instrumentId) {
        return fetchInstrumentDetails(symbol, instrumentId).thenApply(InstrumentDetails::instrument);
    }

    private CompletableFuture<InstrumentDetails> fetchInstrumentDetails(String symbol, int instrumentId) {
        return fetchInstrumentPage(symbol, instrumentId).thenApply(page -> {
            if (page.instruments().isEmpty()) {
                String name = symbol.isEmpty() ? "with id " + instrumentId : "'" + symbol + "'";
                throw new MulberryException(Reason.UNKNOWN_INSTRUMENT, "the venue has no instrument " + name);
            }
            return page.details().get(0);
        });
    }

    private CompletableFuture<List<InstrumentDetails>> appendInstrumentPages(List<InstrumentDetails> instruments) {
        return fetchInstrumentPage("", instruments.size()).thenCompose(page -> {
            instruments.addAll(page.details());
            return instruments.size() < page.instrumentCount()
                    ? appendInstrumentPages(instruments)
                    : CompletableFuture.completedFuture(List.copyOf(instruments));
        });
    }

    private CompletableFuture<Queries.InstrumentPage> fetchInstrumentPage(String symbol, int firstInstrumentId) {
        return sendQuery(Queries.readInstruments(symbol, firstInstrumentId)).thenApply(page -> {
            directory.addInstruments(page.instruments());
            return page;
        });
    }

    private <T> CompletableFuture<T> sendQuery(Query<T> query) {
        driver.enqueueTask(() -> driver.getCore().sendQuery(query));
        return query.getResult();
    }
}
