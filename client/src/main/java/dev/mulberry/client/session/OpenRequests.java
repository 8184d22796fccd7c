package dev.mulberry.client.session;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogPosition;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests that have a report but no final one. If their site is lost before it ships their first event, an order
 * or amend gets no final report, and a cancel has to be repeated.
 */
final class OpenRequests {
    /** An order or amend, with the origin and position of its first report. */
    private record Waiting(Request request, int firstOrigin, long firstPosition) {
        boolean startsAfter(EventId lastSurvivor) {
            Instrument instrument = request.instrument();
            return instrument != null
                    && instrument.shard() == lastSurvivor.shard()
                    && firstOrigin == lastSurvivor.origin()
                    && firstPosition > lastSurvivor.position()
                    && LogPosition.getIncarnation(firstPosition) == LogPosition.getIncarnation(lastSurvivor.position());
        }
    }

    private final SmallLongMap<Waiting> waitingById = new SmallLongMap<>();
    private final SmallLongMap<Cancel> cancelsById = new SmallLongMap<>();

    /** The submission time of the newest cancel whose first copy the site has accepted. */
    private long newestCancelNanos = Long.MIN_VALUE;

    List<Object> listPrefetchedObjects() {
        return List.of(this, cancelsById);
    }

    /** Keeps a request that {@code report} answers, unless it has ended. */
    void addRequest(PendingRequest pending, ExecutionReportDecoder report) {
        if (report.flags().terminal() || (pending.repeatedAnswer != null && pending.repeatedAnswer.hasEnded())) {
            return;
        }
        Request request = pending.request;
        if (request instanceof Cancel cancel) {
            cancelsById.put(cancel.requestId(), cancel);
            if (!pending.mayHaveRun) {
                newestCancelNanos = Math.max(newestCancelNanos, pending.submissionNanos);
            }
        } else if ((request instanceof Order || request instanceof Amend)
                && waitingById.get(request.requestId()) == null) {
            waitingById.put(request.requestId(), new Waiting(request, report.origin(), report.position()));
        }
    }

    /** Removes the request with {@code requestId} if {@code report} is its final one. */
    void removeIfEnded(long requestId, ExecutionReportDecoder report, int site) {
        if (!report.flags().terminal()) {
            return;
        }
        Waiting waiting = waitingById.get(requestId);
        if (waiting != null && ReportMatcher.answersRequest(report, waiting.request, waiting.firstOrigin)) {
            waitingById.remove(requestId);
        }
        Cancel cancel = findCancel(requestId);
        if (cancel != null && ReportMatcher.answersRequest(report, cancel, site)) {
            cancelsById.remove(requestId);
        }
    }

    @Nullable
    Cancel findCancel(long requestId) {
        return cancelsById.get(requestId);
    }

    @Nullable
    Amend findAmend(long requestId) {
        Waiting waiting = waitingById.get(requestId);
        return waiting != null && waiting.request instanceof Amend amend ? amend : null;
    }

    boolean hasCancelSubmittedAfter(long timeNanos) {
        return newestCancelNanos > timeNanos;
    }

    List<Cancel> takeCancels() {
        List<Cancel> cancels = cancelsById.listValues();
        cancelsById.clear();
        return cancels;
    }

    /** Removes and returns, in id order, the orders and amends whose first event follows {@code lastSurvivor}. */
    List<Request> takeLostRequests(EventId lastSurvivor) {
        List<Request> lostRequests = waitingById.listValues().stream()
                .filter(waiting -> waiting.startsAfter(lastSurvivor))
                .map(Waiting::request)
                .sorted(Comparator.comparingLong(Request::requestId))
                .toList();
        lostRequests.forEach(request -> waitingById.remove(request.requestId()));
        return lostRequests;
    }
}
