package dev.mulberry.client.session;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.ReportType;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends a copy of each cancel that the session's site leaves unanswered to another site, so that the sites which still trade stop
 * filling its target. The copies use a second session, which is open only while one awaits its acceptance, and which changes
 * site after a delay without any. The original stays pending, and its reports arrive on the first session.
 */
final class CancelRelay {
    private record Timer(Request cancel, long deadlineNanos) {}

    private final long delayNanos;
    private final PendingRequests requests;
    private final BiFunction<List<InetSocketAddress>, SessionListener, SessionCore> sessionFactory;
    private final SessionListener listener;
    private final Queue<Timer> timers = new ArrayDeque<>(0);
    private final Map<Long, Request> overdueCancelsById = new LinkedHashMap<>();
    private final List<Request> unsentCancels = new ArrayList<>();
    private List<List<InetSocketAddress>> otherSites = List.of();
    private int siteIndex;
    private @Nullable SessionCore session;
    private long siteDeadlineNanos;
    private boolean acceptedSincePoll;

    CancelRelay(
            Duration delay,
            PendingRequests requests,
            BiFunction<List<InetSocketAddress>, SessionListener, SessionCore> sessionFactory,
            SessionListener listener) {
        this.delayNanos = delay.toNanos();
        this.requests = requests;
        this.sessionFactory = sessionFactory;
        this.listener = listener;
    }

    void setOtherSites(List<List<InetSocketAddress>> addresses) {
        otherSites = addresses;
    }

    void addCancel(Request cancel, long nowNanos) {
        if (delayNanos > 0) {
            timers.add(new Timer(cancel, nowNanos + delayNanos));
        }
    }

    /** Relays the cancels that are due, and returns the next deadline. */
    long poll(long nowNanos) {
        while (!timers.isEmpty()
                && (nowNanos >= timers.element().deadlineNanos || !requests.isUnanswered(timers.element().cancel))) {
            Request cancel = timers.remove().cancel;
            if (requests.isUnanswered(cancel) && !otherSites.isEmpty()) {
                addOverdueCancel(cancel);
            }
        }
        long deadlineNanos = timers.isEmpty() ? Long.MAX_VALUE : timers.element().deadlineNanos;
        return session == null && overdueCancelsById.isEmpty()
                ? deadlineNanos
                : Math.min(deadlineNanos, pollSession(nowNanos));
    }

    /** Returns whether {@link #poll} has nothing to do until a cancel is added. */
    boolean isIdle() {
        return timers.isEmpty() && session == null && overdueCancelsById.isEmpty();
    }

    void close() {
        timers.clear();
        overdueCancelsById.clear();
        closeSession();
    }

    private void addOverdueCancel(Request cancel) {
        if (cancel instanceof MassCancel) {
            // It ends all that the earlier ones of its scope would.
            overdueCancelsById
                    .values()
                    .removeIf(earlier ->
                            earlier instanceof MassCancel && Objects.equals(earlier.instrument(), cancel.instrument()));
        }
        overdueCancelsById.put(cancel.requestId(), cancel);
        unsentCancels.add(cancel);
    }

    private long pollSession(long nowNanos) {
        if (acceptedSincePoll) {
            acceptedSincePoll = false;
            siteDeadlineNanos = nowNanos + delayNanos;
        } else if (session != null && nowNanos >= siteDeadlineNanos) {
            siteIndex++;
            closeSession();
            overdueCancelsById.values().removeIf(cancel -> !requests.isUnanswered(cancel));
        }
        if (overdueCancelsById.isEmpty() || otherSites.isEmpty()) {
            overdueCancelsById.clear();
            closeSession();
            return Long.MAX_VALUE;
        }
        if (session == null) {
            session = sessionFactory.apply(otherSites.get(siteIndex % otherSites.size()), new AcceptanceListener());
            siteDeadlineNanos = nowNanos + delayNanos;
            unsentCancels.clear();
            unsentCancels.addAll(overdueCancelsById.values());
        }
        sendCancels(session);
        return Math.min(siteDeadlineNanos, session.poll());
    }

    private void sendCancels(SessionCore openSession) {
        unsentCancels.removeIf(cancel -> !overdueCancelsById.containsKey(cancel.requestId()));
        if (!unsentCancels.isEmpty()) {
            openSession.relayCancels(requests, unsentCancels);
            unsentCancels.clear();
        }
    }

    private void closeSession() {
        if (session != null) {
            session.close();
            session = null;
        }
    }

    private final class AcceptanceListener implements SessionListener {
        private int site;

        @Override
        public void onConnected(LogonDetails logon) {
            site = logon.getSite();
        }

        @Override
        public void onReport(Report report) {
            boolean accepted = report.type() == ReportType.CANCEL_PENDING || report.type() == ReportType.CANCELLED;
            if (accepted
                    && overdueCancelsById.get(report.requestId()) instanceof Cancel cancel
                    && cancel.coversInstrument(report.instrumentId())) {
                reportAcceptance(cancel);
            }
        }

        @Override
        public void onRepeatedAnswer(Report report) {
            onReport(report);
        }

        @Override
        public void onMassCancelAccepted(Request massCancel) {
            reportAcceptance(massCancel);
        }

        private void reportAcceptance(Request cancel) {
            acceptedSincePoll = true;
            if (overdueCancelsById.remove(cancel.requestId(), cancel) && requests.isUnanswered(cancel)) {
                if (cancel instanceof MassCancel massCancel) {
                    requests.onMassCancelRelayed(massCancel);
                }
                listener.onCancelRelayed(cancel, site);
            }
        }
    }
}
