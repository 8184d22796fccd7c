package dev.mulberry.client.session;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Reason;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the cancels of instruments outside a session's {@link LeaderRoute}. The session gets no reports of those
 * shards, so the cancels use a second session of all shards, which is open until they are final. The session of the
 * other route delivers the same reports as new ones, so here they are repeated answers.
 */
final class OffRouteCancels implements SessionListener {
    private final Map<Long, Cancel> openCancelsById = new HashMap<>();
    private final BiFunction<Connector, SessionListener, SessionCore> sessionFactory;
    private SessionListener listener;

    private Connector connector;
    private List<List<InetSocketAddress>> otherSites = List.of();
    private @Nullable SessionCore session;

    /** The time until which the second session may outlast the first. */
    private long detachedDeadlineNanos = Long.MAX_VALUE;

    OffRouteCancels(
            Connector connector,
            BiFunction<Connector, SessionListener, SessionCore> sessionFactory,
            SessionListener listener) {
        this.connector = connector;
        this.sessionFactory = sessionFactory;
        this.listener = listener;
    }

    /** The second session needs {@code addresses} to relay a cancel if its own logon fails. */
    void setOtherSites(List<List<InetSocketAddress>> addresses) {
        otherSites = addresses;
    }

    void sendCancel(Cancel cancel) {
        if (session == null || session.isClosed()) {
            openCancelsById.clear();
            session = sessionFactory.apply(connector, this);
            session.setOtherSites(otherSites);
        }
        openCancelsById.putIfAbsent(cancel.requestId(), cancel);
        session.sendRequest(cancel);
    }

    void moveToSite(Connector newConnector) {
        connector = newConnector;
        if (session != null) {
            session.moveToSite(newConnector, MovePolicy.ACCEPT_OLDER_STATE);
        }
    }

    /** Returns whether {@link #poll} has nothing to do until a cancel is sent. */
    boolean isIdle() {
        return session == null;
    }

    /** Returns the next deadline. */
    long poll(long nowNanos) {
        boolean hasEnded = session != null
                && isDetached()
                && (session.hasLoggedOn() || session.isClosed() || nowNanos >= detachedDeadlineNanos);
        if (hasEnded || openCancelsById.isEmpty()) {
            closeSession();
        }
        return session == null || session.isClosed() ? Long.MAX_VALUE : Math.min(session.poll(), detachedDeadlineNanos);
    }

    /** Reports the cancels as unknown, and lets a second session that has yet to log on send them. */
    void detachSession(long deadlineNanos) {
        if (session != null && !session.hasLoggedOn() && !session.isClosed()) {
            SessionListener formerListener = listener;
            listener = SessionListener.NONE;
            detachedDeadlineNanos = deadlineNanos;
            List.copyOf(openCancelsById.values())
                    .forEach(cancel ->
                            formerListener.onRejected(cancel, Reason.OUTCOME_UNKNOWN, "the session is closed"));
        }
    }

    void close() {
        if (!isDetached()) {
            closeSession();
        }
    }

    private boolean isDetached() {
        return detachedDeadlineNanos != Long.MAX_VALUE;
    }

    private void closeSession() {
        if (session != null) {
            session.logOut();
            session = null;
        }
    }

    @Override
    public void onEncodedReport(ExecutionReportDecoder report) {
        Cancel cancel = openCancelsById.get(report.requestId());
        if (cancel != null && ReportMatcher.answersRequest(report, cancel, report.origin())) {
            if (report.flags().terminal()) {
                openCancelsById.remove(cancel.requestId());
            }
            listener.onEncodedRepeatedAnswer(report);
        }
    }

    @Override
    public void onEncodedRepeatedAnswer(ExecutionReportDecoder report) {
        onEncodedReport(report);
    }

    @Override
    public void onRejected(Request request, Reason reason, String detail) {
        openCancelsById.remove(request.requestId(), request);
        listener.onRejected(request, reason, detail);
    }

    @Override
    public void onCancelRelayed(Request cancel, int site) {
        listener.onCancelRelayed(cancel, site);
    }

    @Override
    public void onCancelRepeatAbandoned(Request cancel) {
        listener.onCancelRepeatAbandoned(cancel);
    }
}
