package dev.mulberry.client.session;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends a copy of each cancel that the session's site leaves unanswered to another site, so that the sites which still
 * trade stop filling its target. The copies use a second session, which is open only while one awaits its acceptance.
 * After a delay without any, the third site gets a session too. The original stays pending, and its reports arrive on
 * the first session.
 *
 * <p>Each site has a window of unanswered copies, because in an overload every cancel is overdue.
 *
 * <p>A session to a site that is only slow stays open. A replacement costs that site a handshake, a subscription and
 * every copy again, which sustains an overload. See journal/bugs/cancels/overload-sustains-itself.md.
 */
final class CancelRelay {
    /** The unanswered copies that a session may have before its site has accepted any. */
    static final int MIN_WINDOW_SIZE = 32;

    /** The window while the session's own site works through overdue cancels. A copy of each would double the load. */
    static final int BACKLOG_WINDOW_SIZE = 2;

    /** A faster acceptance enlarges the window by one copy, and a slower one reduces it. */
    private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Timer(Request cancel, long deadlineNanos) {}

    private final long delayNanos;
    private final PendingRequests requests;
    private final BiFunction<List<InetSocketAddress>, SessionListener, SessionCore> sessionFactory;
    private final SessionListener listener;
    private final LongSupplier nanoClock;
    private final Queue<Timer> timers = new ArrayDeque<>(0);
    private final Map<Long, Request> overdueCancelsById = new LinkedHashMap<>();

    /** The overdue cancels from the oldest that the session's own site has yet to answer, relayed or not. */
    private final Queue<Request> backlog = new ArrayDeque<>(0);

    /** Until then, the session's own site counts as working through {@link #backlog}. */
    private long progressEndNanos = Long.MIN_VALUE;

    private List<List<InetSocketAddress>> otherSites = List.of();
    private final List<RelaySession> sessions = new ArrayList<>(0);
    private int nextSiteIndex;
    private long siteDeadlineNanos;

    /** The session of the latest acceptance since the previous poll. */
    private @Nullable RelaySession acceptingSession;

    CancelRelay(
            Duration delay,
            PendingRequests requests,
            BiFunction<List<InetSocketAddress>, SessionListener, SessionCore> sessionFactory,
            SessionListener listener,
            LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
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
        while (!backlog.isEmpty() && !requests.isUnanswered(backlog.element())) {
            Request cancel = backlog.remove();
            overdueCancelsById.remove(cancel.requestId(), cancel);
            progressEndNanos = nowNanos + delayNanos;
        }
        long deadlineNanos = timers.isEmpty() ? Long.MAX_VALUE : timers.element().deadlineNanos;
        return sessions.isEmpty() && overdueCancelsById.isEmpty()
                ? deadlineNanos
                : Math.min(deadlineNanos, pollSessions(nowNanos));
    }

    /** Returns whether {@link #poll} has nothing to do until a cancel is added. */
    boolean isIdle() {
        return timers.isEmpty() && sessions.isEmpty() && backlog.isEmpty();
    }

    void close() {
        timers.clear();
        backlog.clear();
        overdueCancelsById.clear();
        closeSessions(session -> true);
    }

    private void addOverdueCancel(Request cancel) {
        if (cancel instanceof MassCancel) {
            // It ends all that the earlier ones of its scope would.
            overdueCancelsById
                    .values()
                    .removeIf(earlier ->
                            earlier instanceof MassCancel && Objects.equals(earlier.instrument(), cancel.instrument()));
        }
        backlog.add(cancel);
        overdueCancelsById.put(cancel.requestId(), cancel);
        sessions.forEach(session -> session.addCancel(cancel));
    }

    private long pollSessions(long nowNanos) {
        boolean isNextSiteDue = false;
        RelaySession accepting = acceptingSession;
        if (accepting != null) {
            acceptingSession = null;
            nextSiteIndex = accepting.siteIndex;
            siteDeadlineNanos = nowNanos + delayNanos;
            closeSessions(session -> !session.equals(accepting));
        } else if (!sessions.isEmpty() && nowNanos >= siteDeadlineNanos) {
            isNextSiteDue = true;
            nextSiteIndex = sessions.get(sessions.size() - 1).siteIndex + 1;
            overdueCancelsById.values().removeIf(cancel -> !requests.isUnanswered(cancel));
            closeSessions(RelaySession::isStale);
        }
        if (overdueCancelsById.isEmpty() || otherSites.isEmpty()) {
            overdueCancelsById.clear();
            closeSessions(session -> true);
            return Long.MAX_VALUE;
        }
        if (isNextSiteDue || sessions.isEmpty()) {
            siteDeadlineNanos = nowNanos + delayNanos;
            openNextSession();
        }
        long deadlineNanos =
                nowNanos < progressEndNanos ? Math.min(siteDeadlineNanos, progressEndNanos) : siteDeadlineNanos;
        // A listener may close this relay during a poll.
        for (RelaySession session : List.copyOf(sessions)) {
            session.sendCancels(nowNanos);
            deadlineNanos = Math.min(deadlineNanos, session.core.poll());
        }
        return deadlineNanos;
    }

