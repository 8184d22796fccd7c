package dev.mulberry.fix.order;

import dev.mulberry.client.InstrumentDirectory;
import dev.mulberry.client.MulberryClient;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.fix.loop.PagedTask;
import dev.mulberry.fix.loop.StepQueue;
import dev.mulberry.fix.recovery.ReportCursor;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The venue side of one FIX connection. The venue session lives only as long as the connection, so the gateway stores
 * no secret; while a client is away its reports wait in the venue's history. Listener calls arrive on the client
 * library's thread, and only queue steps.
 */
public final class VenueBridge implements SessionListener {
    public static final String UNAVAILABLE_TEXT =
            Reason.UNAVAILABLE + ": the venue does not answer; log on again to continue";

    private static final int STREAM_START_TIMEOUT_SECONDS = 8;

    /** What exists only once the client is authenticated. */
    private record Translators(ReportCursor cursor, OrderEntry orders, Consumer<Report> reportObserver) {}

    private final InstrumentDirectory directory;
    private final ReportCursor.ResumePoint resumePoint;
    private final StepQueue steps;
    private final boolean cancelsOnDisconnect;
    private final Consumer<String> logoutAction;
    private final CompletableFuture<Session> connectedSession;
    private final CompletableFuture<ResumeToken> startToken;
    private final CompletableFuture<Session> venueSession;

    /** The events of the reports whose steps have not completed, in the order of {@link #steps}. */
    private final Queue<EventId> queuedEventIds = new ConcurrentLinkedQueue<>();

    /** The same for the calls of {@link #onHistoryLost}. */
    private final Queue<EventId> queuedHistoryLosses = new ConcurrentLinkedQueue<>();

    private @Nullable Translators translators;

    public VenueBridge(
            MulberryClient client,
            List<InetSocketAddress> siteAddresses,
            SessionOptions options,
            boolean cancelsOnDisconnect,
            ReportCursor.ResumePoint resumePoint,
            StepQueue steps,
            Consumer<String> logoutAction) {

        this.directory = client.getInstrumentDirectory();
        this.resumePoint = resumePoint;
        this.steps = steps;
        this.cancelsOnDisconnect = cancelsOnDisconnect;
        this.logoutAction = logoutAction;
        this.connectedSession = client.connect(siteAddresses, options.withResumeToken(resumePoint.token()), this);
        this.startToken = connectedSession.thenCompose(session -> session.getStreamStart()
                .thenApplyAsync(_ -> takeTokenBeforeQueuedReports(session), session.getExecutor())
                .orTimeout(STREAM_START_TIMEOUT_SECONDS, TimeUnit.SECONDS));
        this.venueSession = startToken.thenCompose(_ -> connectedSession);
    }

    /**
     * Returns the logon at the venue, which is what authenticates the FIX client. A new session's includes the start of
     * every report stream, because the session would never receive a fill from before that.
     */
    public CompletableFuture<Session> getVenueSession() {
        return venueSession;
    }

    /** Call once both logons have succeeded. The returned task must end before any message or report is translated. */
    public PagedTask start(ReportCursor cursor, OrderEntry orders, Consumer<Report> reportObserver) {
        translators = new Translators(cursor, orders, reportObserver);
        cursor.recordLogon(resumePoint, startToken.join());
        return orders.resumeRequests();
    }

    /**
     * Shortens the next replay. The token is taken on the listener's thread, so it queues behind the reports it covers.
     */
    public CompletableFuture<Boolean> saveResumeToken() {
        Session session = venueSession.join();
        CompletableFuture<Boolean> saved = new CompletableFuture<>();
        session.getExecutor().execute(() -> {
            ResumeToken token = session.getResumeToken().join();
            steps.addStep(() -> {
                getCursor().saveResumeToken(token);
                saved.complete(true);
            });
        });
        return saved;
    }

    /**
     * Saves a token on {@code stepExecutor} after the queue of reports has been closed. If that has dropped a history
     * loss, the stored token stays, because the venue would not announce the loss again to a later one.
     */
    public void saveFinalResumeToken(Executor stepExecutor) {
        Session session = venueSession.join();
        var _ = venueSession.thenRunAsync(
                () -> {
                    if (queuedHistoryLosses.isEmpty()) {
                        ResumeToken token = takeTokenBeforeQueuedReports(session);
                        stepExecutor.execute(() -> getCursor().saveResumeToken(token));
                    }
                },
                session.getExecutor());
    }

    /** Runs {@code action} on any thread if the venue accepts the logon, even if its report streams never start. */
    public void runIfAuthenticated(Runnable action) {
        var _ = connectedSession.thenRun(action);
    }

    public void close() {
        var _ = connectedSession.thenAccept(Session::close);
    }

