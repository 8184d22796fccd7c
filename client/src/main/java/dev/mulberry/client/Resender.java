package dev.mulberry.client;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.MulberryException;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.model.Resolution;
import dev.mulberry.client.session.RequestIdQuery;
import dev.mulberry.client.session.SessionCore;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Reason;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a resend from running at a second site. No site can tell that another has, or will get, an earlier copy. So a
 * copy is sent only if the request belongs to the session's site or that has logged its id, and any other request is
 * resolved. Confined to the event loop. See journal/decisions/resend-site.md.
 */
record Resender(Session session, SessionDriver driver, RequestTracker tracker) {
    /** @param firstSite {@link RequestTracker#UNKNOWN_SITE} unless the application has stated it */
    void startResend(RequestHandle handle, int firstSite) {
        Request request = handle.getRequest();
        if (belongsToSite(request, firstSite)) {
            sendCopy(handle);
            return;
        }
        Instrument instrument = Objects.requireNonNull(request.instrument());
        RequestIdQuery query = new RequestIdQuery(instrument.id(), request.requestId());
        var unused = query.getResult().whenComplete((status, failure) -> {
            if (failure != null) {
                reportUnknownOutcome(handle, failure);
            } else if (status.mayHaveRun() || belongsToSite(request, firstSite)) {
                // The second test is for a session that has completed a move since the first.
                sendCopy(handle);
            } else {
                resolveRequest(handle, instrument);
            }
        });
        driver.getCore().addUncertainRequest(request);
        driver.getCore().sendQuery(query);
    }

    private boolean belongsToSite(Request request, int firstSite) {
        int site = firstSite != RequestTracker.UNKNOWN_SITE ? firstSite : tracker.findRefusalSite(request);
        return request.isCancel()
                || tracker.getLogon().siteCount() == 1
                || driver.getCore().isPending(request)
                || (site != RequestTracker.UNKNOWN_SITE && site == tracker.getCurrentSite());
    }

    private void sendCopy(RequestHandle handle) {
        SessionCore core = driver.getCore();
        if (tracker.trackRequest(handle)) {
            core.resendRequest(handle.getRequest());
        } else {
            core.markAsResend(handle.getRequest());
        }
    }

    private void resolveRequest(RequestHandle handle, Instrument instrument) {
        CompletableFuture<Resolution> resolution = session.cancelAndResolve(new Cancel(
                session.nextRequestId(), instrument, handle.getRequest().requestId()));
        Future<?> timer = driver.getExecutor()
                .schedule(
                        () -> resolution.completeExceptionally(new MulberryException(
                                Reason.UNAVAILABLE, "it may belong to another site, and its cancel is not final yet")),
                        driver.getCore().getRequestTimeout().toNanos(),
                        TimeUnit.NANOSECONDS);
        var unused = resolution.whenComplete((result, failure) -> {
            timer.cancel(/* mayInterruptIfRunning= */ false);
            if (failure != null) {
                reportUnknownOutcome(handle, failure);
            } else if (result.hasRun()) {
                handle.completeFromHistory(result.reports());
            } else {
                tracker.rejectRequest(
                        handle, Reason.TARGET_CLOSED, "it has run at no site, and now cannot; send it under a new id");
            }
        });
    }

    private void reportUnknownOutcome(RequestHandle handle, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        tracker.rejectRequest(
                handle,
                Reason.OUTCOME_UNKNOWN,
                "the request may have been executed ("
                        + Objects.requireNonNullElse(cause, failure).getMessage() + ")");
    }
}
