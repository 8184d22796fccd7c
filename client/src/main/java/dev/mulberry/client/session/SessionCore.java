package dev.mulberry.client.session;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.AccessLogPageDecoder;
import dev.mulberry.protocol.AccountRoles;
import dev.mulberry.protocol.BookDecoder;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.BustStatusDecoder;
import dev.mulberry.protocol.CancelEndedDecoder;
import dev.mulberry.protocol.ConfirmationDecoder;
import dev.mulberry.protocol.DigestDecoder;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.FillBustedDecoder;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.HistoryPageDecoder;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.InstrumentListDecoder;
import dev.mulberry.protocol.LogClosedDecoder;
import dev.mulberry.protocol.LogPageDecoder;
import dev.mulberry.protocol.MassCancelAcceptedDecoder;
import dev.mulberry.protocol.OpenRequestPageDecoder;
import dev.mulberry.protocol.OperatorResponseDecoder;
import dev.mulberry.protocol.PendingSitesDecoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.QueryRejectedDecoder;
import dev.mulberry.protocol.QuotaDecoder;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestIdStatusDecoder;
import dev.mulberry.protocol.RequestRejectedDecoder;
import dev.mulberry.protocol.RequestStatusDecoder;
import dev.mulberry.protocol.SelectShardsEncoder;
import dev.mulberry.protocol.ShardLeadersDecoder;
import dev.mulberry.protocol.StreamPositionsDecoder;
import dev.mulberry.protocol.SubscribeReportsEncoder;
import dev.mulberry.protocol.TradePageDecoder;
import dev.mulberry.protocol.UnreachableSitesDecoder;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One account's session, without I/O. It survives the failure of any node: it moves to another node of the same site,
 * resumes the report stream from its cursors, and resends what is unanswered.
 *
 * <p>One thread makes all calls, the {@link Connector.Listener} calls included. After each batch of calls, and at the
 * deadline that it returns, that thread calls {@link #poll}, which is the only method that writes requests to a
 * connection.
 */
public final class SessionCore {
    public static final Duration LOGOUT_TIMEOUT = Duration.ofSeconds(5);

    private static final String CLOSED_DETAIL = "the session is closed";

    private final SessionOptions options;
    private final @Nullable LeaderRoute route;
    private final SessionListener listener;
    private final SessionCodecs codecs;
    private final LongSupplier nanoClock;
    private final RandomGenerator random;
    private final Cursors cursors;
    private final PendingRequests requests;
    private final PendingQueries queries;
    private final CancelRelay cancelRelay;
    private final OffRouteCancels offRouteCancels;
    private final ReportStream reports;
    private final SiteReachability siteReachability = new SiteReachability();
    private final ReportWindow window;
    private final ReferenceClock referenceClock = new ReferenceClock();
    private final StreamStart streamStart = new StreamStart(referenceClock);
    private final long connectDeadlineNanos;

    private final @Nullable Object[] prefetchedObjects = new Object[Prefetcher.CAPACITY];
    private SiteLinks links;
    private @Nullable LogonDetails logon;
    private boolean closed;
    private boolean hasSentCancel;

    // A session is polled after every message, and each further object that a poll reads is a cache miss.
    /** False while no query, stream start or report window needs a poll. */
    private boolean pollsReads = true;

    /** False while no cancel awaits its relay or uses a second session. */
    private boolean pollsCancels;

    public SessionCore(
            Connector connector,
            SessionOptions options,
            SessionListener listener,
            SessionCodecs codecs,
            LongSupplier nanoClock,
            RandomGenerator random) {
        this.options = options;
        this.route = options.getLeaderRoute();
        this.listener = listener;
        this.codecs = codecs;
        this.nanoClock = nanoClock;
        this.random = random;
        options.getResumeToken().requireCoverage(getShardMask());
        this.cursors = options.getResumeToken().createCursors();
        this.requests = new PendingRequests(
                // Exact as a JSON number in any language.
                random.nextLong(1, 1L << 53),
                cursors,
                codecs.requests,
                options,
                listener,
                this::sendQuery,
                referenceClock,
                nanoClock);
        this.queries = new PendingQueries(cursors, options.getRequestTimeout(), random);
        this.cancelRelay = new CancelRelay(
                options.getCancelRelayDelay(),
                requests,
                (addresses, relayListener) -> new SessionCore(
                        connector.withAddresses(addresses),
                        options.withDefaults()
                                .withCancelRelayDelay(Duration.ZERO)
                                .withStandbyConnection(false),
                        relayListener,
                        codecs,
                        nanoClock,
                        random),
                listener,
                nanoClock);
        this.offRouteCancels = new OffRouteCancels(
                connector,
                (siteConnector, cancelListener) -> new SessionCore(
                        siteConnector,
                        options.withDefaults()
                                .withConnectTimeout(Duration.ofMillis(Integer.MAX_VALUE))
                                .withCancelRelayDelay(options.getCancelRelayDelay()),
                        cancelListener,
                        codecs,
                        nanoClock,
                        random),
                listener);
        this.reports = new ReportStream(codecs, cursors, requests, listener, this::sendQuery);
        this.window = new ReportWindow(options.getReportWindowBytes());
        this.connectDeadlineNanos =
                nanoClock.getAsLong() + options.getConnectTimeout().toNanos();
        this.links = new SiteLinks(connector, options, codecs, nanoClock, referenceClock, random, new LinkHandler());
    }

    /**
     * States that ids from the wall clock in microseconds, up to {@code requestId}, were generated before this session.
     */
    public void setStartClockId(long requestId) {
        requests.getResendDetector().setStartClockId(requestId);
    }

    /** Sets the ids that are known to be new. Any other id may be that of a resend. */
    public void setUnsentIds(UnsentIds unsentIds) {
        requests.getResendDetector().setUnsentIds(unsentIds);
    }

    /** Sets where this session records the sites of its postings. */
    public void setPostingSites(PostingSites postingSites) {
        requests.getSender().setPostingSites(postingSites);
    }

    /** Returns whether the request lacks its first report, so that a report with its id may answer another process. */
    public boolean isAwaitingStart(long requestId) {
        return requests.isAwaitingFirstReport(requestId);
    }

    /** Returns the {@code senderId} of this session's mass cancels. Thread-safe. */
    public long getSenderId() {
        return requests.getSenderId();
    }

    /** Returns the {@code senderTag} of the requests whose ids this session is the first to send. */
    public int getSenderTag() {
        return requests.getSenderTag();
    }

    /**
     * Returns that tag if this session sent {@code requestId} with it and got no answer of its own, and otherwise 0.
     */
    public int findUnansweredTag(long requestId) {
        return requests.findUnansweredTag(requestId);
    }

    /** Sends {@code request} now or after the next logon. Its answer goes to the listener. */
    public void sendRequest(Request request) {
        sendRequest(request, /* ageNanos= */ 0);
    }

    /**
     * Sends {@code request} with a request timeout that is shorter by {@code ageNanos}. If that is positive, the venue
     * rejects a first copy that arrives after the timeout.
     */
    public void sendRequest(Request request, long ageNanos) {
        submitRequest(request, ageNanos, /* isResend= */ false);
    }

    /** Sends {@code request}, of which the application may have sent an earlier copy from any process. */
    public void resendRequest(Request request) {
        submitRequest(request, /* ageNanos= */ 0, /* isResend= */ true);
    }

    /** Like {@link #resendRequest}, without another copy, for a request that this session has not finished. */
    public void markAsResend(Request request) {
        requests.markAsResend(request);
    }

    /** Has the next mass cancel name {@code request}, of which any process may have a copy in transit. */
    public void addUncertainRequest(Request request) {
        requests.addUncertainRequest(request);
    }

    /** Returns whether this session has taken {@code request}, and has yet to report its first answer. */
    public boolean isPending(Request request) {
        return requests.isPending(request);
    }

    public Duration getRequestTimeout() {
        return options.getRequestTimeout();
    }

    private void submitRequest(Request request, long ageNanos, boolean isResend) {
        long nowNanos = nanoClock.getAsLong();
        if (closed) {
            requests.getRefusals().rejectUnsentRequest(request, isResend, nowNanos, Reason.UNAVAILABLE, CLOSED_DETAIL);
        } else if (request instanceof Cancel cancel && isOutsideRoute(cancel.instrument())) {
            hasSentCancel = true;
            pollsCancels = true;
            offRouteCancels.sendCancel(cancel);
        } else if (isOutsideRoute(request.instrument()) && !request.isCancel()) {
            requests.getRefusals()
                    .rejectUnsentRequest(
                            request,
                            isResend,
                            nowNanos,
                            Reason.NOT_PERMITTED,
                            "the session's LeaderRoute lacks the instrument's shard");
        } else {
            requests.addRequest(request, ageNanos, isResend, links.getWriter(), nowNanos);
            if (request.isCancel()) {
                hasSentCancel = true;
                pollsCancels = true;
                cancelRelay.addCancel(request, nowNanos);
            }
        }
    }

    /** Repeats {@code massCancel}, which a site has accepted from an earlier session. {@code ageNanos} is ignored. */
    public void repeatMassCancel(MassCancel massCancel, long ageNanos) {
        if (closed) {
            listener.onCancelRepeatAbandoned(massCancel);
        } else {
            requests.repeatMassCancel(massCancel, links.getWriter());
        }
    }

    /** Sends {@code query} now or after the next logon. Its answer goes to {@link Query#getResult}. */
    public void sendQuery(Query<?> query) {
        if (closed) {
            query.getResult().completeExceptionally(new MulberryException(Reason.UNAVAILABLE, CLOSED_DETAIL));
        } else {
            pollsReads = true;
            queries.addQuery(query, links.getWriter(), nanoClock.getAsLong());
        }
    }

    /** Releases {@code query} after the application has ended its future. */
    public void endQuery(Query<?> query) {
        queries.endQuery(query, links.getWriter());
    }

    /**
     * Continues the session at another site. Queries, and cancels that are not final, follow it. Other unanswered
     * requests end as {@code OUTCOME_UNKNOWN}, because the new site cannot tell whether the old one executed them.
     */
    public void moveToSite(Connector connector, MovePolicy policy) {
        if (closed) {
            return;
        }
        links.close();
        links = new SiteLinks(connector, options, codecs, nanoClock, referenceClock, random, new LinkHandler());
        if (policy == MovePolicy.ACCEPT_OLDER_STATE) {
            cursors.clearSeen();
        }
        offRouteCancels.moveToSite(connector);
        requests.getRecovery().onSiteChanged();
    }

    /** Returns whether the session can pause its reports. Thread-safe. */
    public boolean hasReportWindow() {
        return window.isEnabled();
    }

    public void setReportsPaused(boolean paused) {
        window.setPaused(paused);
    }

    /** Returns a token that covers every report delivered so far, including one that the listener is handling. */
    public ResumeToken getResumeToken() {
        return cursors.createToken(getShardMask());
    }

    /** Returns the futures for the start of the report streams. Thread-safe. */
    public StreamStart getStreamStart() {
        return streamStart;
    }

    /** Returns the session's estimate of the venue's time. Thread-safe. */
    public ReferenceClock getReferenceClock() {
        return referenceClock;
    }

    /** Returns the array, which this session keeps current, of the objects that each message reads. */
    public @Nullable Object[] getPrefetchedObjects() {
        return prefetchedObjects;
    }

    /** Sets the addresses to which unanswered cancels are relayed, by site. */
    void setOtherSites(List<List<InetSocketAddress>> addresses) {
        cancelRelay.setOtherSites(addresses);
        offRouteCancels.setOtherSites(addresses);
    }

    public boolean isClosed() {
        return closed;
    }

    /** Runs timers and flushes output. Returns the time on {@code nanoClock} by which to call again. */
    public long poll() {
        long nowNanos = nanoClock.getAsLong();
        if (logon == null && !closed && nowNanos >= connectDeadlineNanos) {
            MulberryException lastFailure = links.getLastFailure();
            String detail = "no node accepted a logon within "
                    + options.getConnectTimeout().toMillis() + " ms"
                    + (lastFailure == null ? "" : "; last failure: " + lastFailure.getMessage());
            closeSession(new MulberryException(Reason.UNAVAILABLE, detail, lastFailure));
        }
        GatewayLink activeLink = links.getActiveLink();
        long deadlineNanos = pollsReads ? pollReads(activeLink, nowNanos) : Long.MAX_VALUE;
        deadlineNanos = Math.min(deadlineNanos, requests.poll(links.getWriter(), nowNanos));
        boolean answerExpected = !requests.isEmpty() || (pollsReads && queries.isAnswerExpected());
        if (activeLink != null && (requests.takeAnswered() || !answerExpected)) {
            activeLink.clearAnswerDeadline();
        }
        deadlineNanos = Math.min(deadlineNanos, links.poll(nowNanos, answerExpected));
        if (pollsCancels) {
            deadlineNanos =
                    Math.min(deadlineNanos, Math.min(cancelRelay.poll(nowNanos), offRouteCancels.poll(nowNanos)));
            pollsCancels = !cancelRelay.isIdle() || !offRouteCancels.isIdle();
        }
        return logon == null && !closed ? Math.min(deadlineNanos, connectDeadlineNanos) : deadlineNanos;
    }

    /** Returns whether the session is closed and needs no more polls. */
    public boolean isFinished() {
        return closed && offRouteCancels.isIdle();
    }

    /** Like {@link #close}, but the requests so far have {@link #LOGOUT_TIMEOUT} to reach the node. */
    public void logOut() {
        if (!closed) {
            requests.getSender().sendHeldCancels(links.getWriter());
            links.logOut(/* hasUnansweredRequests= */ !requests.isEmpty());
            offRouteCancels.detachSession(nanoClock.getAsLong() + LOGOUT_TIMEOUT.toNanos());
            close();
        }
    }

    boolean hasLoggedOn() {
        return logon != null;
    }

    /** Logs out. Requests that were sent and not answered end as {@code OUTCOME_UNKNOWN}. */
    public void close() {
        closeSession(null);
    }

    /** Sends copies of {@code cancels}, which {@code source} has sent to another site. */
    void relayCancels(PendingRequests source, List<Request> cancels) {
        if (!closed) {
            hasSentCancel = true;
            requests.addRelayedCancels(source, cancels, links.getWriter(), nanoClock.getAsLong());
        }
    }

    private long pollReads(@Nullable GatewayLink activeLink, long nowNanos) {
        if (activeLink != null) {
            window.advanceLimit(activeLink);
        }
        long deadlineNanos = Math.min(streamStart.poll(cursors, nowNanos), queries.poll(links.getWriter(), nowNanos));
        pollsReads = window.isEnabled() || streamStart.isWaiting() || !queries.isEmpty();
        return deadlineNanos;
    }

    private long getShardMask() {
        return route == null ? ResumeToken.ALL_SHARDS : route.shardMask();
    }

    private boolean isOutsideRoute(@Nullable Instrument instrument) {
        return route != null && instrument != null && !route.hasShard(instrument.shard());
    }

    /**
     * If the cancel is still open, the stream passed its final report before this copy was sent, and only history has
     * it.
     */
    private void onCancelEnded(CancelEndedDecoder ended) {
        Cancel cancel = requests.findAcceptedCancel(ended.requestId());
        if (cancel != null && cancel.coversInstrument(ended.instrumentId())) {
            readFinalReport(cancel);
        }
    }

    private void readFinalReport(Cancel cancel) {
        Query<?> query = new RequestStatusQuery(
                cancel.instrument(), cancel.requestId(), /* minTimestamp= */ 0, reports::onStatusReport);
        var unused = query.getResult().whenComplete((statusReports, failure) -> {
            if (failure != null && !closed) {
                requests.retryAcceptedCancel(cancel);
                if (failure instanceof MulberryException refusal && refusal.getReason() == Reason.HISTORY_EXPIRED) {
                    requests.onRejected(
                            cancel.requestId(),
                            Reason.HISTORY_EXPIRED,
                            EarlierCopy.NOT_CHECKED,
                            "its final report is archived",
                            nanoClock.getAsLong());
                }
            }
        });
        sendQuery(query);
    }

    private void closeSession(@Nullable MulberryException cause) {
        if (!closed) {
            closed = true;
            if (cause == null) {
                links.logOut(/* hasUnansweredRequests= */ false);
            } else {
                links.close();
            }
            cancelRelay.close();
            offRouteCancels.close();
            requests.getRecovery().abandonAllRequests(CLOSED_DETAIL);
            MulberryException failure =
                    cause != null ? cause : new MulberryException(Reason.UNAVAILABLE, CLOSED_DETAIL);
            queries.failAllQueries(failure);
            streamStart.onSessionClosed(failure);
            listener.onClosed(cause);
        }
    }

    private final class LinkHandler implements SiteLinks.Handler {
        private final RequestRejectedDecoder requestRejected = new RequestRejectedDecoder();

        @Override
        public void onActivated(LogonDetails newLogon, GatewayLink link) {
            logon = newLogon;
            updatePrefetchedObjects(newLogon, link);
            setOtherSites(link.getOtherSites());
            window.startLink(link);
            FrameWriter writer = link.getWriter();
            boolean subscribes = !AccountRoles.readsAllAccounts(newLogon.role()) || options.isDropCopy();
            long venueShardMask = -1L >>> (Long.SIZE - newLogon.shardCount());
            pollsReads = true;
            streamStart.beginSubscription(
                    subscribes ? getShardMask() & venueShardMask : 0, cursors, nanoClock.getAsLong());
            if (route != null) {
                writer.endFrame(writer.beginFrame(new SelectShardsEncoder()).shardMask(route.shardMask()));
            }
            if (subscribes) {
                SubscribeReportsEncoder subscription = writer.beginFrame(new SubscribeReportsEncoder())
                        .cancelOnDisconnectMillis(
                                (int) options.getCancelOnDisconnect().toMillis())
                        .dropCopy(Protocol.encodeBoolean(AccountRoles.readsAllAccounts(newLogon.role())));
                cursors.encodeSubscription(subscription, newLogon.shardCount());
                writer.endFrame(subscription);
            }
            requests.onConnected(writer, newLogon.getSite(), subscribes, link.getLogonNanos());
            queries.resendQueries(writer, link.getNodeSchemaVersion());
            listener.onConnected(newLogon);
            reports.reportDueBusts();
        }

        private void updatePrefetchedObjects(LogonDetails newLogon, GatewayLink link) {
            List<Object> objects =
                    new ArrayList<>(List.of(SessionCore.this, this, links, link, newLogon, listener, reports));
            objects.addAll(cursors.listPrefetchedObjects());
            objects.addAll(link.listPrefetchedObjects());
            objects.addAll(requests.listPrefetchedObjects());
            System.arraycopy(objects.toArray(), 0, prefetchedObjects, 0, objects.size());
        }

        @Override
        public void onDeactivated(MulberryException cause) {
            requests.getRecovery().onDisconnected();
            listener.onDisconnected(cause);
        }

        @Override
        public void onPermanentFailure(MulberryException cause) {
            closeSession(cause);
        }

        @Override
        public boolean mayAwaitCancel() {
            return hasSentCancel && !requests.isEmpty();
        }

        @Override
        public void onFrame(Frame frame) {
            switch (frame.getTemplateId()) {
                case ExecutionReportDecoder.TEMPLATE_ID -> reports.onReport(frame, Objects.requireNonNull(logon));
                case FillBustedDecoder.TEMPLATE_ID -> reports.onFillBusted(frame);
                case ConfirmationDecoder.TEMPLATE_ID -> reports.onConfirmation(frame);
                case StreamPositionsDecoder.TEMPLATE_ID -> {
                    reports.onStreamPositions(frame);
                    requests.getSender().sendHeldRequests(links.getWriter());
                }
                case UnreachableSitesDecoder.TEMPLATE_ID -> siteReachability.onUnreachableSites(frame, listener);
                case LogClosedDecoder.TEMPLATE_ID -> reports.onLogClosed(frame);
                case RequestRejectedDecoder.TEMPLATE_ID -> {
                    frame.decode(requestRejected);
                    requests.onRejected(
                            requestRejected.requestId(),
                            requestRejected.reason(),
                            requestRejected.earlierCopy(),
                            requestRejected.detail(),
                            nanoClock.getAsLong());
                }
                case MassCancelAcceptedDecoder.TEMPLATE_ID -> {
                    MassCancelAcceptedDecoder accepted = frame.decode(new MassCancelAcceptedDecoder());
                    requests.onMassCancelAccepted(
                            accepted.requestId(), accepted.repeated() == BooleanType.TRUE, links.getWriter());
                }
                case CancelEndedDecoder.TEMPLATE_ID -> onCancelEnded(frame.decode(new CancelEndedDecoder()));
                case QueryRejectedDecoder.TEMPLATE_ID -> {
                    QueryRejectedDecoder rejected = frame.decode(new QueryRejectedDecoder());
                    queries.onRejected(
                            rejected.queryId(),
                            new MulberryException(rejected.reason(), rejected.detail()),
                            nanoClock.getAsLong());
                }
                case AccessLogPageDecoder.TEMPLATE_ID,
                        BustStatusDecoder.TEMPLATE_ID,
                        BookDecoder.TEMPLATE_ID,
                        DigestDecoder.TEMPLATE_ID,
                        LogPageDecoder.TEMPLATE_ID,
                        HistoryPageDecoder.TEMPLATE_ID,
                        InstrumentListDecoder.TEMPLATE_ID,
                        OpenRequestPageDecoder.TEMPLATE_ID,
                        TradePageDecoder.TEMPLATE_ID,
                        OperatorResponseDecoder.TEMPLATE_ID,
                        PendingSitesDecoder.TEMPLATE_ID,
                        QuotaDecoder.TEMPLATE_ID,
                        RequestIdStatusDecoder.TEMPLATE_ID,
                        RequestStatusDecoder.TEMPLATE_ID,
                        ShardLeadersDecoder.TEMPLATE_ID ->
                    queries.onAnswer(frame, Objects.requireNonNull(links.getWriter()), nanoClock.getAsLong());
                default -> {
                    // A heartbeat echo, whose arrival the link has recorded, or a message of a newer schema.
                }
            }
        }
    }
}