    /**
     * Sends every overdue cancel to the first site from {@link #nextSiteIndex} that has no session, if there is one.
     */
    private void openNextSession() {
        for (int offset = 0; offset < otherSites.size(); offset++) {
            int siteIndex = (nextSiteIndex + offset) % otherSites.size();
            if (sessions.stream().noneMatch(session -> session.siteIndex == siteIndex)) {
                RelaySession session = new RelaySession(siteIndex);
                sessions.add(session);
                overdueCancelsById.values().forEach(session::addCancel);
                return;
            }
        }
    }

    private void closeSessions(Predicate<RelaySession> filter) {
        List<RelaySession> selected = sessions.stream().filter(filter).toList();
        sessions.removeAll(selected);
        selected.forEach(session -> session.core.close());
    }

    private final class RelaySession implements SessionListener {
        private final int siteIndex;
        private final SessionCore core;
        private final List<Request> sentMassCancels = new ArrayList<>(0);
        private final Queue<Request> unsentCancels = new ArrayDeque<>(0);
        private final Queue<Request> unsentMassCancels = new ArrayDeque<>(0);

        /** When each unanswered copy was sent. Mass cancels do not count against the window. */
        private final Map<Long, Long> sentNanosById = new HashMap<>();

        private int windowSize = MIN_WINDOW_SIZE;
        private int site;
        private boolean hasRejection;

        RelaySession(int siteIndex) {
            this.siteIndex = siteIndex;
            core = sessionFactory.apply(otherSites.get(siteIndex), this);
        }

        void addCancel(Request cancel) {
            (cancel instanceof MassCancel ? unsentMassCancels : unsentCancels).add(cancel);
        }

        /** Sends the copies that are still needed, as far as the window allows. */
        void sendCancels(long nowNanos) {
            List<Request> cancels = new ArrayList<>();
            boolean isBacklogMoving = nowNanos < progressEndNanos;
            windowSize = isBacklogMoving ? MIN_WINDOW_SIZE : windowSize;
            int maxCopyCount = isBacklogMoving ? BACKLOG_WINDOW_SIZE : windowSize;
            while (!unsentCancels.isEmpty() && sentNanosById.size() < maxCopyCount) {
                Request cancel = unsentCancels.remove();
                if (retainIfUnanswered(cancel)) {
                    sentNanosById.put(cancel.requestId(), nowNanos);
                    cancels.add(cancel);
                }
            }
            while (!unsentMassCancels.isEmpty()) {
                Request massCancel = unsentMassCancels.remove();
                if (retainIfUnanswered(massCancel)) {
                    sentMassCancels.add(massCancel);
                    cancels.add(massCancel);
                }
            }
            if (!cancels.isEmpty()) {
                core.relayCancels(requests, cancels);
            }
        }

        /** Returns whether {@code cancel} still needs a relay, and otherwise removes it from the overdue cancels. */
        private boolean retainIfUnanswered(Request cancel) {
            if (!requests.isUnanswered(cancel)) {
                overdueCancelsById.remove(cancel.requestId(), cancel);
            }
            return cancel.equals(overdueCancelsById.get(cancel.requestId()));
        }

        private void recordAnswer(long requestId) {
            Long sentNanos = sentNanosById.remove(requestId);
            if (sentNanos != null) {
                boolean isFast = nanoClock.getAsLong() - sentNanos < TARGET_DELAY_NANOS;
                windowSize = Math.max(MIN_WINDOW_SIZE, windowSize + (isFast ? 1 : -1));
            }
        }

        /**
         * Returns whether this session has dropped a copy, or may yet deliver a mass cancel that needs no relay any
         * more.
         */
        boolean isStale() {
            return core.isClosed()
                    || hasRejection
                    || sentMassCancels.stream().anyMatch(sent -> !overdueCancelsById.containsKey(sent.requestId()));
        }

        @Override
        public void onRejected(Request request, Reason reason, String detail) {
            hasRejection = true;
            sentNanosById.remove(request.requestId());
        }

        @Override
        public void onConnected(LogonDetails logon) {
            site = logon.getSite();
        }

        @Override
        public void onReport(Report report) {
            recordAnswer(report.requestId());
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
            acceptingSession = this;
            if (overdueCancelsById.remove(cancel.requestId(), cancel) && requests.isUnanswered(cancel)) {
                if (cancel instanceof MassCancel massCancel) {
                    requests.onMassCancelRelayed(massCancel);
                }
                listener.onCancelRelayed(cancel, site);
            }
        }
    }
}
