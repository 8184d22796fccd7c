package dev.mulberry.client;

import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.FillBust;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Outcome;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.ReportMatcher;
import dev.mulberry.client.session.SessionListener;
import dev.mulberry.client.session.SmallLongMap;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Completes the futures of {@link Session#submit} from the session's events, and passes each event on to the
 * application's listener. The listener comes first if a token covers the event, because a future's callback may take
 * one. Confined to the event loop, except for {@link #getLogon} and {@link #getRequestIds}.
 */
final class RequestTracker implements SessionListener {
    static final int UNKNOWN_SITE = -1;

    private static final int MAX_REFUSAL_COUNT = 65_536;

    private record UnconfirmedFill(long position, RequestHandle handle) {}

    private final SessionListener delegate;
    private final SmallLongMap<RequestHandle> handlesById = new SmallLongMap<>();
    private final SmallLongMap<Queue<UnconfirmedFill>> fillsByLog = new SmallLongMap<>();

    /** The site of each of the latest requests that ended without a report, oldest first. */
    private final Map<Long, Integer> refusalSitesById = new LinkedHashMap<>();

    private int currentSite = UNKNOWN_SITE;
    private CompletableFuture<LogonDetails> nextLogon = new CompletableFuture<>();
    private LongPredicate foreignReportFilter = requestId -> false;
    private volatile @Nullable LogonDetails logon;
    private volatile @Nullable RequestIds requestIds;

    RequestTracker(SessionListener delegate) {
        this.delegate = new GuardedListener(delegate);
    }

    LogonDetails getLogon() {
        return Objects.requireNonNull(logon);
    }

    RequestIds getRequestIds() {
        return Objects.requireNonNull(requestIds);
    }

    /** Sets the test for the request ids whose current reports answer another process. */
    void setForeignReportFilter(LongPredicate filter) {
        foreignReportFilter = filter;
    }

    /** Returns a future for the next logon, which fails if the session closes first. */
    CompletableFuture<LogonDetails> awaitLogon() {
        return nextLogon;
    }

    /** Returns false, and resolves {@code handle}, if an open request has its id. */
    boolean trackRequest(RequestHandle handle) {
        Request request = handle.getRequest();
        RequestHandle existing = handlesById.get(request.requestId());
        if (existing == null) {
            handlesById.put(request.requestId(), handle);
        } else if (existing.getRequest().isSameRequest(request)) {
            existing.addCopy(handle);
        } else {
            handle.completeOutcome(
                    ReportType.REJECTED, Reason.REQUEST_ID_REUSED, "requestId is in use by " + existing.getRequest());
        }
        return existing == null;
    }

    /** Returns {@link #UNKNOWN_SITE} between a move and its logon. */
    int getCurrentSite() {
        return currentSite;
    }

    int findRefusalSite(Request request) {
        return refusalSitesById.getOrDefault(request.requestId(), UNKNOWN_SITE);
    }

    void onSiteChanged() {
        currentSite = UNKNOWN_SITE;
        abandonRequests(
                request -> !request.isCancel(),
                new MulberryException(Reason.OUTCOME_UNKNOWN, "the session moved to another site"));
    }

    /** Ends a request that is not tracked. */
    void rejectRequest(RequestHandle handle, Reason reason, String detail) {
        handle.completeRefusal(reason, detail);
        delegate.onRejected(handle.getRequest(), reason, detail);
    }

    /** Fails the open requests that {@code filter} selects, because their final reports may never arrive. */
    private void abandonRequests(Predicate<Request> filter, MulberryException cause) {
        for (RequestHandle handle : handlesById.listValues()) {
            if (filter.test(handle.getRequest())) {
                handlesById.remove(handle.getRequest().requestId());
                handle.failOutcome(cause);
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The target receives the failure.
    static <T> void forwardResult(CompletableFuture<T> source, CompletableFuture<T> target) {
        source.handle(
                (value, failure) -> failure == null ? target.complete(value) : target.completeExceptionally(failure));
    }

    @Override
    public void onEncodedReport(ExecutionReportDecoder report) {
        if (report.accountId() == getLogon().accountId()) {
            getRequestIds().recordReportedId(report.requestId());
        }
        delegate.onEncodedReport(report);
        updateHandles(report);
    }

    @Override
    public void onEncodedRepeatedAnswer(ExecutionReportDecoder report) {
        updateHandles(report);
        delegate.onEncodedRepeatedAnswer(report);
    }

    @Override
    public void onConfirmed(int shard, int origin, long position) {
        delegate.onConfirmed(shard, origin, position);
        Queue<UnconfirmedFill> fills = fillsByLog.get(getLogKey(shard, origin));
        while (fills != null && !fills.isEmpty() && fills.element().position() <= position) {
            fills.remove().handle().onFillConfirmed();
        }
    }

    @Override
    public void onRejected(Request request, Reason reason, String detail) {
        RequestHandle handle = removeHandle(request);
        // An overload can refuse any number of the requests of Session.send, which allocates nothing.
        if ((handle != null || reason == Reason.OUTCOME_UNKNOWN)
                && refusalSitesById.putIfAbsent(request.requestId(), currentSite) == null
                && refusalSitesById.size() > MAX_REFUSAL_COUNT) {
            refusalSitesById.remove(refusalSitesById.keySet().iterator().next());
        }
        if (handle != null) {
            handle.completeRefusal(reason, detail);
        }
        delegate.onRejected(request, reason, detail);
    }

    @Override
    public void onMassCancelAccepted(Request request, boolean repeated) {
        RequestHandle handle = removeHandle(request);
        if (handle != null) {
            handle.completeOutcome(ReportType.CANCEL_PENDING, Reason.NONE, repeated ? Outcome.REPEATED_DETAIL : "");
        }
        delegate.onMassCancelAccepted(request, repeated);
    }

    @Override
    public void onCancelRelayed(Request cancel, int site) {
        RequestHandle handle = handlesById.get(cancel.requestId());
        if (handle != null) {
            String detail =
                    "site " + Protocol.formatSite(site) + " has accepted it, and the session's site has not answered";
            handle.completeFirstAnswer(new Outcome(cancel, ReportType.CANCEL_PENDING, Reason.NONE, detail, List.of()));
        }
        delegate.onCancelRelayed(cancel, site);
    }

    @Override
    public void onCancelRepeatAbandoned(Request cancel) {
        delegate.onCancelRepeatAbandoned(cancel);
    }

    @Override
    public void onFillBusted(FillBust bust) {
        delegate.onFillBusted(bust);
    }

    @Override
    public void onHistoryLost(EventId lastSurvivor) {
        delegate.onHistoryLost(lastSurvivor);
        // The surviving fills were confirmed just before, so the lost ones are at the head.
        Queue<UnconfirmedFill> fills = fillsByLog.get(getLogKey(lastSurvivor.shard(), lastSurvivor.origin()));
        int incarnation = LogPosition.getIncarnation(lastSurvivor.position());
        while (fills != null
                && !fills.isEmpty()
                && LogPosition.getIncarnation(fills.element().position()) == incarnation) {
            fills.remove()
                    .handle()
                    .failOutcome(new MulberryException(
                            Reason.HISTORY_LOST,
                            "a fill follows " + lastSurvivor + ", the last event of a retired site"));
        }
    }

    @Override
    public void onSiteReachabilityChanged(int site, boolean reachable) {
        delegate.onSiteReachabilityChanged(site, reachable);
    }

    @Override
    public void onConnected(LogonDetails newLogon) {
        requestIds = RequestIds.getForAccount(newLogon);
        logon = newLogon;
        currentSite = newLogon.getSite();
        CompletableFuture<LogonDetails> completed = nextLogon;
        nextLogon = new CompletableFuture<>();
        delegate.onConnected(newLogon);
        completed.complete(newLogon);
    }

    @Override
    public void onDisconnected(MulberryException cause) {
        delegate.onDisconnected(cause);
    }

    @Override
    public void onClosed(@Nullable MulberryException cause) {
        MulberryException unknown = new MulberryException(Reason.OUTCOME_UNKNOWN, "the session is closed", cause);
        abandonRequests(request -> true, unknown);
        fillsByLog
                .listValues()
                .forEach(fills -> fills.forEach(fill -> fill.handle().failOutcome(unknown)));
        fillsByLog.clear();
        nextLogon.completeExceptionally(
                cause != null ? cause : new MulberryException(Reason.UNAVAILABLE, "the session is closed"));
        delegate.onClosed(cause);
    }

    private void updateHandles(ExecutionReportDecoder report) {
        if (report.reportType() == ReportType.CANCELLED) {
            // One report ends both a waiting order and its cancel.
            updateHandle(report.targetRequestId(), report);
        }
        updateHandle(report.requestId(), report);
    }

    private void updateHandle(long requestId, ExecutionReportDecoder encodedReport) {
        RequestHandle handle = handlesById.get(requestId);
        if (handle == null
                || foreignReportFilter.test(requestId)
                || !ReportMatcher.answersRequest(
                        encodedReport, handle.getRequest(), getLogon().getSite())) {
            return;
        }
        Report report = Report.copyOf(encodedReport);
        if (handle.hasReport(report)) {
            return;
        }
        if (report.isFill()) {
            trackFill(report.eventId(), handle);
        }
        if (handle.onReport(report)) {
            handlesById.remove(requestId);
        }
    }

    private void trackFill(EventId fillId, RequestHandle handle) {
        if (getLogon().siteCount() == 1) {
            handle.failConfirmation(
                    new MulberryException(Reason.UNAVAILABLE, "a cluster of one site confirms no fills"));
            return;
        }
        long logKey = getLogKey(fillId.shard(), fillId.origin());
        Queue<UnconfirmedFill> fills = fillsByLog.get(logKey);
        if (fills == null) {
            fills = new PriorityQueue<>(Comparator.comparingLong(UnconfirmedFill::position));
            fillsByLog.put(logKey, fills);
        }
        fills.add(new UnconfirmedFill(fillId.position(), handle));
    }

    private @Nullable RequestHandle removeHandle(Request request) {
        RequestHandle handle = handlesById.get(request.requestId());
        return handle != null && handle.getRequest().isSameRequest(request)
                ? handlesById.remove(request.requestId())
                : null;
    }

    private static long getLogKey(int shard, int origin) {
        return (long) shard * Protocol.MAX_SITE_COUNT + origin;
    }
}
