package dev.mulberry.fix;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.ResumeToken;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SessionOptions;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quickfix.Message;

/**
 * The venue side of one FIX connection. The venue session lives only as long as the connection, so the gateway stores no
 * secret; while a client is away its reports wait in the venue's history. Listener calls arrive on the client library's
 * thread, and only queue steps.
 */
final class VenueBridge implements SessionListener {
    static final String UNAVAILABLE_TEXT = Reason.UNAVAILABLE + ": the venue does not answer; log on again to continue";

    /** What exists only once the client is authenticated. */
    private record Translators(SessionStore store, RequestTranslator requests, ReportTranslator reports) {}

    private final GatewayContext context;
    private final SessionStore.ResumePoint resumePoint;
    private final StepQueue steps;

    private final Consumer<String> logoutAction;
    private final CompletableFuture<Session> venueSession;
    private @Nullable Translators translators;

    VenueBridge(
            GatewayContext context,
            SessionOptions options,
            SessionStore.ResumePoint resumePoint,
            StepQueue steps,
            Consumer<String> logoutAction) {

        this.context = context;
        this.resumePoint = resumePoint;
        this.steps = steps;
        this.logoutAction = logoutAction;
        this.venueSession = context.client()
                .connect(context.settings().siteAddresses(), options.withResumeToken(resumePoint.token()), this);
    }

    /** Returns the logon at the venue, which is what authenticates the FIX client. */
    CompletableFuture<Session> getVenueSession() {
        return venueSession;
    }

    /** Starts translating, once both logons have succeeded. */
    void start(SessionStore store, Consumer<OutboundMessage> output) {
        OrderStore orders = store.getOrders();
        VenueRequests venue = new VenueRequests(venueSession.join(), orders, context.commit());
        translators = new Translators(
                store, new RequestTranslator(orders, venue, output), new ReportTranslator(orders, venue, output));
        store.recordLogon(resumePoint);
        orders.deleteExpiredRows();
        for (FixRequest amend : venue.resumeOpenRequests()) {
            CompletableFuture<Boolean> executed = venue.queryWasExecuted(amend);
            steps.addStep(() -> executed, () -> {
                if (!executed.join()) {
                    getReports().onRejected(amend.id(), Reason.OUTCOME_UNKNOWN, "the replace is too old to resend");
                }
            });
        }
    }

    void onMessage(Message message) {
        Objects.requireNonNull(translators)
                .requests()
                .onMessage(new InboundMessage(message, context.client().getInstrumentDirectory()));
    }

    /** Shortens the next replay. The token is taken on the listener's thread, so it queues behind the reports it covers. */
    void saveResumeToken() {
        Session session = venueSession.join();
        session.getExecutor().execute(() -> {
            ResumeToken token = session.getResumeToken().join();
            steps.addStep(() -> getStore().saveResumeToken(token));
        });
    }

    void close() {
        var _ = venueSession.thenAccept(Session::close);
    }

    @Override
    public void onReport(Report report) {
        if (report.isFill()) {
            steps.addStep(
                    () -> venueSession.thenCompose(session -> session.findInstrument(report.instrumentId())),
                    () -> translateFill(report));
        } else {
            steps.addStep(() -> {
                if (getStore().recordReport(report)) {
                    getReports().onReport(report);
                }
            });
        }
    }

    @Override
    public void onConfirmed(int shard, int origin, long position) {
        steps.addStep(() -> getReports().onConfirmed(new EventId(shard, origin, position)));
    }

    @Override
    public void onRejected(Request request, Reason reason, String detail) {
        steps.addStep(() -> getReports().onRejected(request.requestId(), reason, detail));
    }

    @Override
    public void onMassCancelAccepted(Request request) {
        steps.addStep(() -> getReports().onMassCancelAccepted(request.requestId()));
    }

    @Override
    public void onHistoryLost(EventId lastSurvivor) {
        steps.addStep(() -> getReports().onHistoryLost(lastSurvivor));
    }

    @Override
    public void onClosed(@Nullable MulberryException cause) {
        steps.addStep(() ->
                logoutAction.accept(cause == null ? Reason.SHUTTING_DOWN.name() : String.valueOf(cause.getMessage())));
    }

    private void translateFill(Report fill) {
        Instrument instrument = context.client().getInstrumentDirectory().findById(fill.instrumentId());
        if (instrument == null) {
            logoutAction.accept(UNAVAILABLE_TEXT);
        } else if (getStore().recordReport(fill)
                && (!getStore().precedesFirstLogon(fill)
                        || getStore().getOrders().findRequest(fill.requestId()).isPresent())) {
            getReports().onFill(fill, instrument);
        }
    }

    private ReportTranslator getReports() {
        return Objects.requireNonNull(translators).reports();
    }

    private SessionStore getStore() {
        return Objects.requireNonNull(translators).store();
    }
}
