package dev.mulberry.fix;

import dev.mulberry.client.InstrumentDirectory;
import dev.mulberry.client.Session;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.fix.loop.MemoryBudget;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.marketdata.BookFeeds;
import dev.mulberry.fix.marketdata.SecurityLists;
import dev.mulberry.fix.message.InboundMessage;
import dev.mulberry.fix.message.RequestRefusal;
import dev.mulberry.fix.order.AccountMassStatus;
import dev.mulberry.fix.order.DealerRequests;
import dev.mulberry.fix.order.OrderEntry;
import dev.mulberry.fix.order.TradeCaptureRequests;
import dev.mulberry.fix.order.VenueBridge;
import dev.mulberry.fix.order.VenueSession;
import dev.mulberry.fix.recovery.DisconnectTimer;
import dev.mulberry.fix.session.DailyReset;
import dev.mulberry.fix.session.LogonRequest;
import dev.mulberry.fix.session.SessionId;
import dev.mulberry.fix.session.SessionLayer;
import dev.mulberry.protocol.Reason;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.field.MsgType;
import quickfix.field.SenderCompID;

/**
 * One client's socket: its authentication, and the joint lifetime of its {@link SessionLayer} and {@link VenueBridge}.
 * Netty calls it on a socket thread, where it only parses messages and queues work for the gateway's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class FixConnection extends SimpleChannelInboundHandler<String> implements SessionLayer.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(FixConnection.class);
    private static final int LOGON_TIMEOUT_SECONDS = 15;
    private static final int TOKEN_INTERVAL_SECONDS = 10;
    private static final Duration VENUE_CONNECT_TIMEOUT = Duration.ofSeconds(10);
    private static final int REPORT_WINDOW_BYTES = 1 << 20;

    /** Bounds how long a slow or hung disk postpones cancel-on-disconnect. */
    private static final int MAX_VENUE_CLOSE_DELAY_MILLIS = 500;

    private final GatewayContext context;
    private final Channel channel;
    private final MemoryBudget.Share memory;
    private final ConnectionOutput output;
    private final ConnectionQueues queues;
    private final CompletableFuture<Boolean> requestsResumed = new CompletableFuture<>();
    private final CompletableFuture<Session> venueSession = new CompletableFuture<>();
    private final ConnectionShutdown shutdown;
    private final InstrumentLookups lookups;
    private final Future<?> timer;
    private @Nullable LogonRequest logon;
    private @Nullable VenueBridge bridge;
    private @Nullable SessionLayer session;
    private @Nullable ApplicationRouter router;
    private @Nullable DisconnectTimer disconnectTimer;
    private long venueLogonNanos;
    private boolean stopsVenueTimer;
    private int ageSeconds;
    private boolean logoutRequested;

    /** Owned by the socket thread. */
    private boolean firstMessageReceived;

    FixConnection(GatewayContext context, Channel channel) {
        this.context = context;
        this.channel = channel;
        this.lookups = new InstrumentLookups(context, venueSession, this::isOrderAccepted);
        this.memory = context.memory().openShare(this::evictConnection);
        this.output = new ConnectionOutput(channel, context.store(), context.commit(), memory);
        this.queues = new ConnectionQueues(
                context,
                memory,
                output,
                paused -> channel.config().setAutoRead(!paused),
                // A future that is incomplete here holds only a pause: no step runs, and so none resumes, before the
                // logon.
                paused -> venueSession.thenAccept(venue -> venue.setReportsPaused(paused)));
        this.shutdown = new ConnectionShutdown(
                context,
                queues.getInputSteps(),
                () -> router == null || router.orders().areRequestsAcknowledged());
        queueUnacknowledgedCopies();
        this.timer = context.eventLoop()
                .scheduleWithFixedDelay(() -> context.commit().runStep(this::runTimers), 1, 1, TimeUnit.SECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext handlerContext, String text) {
        if (shutdown.hasInputEnded()) {
            return;
        }
        InboundMessage message = InboundMessage.parseMessage(text, Instant.now());
        StepQueue steps = queues.getInputSteps();
        if (!firstMessageReceived) {
            firstMessageReceived = true;
            // The second wait covers a close that began during the logon at the venue.
            steps.addStep(() -> awaitClosingPredecessor(message), () -> authenticateClient(message));
            steps.addStep(() -> Objects.requireNonNull(bridge).getVenueSession(), () -> {});
            steps.addTask(() -> awaitClosingPredecessor(message), 0, PagedTask.createLazily(this::completeLogon));
        } else if (message != null) {
            if (!venueSession.isDone() && channel.config().isAutoRead()) {
                // Keeps a client that is not authenticated from taking more memory than its first read.
                channel.config().setAutoRead(false);
                venueSession.thenRun(() -> channel.config().setAutoRead(true));
            }
            CompletableFuture<?> lookup = lookups.lookUpInstruments(message);
            steps.addTask(
                    () -> lookup,
                    message.estimateHeapBytes(),
                    PagedTask.createLazily(() -> receiveMessage(message, lookup)));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext handlerContext) {
        closeAfterInput(() -> {
            if (!shutdown.isDisconnected() && !logoutRequested && session != null && logon != null) {
                LOGGER.info("{}: the connection ended without a Logout", logon.getSessionId());
            }
            disconnect();
        });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
        // The message of a TLS failure can hold a dump of plain text, such as a Logon sent without TLS.
        String reason = cause instanceof CorruptedFrameException
                ? String.valueOf(cause.getMessage())
                : Objects.requireNonNullElse(cause.getCause(), cause).getClass().getSimpleName();
        closeAfterInput(() -> logOut(reason));
    }

    @Override
    public void writeMessage(String text) {
        context.statistics().countSentMessage();
        output.addMessage(text);
    }

    @Override
    public void onApplicationMessage(InboundMessage message) {
        Objects.requireNonNull(router).routeMessage(message);
    }

    @Override
    public void onResendRequested() {
        Objects.requireNonNull(router).bookFeeds().repeatSnapshots();
        router.orders().repeatSiteNotices();
    }

    @Override
    public void onSequencesReset() {
        queueUnacknowledgedCopies();
    }

    @Override
    public void onLogoutRequested() {
        logoutRequested = true;
        Future<?> tokenSaved = Objects.requireNonNull(bridge).saveResumeToken();
        OrderEntry orders = Objects.requireNonNull(router).orders();
        shutdown.runWhen(
                () -> (queues.getReportSteps().isClosed() || (tokenSaved.isDone() && orders.areRequestsAcknowledged()))
                        && endReports(),
                Objects.requireNonNull(session)::confirmLogout);
    }

    @Override
    public void onProgress() {
        Objects.requireNonNull(disconnectTimer).recordProgress();
    }

    @Override
    public void disconnect() {
        if (!shutdown.recordDisconnect()) {
            return;
        }
        if (disconnectTimer != null) {
            disconnectTimer.recordDisconnect(System.nanoTime());
        } else if (bridge != null && stopsVenueTimer) {
            SessionId id = Objects.requireNonNull(logon).getSessionId();
            bridge.runIfAuthenticated(() -> runUnlessLoggedOnAgain(() -> context.peekSessionState(id)
                    .disconnectTimer()
                    .recordAbortedLogon(venueLogonNanos, System.nanoTime())));
        }
        queues.close();
        memory.close();
        timer.cancel(false);
        if (logon != null) {
            context.connections().remove(logon.getSessionId(), this);
        }
        if (bridge != null) {
            if (requestsResumed.isDone()) {
                bridge.saveFinalResumeToken(this::runUnlessLoggedOnAgain);
            }
            context.commit().deferOutput(bridge::close);
            scheduleVenueClose();
        }
        context.commit().deferOutput(channel::close);
    }

    @Override
    public void disconnectAfterAcknowledgements() {
        scheduleVenueClose();
        shutdown.runAfterAcknowledgements(this::disconnect);
    }

    /** The venue's reports wait behind this task, and so also until the requests have been resumed. */
    private void queueUnacknowledgedCopies() {
        queues.getReportSteps()
                .addTask(
                        () -> requestsResumed,
                        0,
                        PagedTask.createLazily(
                                () -> Objects.requireNonNull(session).copyUnacknowledgedMessages()));
    }

    /**
     * Leaves further reports to the next logon, and returns whether the client has acknowledged those so far. A reset
     * then repeats none.
     */
    private boolean endReports() {
        queues.getReportSteps().close();
        return Objects.requireNonNull(session).pollAcknowledgement();
    }

    private void endSessionInput() {
        if (session != null) {
            session.endInput();
        }
    }

    /** Called on any thread. */
    private void closeAfterInput(Runnable closeAction) {
        if (shutdown.endInput(this::endSessionInput, closeAction)) {
            runAheadOfSteps(this::scheduleVenueClose);
        }
    }

    private void scheduleVenueClose() {
        if (bridge != null && !context.settings().cancelOnDisconnect().isZero()) {
            channel.eventLoop().schedule(bridge::close, MAX_VENUE_CLOSE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Returns a future that completes once no closing connection holds the session that {@code logonMessage} names. */
    private CompletableFuture<?> awaitClosingPredecessor(@Nullable InboundMessage logonMessage) {
        FixConnection predecessor =
                logonMessage == null ? null : context.connections().get(SessionId.of(logonMessage));
        return predecessor == null ? CompletableFuture.allOf() : predecessor.shutdown.awaitPendingClose();
    }

    private boolean isOrderAccepted(String clOrdId) {
        return router != null && router.orders().isOrderAccepted(clOrdId);
    }

    private void runAheadOfSteps(Runnable action) {
        context.eventLoop().execute(() -> context.commit().runStep(action));
    }

    private void runUnlessLoggedOnAgain(Runnable action) {
        runAheadOfSteps(() -> {
            if (!context.connections().containsKey(Objects.requireNonNull(logon).getSessionId())) {
                action.run();
            }
        });
    }

    private void authenticateClient(@Nullable InboundMessage message) {
        if (message == null
                || !message.getType().equals(MsgType.LOGON)
                || message.getHeader().getText(SenderCompID.FIELD).isEmpty()) {
            dropConnection("the first message is not a Logon with a SenderCompID");
            return;
        }
        LogonRequest request = new LogonRequest(
                message,
                context.settings().cancelOnDisconnect(),
                context.settings().dailyReset());
        logon = request;
        try {
            request.requireValid(Instant.now());
        } catch (RequestRefusal refusal) {
            logOut(refusal.getText());
            return;
        }
        SessionState state = context.peekSessionState(request.getSessionId());
        // A Logon that will be refused must neither start nor postpone a cancel-on-disconnect.
        stopsVenueTimer = !request.getSessionId().dropCopy()
                && !request.getCancelOnDisconnect().isZero()
                && request.findSequenceError(state.messages()) == null;
        venueLogonNanos = System.nanoTime();
        VenueBridge created = new VenueBridge(
                context.client(),
                context.settings().siteAddresses(),
                createVenueOptions(request),
                !request.getCancelOnDisconnect().isZero(),
                state.cursor().readResumePoint(),
                queues.getReportSteps(),
                this::logOut);
        bridge = created;
        created.getVenueSession().thenAccept(venueSession::complete);
    }

    private SessionOptions createVenueOptions(LogonRequest request) {
        SessionOptions options = SessionOptions.of(request.getSessionId().account(), request.getPassword())
                .withConnectTimeout(VENUE_CONNECT_TIMEOUT)
                .withReportWindow(REPORT_WINDOW_BYTES);
        if (request.getSessionId().dropCopy()) {
            return options.withDropCopy();
        }
        return stopsVenueTimer ? options.withCancelOnDisconnect(request.getCancelOnDisconnect()) : options;
    }

    private PagedTask completeLogon() {
        LogonRequest request = Objects.requireNonNull(logon);
        VenueBridge venue = Objects.requireNonNull(bridge);
        SessionId id = request.getSessionId();
        if (venue.getVenueSession().isCompletedExceptionally()) {
            // The detail names nodes, which an unauthenticated client should not learn.
            Reason reason = RequestRefusal.fromFailure(venue.getVenueSession().exceptionNow())
                    .getReason();
            return PagedTask.of(() -> logOut(reason.name()));
        }
        if (context.connections().containsKey(id)) {
            return PagedTask.of(() -> dropConnection(id + " is logged on through another connection"));
        }
        SessionState state = context.openSessionState(id);
        String sequenceError = request.findSequenceError(state.messages());
        return sequenceError != null ? PagedTask.of(() -> logOut(sequenceError)) : startSession(request, state, venue);
    }

    private PagedTask startSession(LogonRequest request, SessionState state, VenueBridge venueBridge) {
        SessionId id = request.getSessionId();
        context.connections().put(id, this);
        SessionLayer layer =
                new SessionLayer(id, state.messages(), queues.getResendSteps(), memory, InstantSource.system(), this);
        session = layer;
        disconnectTimer = state.disconnectTimer();
        ageSeconds = 0;
        if (!request.continuesExactly(state.messages())) {
            state.restoreGuard().recordDiscontinuity(System.currentTimeMillis());
        }
        layer.acceptLogon(request);
        Session venue = venueBridge.getVenueSession().join();
        InstrumentDirectory directory = context.client().getInstrumentDirectory();
        OrderEntry orders = new OrderEntry(
                VenueSession.of(venue),
                directory,
                context.instrumentChecks(),
                context.settings().fieldRules(),
                state.orders(),
                state.restoreGuard(),
                queues.getReportSteps(),
                context.commit(),
                memory,
                layer::sendMessage);
        BookFeeds bookFeeds = new BookFeeds(
                venue, directory, queues.getBookSteps(), memory, layer::sendMessage, state.cursor()::recordBook);
        router = new ApplicationRouter(
                id.dropCopy(),
                orders,
                new SecurityLists(venue, context.listQueries(), queues.getQuerySteps(), memory, layer::sendMessage),
                new AccountMassStatus(
                        venue, queues.getQuerySteps(), queues.getReportSteps(), memory, layer::sendMessage),
                new TradeCaptureRequests(venue, state.cursor(), queues.getQuerySteps(), memory, layer::sendMessage),
                new DealerRequests(venue, queues.getQuerySteps(), layer::sendMessage),
                bookFeeds,
                queues.getQuerySteps(),
                layer::sendMessage);
        PagedTask resumption = venueBridge.start(state.cursor(), orders, bookFeeds::onReport);
        // In this step, because the connection may end before the next. The resumption skips later requests.
        if (state.disconnectTimer().recordLogon(venueLogonNanos, System.nanoTime())) {
            runCancelOnDisconnect();
        }
        return resumption.andThen(PagedTask.of(() -> requestsResumed.complete(true)));
    }

    private void runCancelOnDisconnect() {
        LOGGER.info(
                "{}: cancel-on-disconnect runs, because no message has followed its Logons",
                Objects.requireNonNull(logon).getSessionId());
        Objects.requireNonNull(router).orders().cancelAll();
    }

    private PagedTask receiveMessage(InboundMessage message, CompletableFuture<?> lookup) {
        context.statistics().countReceivedMessage();
        if (lookup.isCompletedExceptionally()) {
            if (message.getType().equals(MsgType.ORDER_MASS_CANCEL_REQUEST)) {
                // A refusal would drop it. Its sequence number stays unused, so the client resends it.
                return PagedTask.of(() -> logOut(VenueBridge.UNAVAILABLE_TEXT));
            }
            message.recordAbandonedLookup();
        }
        return Objects.requireNonNull(session).receiveMessage(message);
    }

    private void runTimers() {
        ageSeconds++;
        if (session != null && bridge != null) {
            session.runTimers(/* inputWaiting= */ queues.getInputSteps().getQueuedBytes() > 0);
            checkDailyReset(session);
            if (requestsResumed.isDone() && !shutdown.isDisconnected()) {
                Objects.requireNonNull(router).orders().runTimers();
                if (Objects.requireNonNull(disconnectTimer).pollExpiry(System.nanoTime(), session.isGapOpen())) {
                    runCancelOnDisconnect();
                }
            }
            if (ageSeconds % TOKEN_INTERVAL_SECONDS == 1) {
                bridge.saveResumeToken();
            }
        } else if (ageSeconds >= LOGON_TIMEOUT_SECONDS) {
            logOut("no logon within " + LOGON_TIMEOUT_SECONDS + " s");
        }
    }

    private void checkDailyReset(SessionLayer layer) {
        DailyReset reset = context.settings().dailyReset();
        if (layer.isDailyResetDue(reset)) {
            shutdown.runWhen(
                    this::endReports,
                    () -> logOut("the daily reset at " + reset.time() + " " + reset.timeZone()
                            + " has passed; log on again with MsgSeqNum 1"));
        }
    }

    /** Called on any thread. */
    private void evictConnection(long heldBytes) {
        closeAfterInput(() -> logOut(Reason.OVERLOADED + ": the connection holds " + heldBytes
                + " bytes of unread or unprocessed messages; log on again to continue"));
    }

    private void logOut(String reason) {
        if (shutdown.isDisconnected()) {
            return;
        }
        if (session != null) {
            session.logOut(reason);
            return;
        }
        if (logon != null) {
            if (!context.peekSessionState(logon.getSessionId()).messages().isNewSession()) {
                context.openSessionState(logon.getSessionId())
                        .messages()
                        .getRefusedLogons()
                        .recordRefusal(logon);
            }
            writeMessage(logon.formatRefusal(reason, Instant.now()));
        }
        dropConnection(reason);
    }

    private void dropConnection(String reason) {
        context.statistics().countRefusedConnection();
        LOGGER.info("Refused {}: {}", channel.remoteAddress(), reason);
        disconnect();
    }
}
