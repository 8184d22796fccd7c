package dev.mulberry.cli.json;

import dev.mulberry.client.Session;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.Outcome;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Report;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.model.Resolution;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a resend from running at a second site. No site can tell that another has, or will get, an earlier copy. So a
 * copy is sent only if the request is known to belong to this site, and any other request is resolved. Thread-safe.
 */
final class Resends {
    private static final int MAX_SENT_ID_COUNT = 65_536;

    private final SequencedSet<Long> sentIds = new LinkedHashSet<>();
    private final Session session;

    Resends(Session session) {
        this.session = session;
    }

    synchronized void recordSentRequest(Request request) {
        if (!request.isCancel() && sentIds.add(request.requestId()) && sentIds.size() > MAX_SENT_ID_COUNT) {
            sentIds.removeFirst();
        }
    }

    /** @param firstSite the site to which the application sent the first copy, or empty if it does not say */
    synchronized CompletableFuture<Boolean> maySendCopy(Request request, String firstSite) {
        boolean belongsToThisSite = request.isCancel()
                || session.getLogon().siteCount() == 1
                || firstSite.equals(Protocol.formatSite(session.getLogon().getSite()))
                || (firstSite.isEmpty() && sentIds.contains(request.requestId()));
        return belongsToThisSite
                ? CompletableFuture.completedFuture(true)
                : session.isRequestIdUsed(Objects.requireNonNull(request.instrument()), request.requestId());
    }

    /** Ends {@code request} at all sites, and returns what it did. */
    CompletableFuture<Outcome> resolveRequest(Request request) {
        Cancel cancel =
                new Cancel(session.nextRequestId(), Objects.requireNonNull(request.instrument()), request.requestId());
        return session.cancelAndResolve(cancel).thenApply(resolution -> createOutcome(request, resolution));
    }

    private static Outcome createOutcome(Request request, Resolution resolution) {
        if (!resolution.hasRun()) {
            String detail = "the request has run at no site, and now cannot; send it under a new id";
            return new Outcome(request, ReportType.REJECTED, Reason.TARGET_CLOSED, detail, List.of());
        }
        Report last = resolution.reports().stream()
                .filter(report -> report.type() != ReportType.REJECTED)
                .toList()
                .getLast();
        boolean wasCancelled = request instanceof Post || (!last.terminal() && last.type() != ReportType.AMEND_PENDING);
        return wasCancelled
                ? new Outcome(request, ReportType.CANCELLED, Reason.NONE, "", resolution.reports())
                : new Outcome(request, last.type(), last.reason(), "", resolution.reports());
    }
}
