package dev.mulberry.client.session;

import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.PendingRequest.CopyState;
import dev.mulberry.client.session.PendingRequest.IdSource;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.function.Predicate;

/**
 * Resends or ends the pending requests after a rejection, a lost connection, a move to another site or the loss of one.
 *
 * <p>An unlogged rejection covers only the copy that it answers. Once a copy has been lost with its connection, a
 * rejection of the next copy does not show that the request changed nothing, and is never reported as if it did.
 */
final class RequestRecovery {
    private final PendingRequestTable table;
    private final OpenRequests openRequests;
    private final UncertainRequests uncertainRequests;
    private final RefusalReporter refusals;
    private final SenderTags tags;
    private final MassCancelSender massCancels;
    private final RequestSender sender;
    private final SessionListener listener;

    RequestRecovery(
            PendingRequestTable table,
            OpenRequests openRequests,
            UncertainRequests uncertainRequests,
            RefusalReporter refusals,
            SenderTags tags,
            MassCancelSender massCancels,
            RequestSender sender,
            SessionListener listener) {
        this.table = table;
        this.openRequests = openRequests;
        this.uncertainRequests = uncertainRequests;
        this.refusals = refusals;
        this.tags = tags;
        this.massCancels = massCancels;
        this.sender = sender;
        this.listener = listener;
    }

    void onRejected(long requestId, Reason reason, EarlierCopy earlierCopy, String detail, long nowNanos) {
        PendingRequest pending = table.findRequest(requestId);
        if (pending == null) {
            return;
        }
        pending.copyState = CopyState.UNSENT;
        if (pending.massCancelCopies != null) {
            pending.massCancelCopies.onRefused();
        }
        boolean isIdReused = reason == Reason.REQUEST_ID_REUSED;
        if (RefusalReporter.appliesToEveryCopy(reason, earlierCopy)
                || (isIdReused && pending.isAwaitingFirstReport())) {
            pending.mayHaveRun = false;
        }
        pending.mayHaveRun |= reason == Reason.OUTCOME_UNKNOWN || reason == Reason.HISTORY_EXPIRED;
        if (shouldRetry(pending, reason, nowNanos)) {
            if (reason == Reason.OVERLOADED && !pending.request.isCancel()) {
                sender.scheduleOverloadRetry(pending);
            } else {
                sender.scheduleRetry(pending);
            }
        } else if (isIdReused && pending.isRepeatOfAcceptedCancel()) {
            table.removeRequest(requestId);
        } else {
            abandonRequest(pending, reason, earlierCopy, detail);
        }
    }

    /** Ends the open orders and amends that no surviving site knows of. The survivors report the end of the others. */
    void onLogClosed(EventId lastSurvivor) {
        for (Request request : openRequests.takeLostRequests(lastSurvivor)) {
            PendingRequest resend = table.findRequest(request.requestId());
            if (resend == null) {
                listener.onRejected(
                        request, Reason.HISTORY_LOST, "the request was lost with its site, and its reports are void");
            } else {
                // The site's replacement may run this copy.
                resend.mayHaveRun = true;
                abandonRequest(
                        resend,
                        Reason.HISTORY_LOST,
                        EarlierCopy.NOT_CHECKED,
                        "the reports of an earlier copy are void");
            }
        }
    }

    void onDisconnected() {
        for (PendingRequest pending : table.selectRequests(PendingRequest::isInFlight)) {
            pending.copyState = CopyState.UNSENT;
            pending.mayHaveRun = true;
            uncertainRequests.addRequest(pending.request);
        }
        massCancels.createRepeats().forEach(table::putRequestIfAbsent);
        refusals.onDisconnected();
    }

    void onSiteChanged() {
        onDisconnected();
        repeatAcceptedCancels();
        table.listRequests().forEach(pending -> pending.acceptanceReported = false);
        abandonRequests(pending -> !pending.request.isCancel(), "the session moved to another site");
        // Last, so that the abandoned requests count as those of the former site.
        massCancels.onSiteChanged();
    }

    /** Sends every pending request on the new connection. */
    void onConnected(FrameWriter writer, int site, boolean subscribedToReports, long logonNanos) {
        massCancels.onConnected(site);
        // A return to the home node replaces a connection that has not failed.
        onDisconnected();
        refusals.onConnected(logonNanos);
        // A standby that logged on while the site still accepted cancels is no replacement of a lost site. A partition
        // leaves thousands of open cancels.
        if (!openRequests.hasCancelSubmittedAfter(logonNanos)) {
            repeatAcceptedCancels();
        }
        sender.onConnected(writer, site, subscribedToReports, table.listRequests());
    }

    /** Ends every request. A cancel whose acceptance was reported is not rejected, because that acceptance was true. */
    void abandonAllRequests(String detail) {
        refusals.onDisconnected();
        for (PendingRequest repeat : table.selectRequests(pending -> pending.acceptanceReported)) {
            table.removeRequest(repeat.getId());
            listener.onCancelRepeatAbandoned(repeat.request);
        }
        abandonRequests(pending -> true, detail);
    }

    private boolean shouldRetry(PendingRequest pending, Reason reason, long nowNanos) {
        if (!pending.request.isCancel()) {
            return Protocol.isTransient(reason) && pending.mayHaveRun;
        }
        return switch (reason) {
            case OUTCOME_UNKNOWN -> true;
            // A new instrument reaches each node separately, and a cancel carries no cursor that would wait for it.
            case UNKNOWN_INSTRUMENT -> nowNanos < pending.deadlineNanos;
            case REQUEST_ID_REUSED ->
                pending.mayHaveRun && pending.massCancelCopies != null && pending.massCancelCopies.wasSentAsFirstCopy();
            default -> Protocol.isTransient(reason);
        };
    }

    /** A new connection may reach the replacement of a lost site, which lacks the cancels that the site accepted. */
    private void repeatAcceptedCancels() {
        for (Cancel cancel : openRequests.takeCancels()) {
            table.putRequestIfAbsent(PendingRequest.ofAcceptedCancel(cancel, IdSource.CHOSEN));
        }
    }

    private void abandonRequests(Predicate<PendingRequest> filter, String detail) {
        table.selectRequests(filter)
                .forEach(pending -> abandonRequest(pending, Reason.UNAVAILABLE, EarlierCopy.NOT_CHECKED, detail));
    }

    void abandonRequest(PendingRequest pending, Reason reason, EarlierCopy earlierCopy, String detail) {
        if (pending.copyState == CopyState.REMOVED) {
            return;
        }
        if (pending.isInFlight()) {
            pending.mayHaveRun = true;
            uncertainRequests.addRequest(pending.request);
        }
        if (pending.mayBeResend() || pending.idSource == IdSource.CHOSEN || reason == Reason.REQUEST_ID_REUSED) {
            tags.onAbandoned(pending);
        }
        table.removeRequest(pending.getId());
        refusals.reportEnd(pending, reason, earlierCopy, detail);
    }
}