    @Override
    public void onReport(Report report) {
        queuedEventIds.add(report.eventId());
        if (report.isFill()) {
            steps.addStep(
                    () -> venueSession.thenCompose(session -> session.findInstrument(report.instrumentId())), () -> {
                        translateFill(report);
                        removeCompletedEvent(queuedEventIds);
                    });
        } else {
            steps.addStep(() -> {
                getOrders().recordAcknowledgement(report.requestId());
                if (recordReport(report)) {
                    getReports().onReport(report);
                }
                removeCompletedEvent(queuedEventIds);
            });
        }
    }

    @Override
    public void onFillBusted(FillBust bust) {
        queuedEventIds.add(bust.eventId());
        steps.addStep(() -> venueSession.thenCompose(session -> session.findInstrument(bust.instrumentId())), () -> {
            Instrument instrument = directory.findById(bust.instrumentId());
            if (instrument == null) {
                logoutAction.accept(UNAVAILABLE_TEXT);
            } else if (getCursor().recordBust(bust)) {
                getReports().onFillBusted(bust, instrument);
            }
            removeCompletedEvent(queuedEventIds);
        });
    }

    @Override
    public void onRepeatedAnswer(Report report) {
        steps.addStep(() -> getOrders().recordAcknowledgement(report.requestId()));
    }

    @Override
    public void onConfirmed(int shard, int origin, long position) {
        steps.addTask(0, PagedTask.createLazily(() -> getReports().onConfirmed(new EventId(shard, origin, position))));
    }

    @Override
    public void onRejected(Request request, Reason reason, String detail) {
        steps.addStep(() -> {
            getOrders().recordAcknowledgement(request.requestId());
            getReports().onRejected(request.requestId(), reason, detail);
            if (request.isCancel() && reason == Reason.OVERLOADED) {
                // The client library is full. The next logon repeats the gateway's own cancels.
                logoutAction.accept(reason + ": " + detail + "; log on again to continue");
            }
        });
    }

    @Override
    public void onMassCancelAccepted(Request request) {
        steps.addTask(0, PagedTask.createLazily(() -> {
            getOrders().recordAcknowledgement(request.requestId());
            return getReports().onMassCancelAccepted(request.requestId());
        }));
    }

    @Override
    public void onHistoryLost(EventId lastSurvivor) {
        queuedHistoryLosses.add(lastSurvivor);
        steps.addTask(0, PagedTask.createLazily(() -> {
            getCursor().recordHistoryLoss(lastSurvivor);
            return getReports()
                    .onHistoryLost(lastSurvivor)
                    .andThen(PagedTask.of(() -> removeCompletedEvent(queuedHistoryLosses)));
        }));
    }

    @Override
    public void onSiteReachabilityChanged(int site, boolean reachable) {
        steps.addTask(0, PagedTask.createLazily(() -> getOrders().onSiteReachabilityChanged(site, reachable)));
    }

    /**
     * Cancel-on-disconnect may run before the session has reconnected, and a replacement placed after it would escape
     * it.
     */
    @Override
    public void onDisconnected(MulberryException cause) {
        if (cancelsOnDisconnect) {
            steps.addStep(() -> getOrders().abortReplacements());
        }
    }

    @Override
    public void onClosed(@Nullable MulberryException cause) {
        steps.addStep(() ->
                logoutAction.accept(cause == null ? Reason.SHUTTING_DOWN.name() : String.valueOf(cause.getMessage())));
    }

    /**
     * Returns a token that repeats the queued reports. They still count as seen, so the venue must announce their loss.
     * Call on the client library's thread.
     */
    private ResumeToken takeTokenBeforeQueuedReports(Session session) {
        return session.getResumeToken()
                .join()
                .withUndeliveredEvents(queuedEventIds)
                .withUnconfirmedEvents(queuedEventIds);
    }

    /** A step that has ended the connection counts as dropped. */
    private void removeCompletedEvent(Queue<EventId> eventIds) {
        if (!steps.isClosed()) {
            eventIds.remove();
        }
    }

    private void translateFill(Report fill) {
        getOrders().recordAcknowledgement(fill.requestId());
        Instrument instrument = directory.findById(fill.instrumentId());
        if (instrument == null) {
            logoutAction.accept(UNAVAILABLE_TEXT);
        } else if (recordReport(fill)
                && (!getCursor().precedesFirstLogon(fill) || getReports().isOwnRequest(fill.requestId()))) {
            getReports().onFill(fill, instrument);
        }
    }

    /** Returns false if {@code report} has been recorded before. */
    private boolean recordReport(Report report) {
        Objects.requireNonNull(translators).reportObserver().accept(report);
        return getCursor().recordReport(report);
    }

    private ReportTranslator getReports() {
        return getOrders().getReports();
    }

    private OrderEntry getOrders() {
        return Objects.requireNonNull(translators).orders();
    }

    private ReportCursor getCursor() {
        return Objects.requireNonNull(translators).cursor();
    }
}
