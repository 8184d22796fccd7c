package dev.mulberry.client.session;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.PendingRequest.CopyState;
import dev.mulberry.client.session.PendingRequest.IdSource;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes each request from its submission to its first answer. The first report proves that a request is logged, and the
 * report stream delivers the rest, so only {@link OpenRequests} keeps anything after it.
 *
 * <p>An unlogged rejection covers only the copy that it answers. Once a copy has been lost with its connection, a
 * rejection of the next copy does not show that the request changed nothing, and is never reported as if it did.
 */
final class PendingRequests {
    /** A scan visits every request, so it must be rare: an overloaded session has to read its answers. */
    private static final int EXPIRY_SCANS_PER_TIMEOUT = 16;

    private final OpenRequests openRequests = new OpenRequests();
    private final PendingRequestTable table;
    private final UncertainRequests uncertainRequests;
    private final ResendDetector resendDetector;
    private final RefusalReporter refusals;
    private final SenderTags tags;
    private final MassCancelSender massCancels;
    private final RequestSender sender;
    private final SessionListener listener;
    private final long timeoutNanos;
    private long nextScanNanos;
    private int site;
    private boolean answered;

    /**
     * False while no request is uncertain, delayed or under verification, so that a message need not read the collections
     * of those. Each of them sets it when it gains an element.
     */
    private boolean hasRecoveryState;

    /** @param senderId the session's random positive id */
    PendingRequests(
            long senderId,
            Cursors cursors,
            RequestEncoder encoder,
            SessionOptions options,
            SessionListener listener,
            Consumer<Query<?>> querySender,
            ReferenceClock referenceClock,
            LongSupplier nanoClock) {
        this.listener = listener;
        timeoutNanos = options.getRequestTimeout().toNanos();
        table = new PendingRequestTable(options.getMaxPendingRequests());
        resendDetector = new ResendDetector(options);
        tags = new SenderTags(senderId);
        Runnable onStateAdded = () -> hasRecoveryState = true;
        uncertainRequests = new UncertainRequests(options.getMaxPendingRequests(), onStateAdded);
        refusals = new RefusalReporter(
                resendDetector, new RefusalVerifier(querySender, nanoClock, onStateAdded), uncertainRequests, listener);
        massCancels = new MassCancelSender(
                senderId,
                uncertainRequests,
                new UncertainRequests(options.getMaxPendingRequests(), onStateAdded),
                resendDetector);
        sender = new RequestSender(cursors, encoder, massCancels, referenceClock, nanoClock, onStateAdded);
    }

    ResendDetector getResendDetector() {
        return resendDetector;
    }

    RefusalReporter getRefusals() {
        return refusals;
    }

    RequestSender getSender() {
        return sender;
    }

    int getSenderTag() {
        return tags.getSenderTag();
    }

    /** Returns the tag with which this session sent {@code requestId}, if it has had no report with that tag. */
    int findUnansweredTag(long requestId) {
        return isAwaitingFirstReport(requestId) || tags.isUnanswered(requestId)
                ? tags.getSenderTag()
                : Protocol.NO_SENDER_TAG;
    }

    boolean isEmpty() {
        return table.isEmpty();
    }

    /** The first two are those that every poll reads. */
    List<Object> listPrefetchedObjects() {
        return Stream.of(
                        List.<Object>of(this),
                        table.listPrefetchedObjects(),
                        openRequests.listPrefetchedObjects(),
                        resendDetector.listPrefetchedObjects(),
                        tags.listPrefetchedObjects(),
                        List.<Object>of(sender))
                .flatMap(List::stream)
                .toList();
    }

    /** Returns whether this site has yet to give {@code request} any answer. */
    boolean isUnanswered(Request request) {
        PendingRequest pending = table.findRequest(request.requestId());
        return pending != null
                && pending.request.equals(request)
                && !pending.acceptanceReported
                && pending.repeatedAnswer == null;
    }

    /** Returns whether a report with {@code requestId} may still belong to the request of another process. */
    boolean isAwaitingFirstReport(long requestId) {
        PendingRequest pending = table.findRequest(requestId);
        return pending != null && pending.isAwaitingFirstReport();
    }

    /** Returns whether a request has been answered since the previous call. */
    boolean takeAnswered() {
        boolean result = answered;
        answered = false;
        return result;
    }

    /**
     * @param ageNanos if positive, shortens the request timeout, after which the venue no longer starts the request
     * @param isResend whether the application states that it may have sent the request before
     */
    void addRequest(Request request, long ageNanos, boolean isResend, @Nullable FrameWriter writer, long nowNanos) {
        if (isResend) {
            markAsResend(request);
        }
        PendingRequest existing = table.findRequest(request.requestId());
        if (!admitRequest(request, existing, isResend, nowNanos)) {
            return;
        }
        IdSource idSource = resendDetector.claimId(request.requestId(), isResend, nowNanos);
        PendingRequest pending = new PendingRequest(request, idSource, nowNanos, nowNanos + timeoutNanos - ageNanos);
        pending.expiresAtVenue = ageNanos > 0;
        // This copy needs the whole answer, of which the previous one has consumed a part.
        pending.mayHaveRun = existing != null;
        tags.assignTag(pending);
        if (request instanceof MassCancel massCancel) {
            pending.massCancelCopies = new MassCancelSender.Copies(massCancels.chooseSenderId(massCancel));
        }
        // A refusal in an earlier session of this process makes an id new again.
        if (idSource == IdSource.RESENT
                || (idSource == IdSource.GENERATED
                        && resendDetector.mayBeFromEarlierSession(request.requestId(), nowNanos))) {
            massCancels.addResentRequest(pending);
        }
        startRequest(pending, writer);
    }

    /** Records that any process may have sent {@code request}, if this session has yet to report its end. */
    void markAsResend(Request request) {
        PendingRequest pending = table.findRequest(request.requestId());
        if (pending != null && pending.request.equals(request)) {
            pending.mayHaveRun = true;
        }
        refusals.markAsResend(request);
    }

    /** Sends copies of those {@code cancels} that the session of {@code source}, at another site, has yet to end. */
    void addRelayedCancels(
            PendingRequests source, Collection<Request> cancels, @Nullable FrameWriter writer, long nowNanos) {
        boolean hasMassCancel = cancels.stream().anyMatch(MassCancel.class::isInstance);
        List<PendingRequest> sourceRequests = hasMassCancel ? source.table.listRequests() : List.of();
        if (hasMassCancel) {
            massCancels.addRemoteRequests(source.massCancels, sourceRequests);
        }
        for (Request cancel : cancels) {
            PendingRequest original = source.table.findRequest(cancel.requestId());
            if (original == null || !original.request.equals(cancel)) {
                continue;
            }
            original.mayHaveRun = true;
            PendingRequest copy = new PendingRequest(cancel, IdSource.CHOSEN, nowNanos, nowNanos + timeoutNanos);
            copy.mayHaveRun = true;
            if (cancel instanceof MassCancel) {
                source.massCancels.onRelayed(original, sourceRequests);
                copy.massCancelCopies = new MassCancelSender.Copies(MassCancelSender.getCopies(original).senderId);
            }
            startRequest(copy, writer);
        }
    }

    /** Records that another site has accepted the unanswered {@code massCancel}. */
    void onMassCancelRelayed(MassCancel massCancel) {
        PendingRequest pending = table.findRequest(massCancel.requestId());
        if (pending != null) {
            massCancels.addAcceptance(pending);
        }
    }

    /** Repeats a mass cancel that a site has accepted from an earlier session. */
    void repeatMassCancel(MassCancel massCancel, @Nullable FrameWriter writer) {
        PendingRequest repeat = massCancels.addEarlierAcceptance(massCancel);
        if (table.findRequest(massCancel.requestId()) == null) {
            table.putRequest(repeat);
            sender.sendRequest(repeat, writer);
        }
    }

    /** Records a report that the stream delivers for the first time. */
    void onReport(ExecutionReportDecoder report) {
        if (hasRecoveryState) {
            massCancels.onReport(report);
        }
        recordStreamedReport(report.requestId(), report);
        if (report.reportType() == ReportType.CANCELLED) {
            recordStreamedReport(report.targetRequestId(), report);
        }
        tags.onStreamedReport(report);
    }

    /** Records the acceptance of a cancel that has no event yet, and returns whether the listener has yet to hear of it. */
    boolean onEarlyAcceptance(ExecutionReportDecoder report) {
        PendingRequest pending = matchReport(report.requestId(), report);
        recordStreamedReport(report.requestId(), report);
        return pending != null && !pending.acceptanceReported && pending.repeatedAnswer == null;
    }

    /** Returns whether a repeated answer is for a pending request that has not received it yet. */
    boolean onRepeatedAnswer(ExecutionReportDecoder report) {
        boolean endsOrder =
                report.reportType() == ReportType.CANCELLED && recordRepeatedReport(report.targetRequestId(), report);
        return recordRepeatedReport(report.requestId(), report) || endsOrder;
    }

    /** Returns the cancel with {@code requestId} if it is not final. A site may have accepted an unanswered one. */
    @Nullable
    Cancel findAcceptedCancel(long requestId) {
        PendingRequest pending = table.findRequest(requestId);
        Request request = pending != null ? pending.request : openRequests.findCancel(requestId);
        return request instanceof Cancel cancel ? cancel : null;
    }

    /** Returns the amend with {@code requestId} if it has a report, but no final one. */
    @Nullable
    Amend findOpenAmend(long requestId) {
        return openRequests.findAmend(requestId);
    }

    /** Ends the accepted cancel or open amend of which {@code report} is the final one, and returns whether there was one. */
    boolean endAcceptedRequest(ExecutionReportDecoder report) {
        Request cancel = findAcceptedCancel(report.requestId());
        Request request = cancel != null ? cancel : findOpenAmend(report.requestId());
        if (request == null || !report.flags().terminal() || !ReportMatcher.answersRequest(report, request, site)) {
            return false;
        }
        openRequests.removeIfEnded(request.requestId(), report, site);
        removeAnsweredRequest(request.requestId());
        return true;
    }

    /** Sends {@code cancel} again after the retry delay, unless it has ended. */
    void retryAcceptedCancel(Cancel cancel) {
        if (cancel.equals(findAcceptedCancel(cancel.requestId()))) {
            PendingRequest repeat = PendingRequest.ofAcceptedCancel(cancel, IdSource.CHOSEN);
            repeat.acceptanceReported = !isUnanswered(cancel);
            table.putRequest(repeat);
            sender.scheduleRetry(repeat);
        }
    }

    /** @param repeated whether the site knew the id already */
    void onMassCancelAccepted(long requestId, boolean repeated, @Nullable FrameWriter writer) {
        PendingRequest pending = table.findRequest(requestId);
        if (pending == null || !(pending.request instanceof MassCancel)) {
            return;
        }
        massCancels.addAcceptance(pending);
        if (!MassCancelSender.getCopies(pending).onAccepted()) {
            pending.copyState = CopyState.UNSENT;
            pending.mayHaveRun = true;
            sender.sendRequest(pending, writer);
            return;
        }
        removeAnsweredRequest(requestId);
        massCancels.onAccepted(pending);
        if (!pending.acceptanceReported) {
            // The shard refuses a generated id that another sender has made known.
            listener.onMassCancelAccepted(pending.request, repeated && pending.idSource != IdSource.GENERATED);
        }
    }

    void onRejected(long requestId, Reason reason, EarlierCopy earlierCopy, String detail, long nowNanos) {
        answered = true;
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
            sender.scheduleRetry(pending);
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
    void onConnected(FrameWriter writer, int newSite, boolean subscribedToReports, long logonNanos) {
        site = newSite;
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

    /** Expires and retries requests, and returns the next deadline. */
    long poll(@Nullable FrameWriter writer, long nowNanos) {
        long retryNanos = hasRecoveryState ? sender.poll(writer, nowNanos) : Long.MAX_VALUE;
        if (!table.isEmpty() && nowNanos >= nextScanNanos) {
            nextScanNanos = nowNanos + timeoutNanos / EXPIRY_SCANS_PER_TIMEOUT;
            table.selectRequests(pending -> pending.isExpired(nowNanos)).forEach(this::expireRequest);
        }
        long deadlineNanos = Long.MAX_VALUE;
        if (hasRecoveryState) {
            deadlineNanos = refusals.poll(nowNanos);
            hasRecoveryState = deadlineNanos != Long.MAX_VALUE || !sender.isIdle() || massCancels.getTargetCount() > 0;
        }
        return table.isEmpty() ? deadlineNanos : Math.min(deadlineNanos, Math.min(nextScanNanos, retryNanos));
    }

    /** Returns false if {@code request} is refused, or if the answer to {@code existing} will answer it too. */
    private boolean admitRequest(Request request, @Nullable PendingRequest existing, boolean isResend, long nowNanos) {
        Request openRequest = existing != null
                ? existing.request
                : hasRecoveryState ? refusals.findRequest(request.requestId()) : null;
        if (openRequest != null && !openRequest.equals(request)) {
            listener.onRejected(request, Reason.REQUEST_ID_REUSED, "requestId is in use by " + openRequest);
            return false;
        }
        if (existing != null && existing.repeatedAnswer == null) {
            existing.acceptanceReported = false;
            return false;
        }
        if (openRequest == null && !table.hasRoomFor(request)) {
            String detail = "the session has " + table.getUnansweredCount() + " unanswered requests";
            refusals.rejectUnsentRequest(request, isResend, nowNanos, Reason.OVERLOADED, detail);
            return false;
        }
        return existing != null || openRequest == null;
    }

    private void startRequest(PendingRequest pending, @Nullable FrameWriter writer) {
        if (table.isEmpty()) {
            nextScanNanos = pending.submissionNanos + timeoutNanos;
        }
        if (pending.expiresAtVenue) {
            nextScanNanos = Math.min(nextScanNanos, pending.submissionNanos + timeoutNanos / EXPIRY_SCANS_PER_TIMEOUT);
        }
        sender.sendRequest(pending, writer);
        table.putRequest(pending);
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

    /** Returns the pending request that {@code report} answers. A report that shows a collision ends that request. */
    private @Nullable PendingRequest matchReport(long requestId, ExecutionReportDecoder report) {
        PendingRequest pending = table.findRequest(requestId);
        if (pending == null || !pending.isAwaitingFirstReport()) {
            return pending != null && ReportMatcher.answersRequest(report, pending.request, site) ? pending : null;
        }
        SenderTags.Verdict verdict = tags.classifyReport(report, pending, site);
        if (verdict == SenderTags.Verdict.STARTED) {
            pending.senderTag = Protocol.NO_SENDER_TAG;
            return pending;
        }
        if (verdict == SenderTags.Verdict.COLLIDED) {
            answered = true;
            table.removeRequest(requestId);
            tags.onAbandoned(pending);
            listener.onRejected(
                    pending.request, Reason.REQUEST_ID_REUSED, "another process of the account has used requestId");
        }
        return null;
    }

    private void recordStreamedReport(long requestId, ExecutionReportDecoder report) {
        PendingRequest pending = matchReport(requestId, report);
        if (pending != null) {
            answered = true;
            if (pending.repeatedAnswer == null
                    && pending.request instanceof Order
                    && RepeatedAnswer.needsEarlierReports(report)) {
                pending.repeatedAnswer = new RepeatedAnswer(/* isOrder= */ true);
                pending.mayHaveRun = true;
            }
            if (pending.repeatedAnswer != null) {
                pending.repeatedAnswer.recordStreamedReport(report);
            }
            if (pending.repeatedAnswer == null || pending.repeatedAnswer.isComplete()) {
                removeAnsweredRequest(requestId);
                openRequests.addRequest(pending, report);
            }
        }
        openRequests.removeIfEnded(requestId, report, site);
    }

    private boolean recordRepeatedReport(long requestId, ExecutionReportDecoder report) {
        boolean mayHaveSkippedReports = isAwaitingFirstReport(requestId);
        PendingRequest pending = matchReport(requestId, report);
        if (pending == null) {
            return false;
        }
        if (pending.repeatedAnswer == null) {
            pending.repeatedAnswer = new RepeatedAnswer(pending.request instanceof Order);
        }
        pending.mayHaveRun = true;
        if (mayHaveSkippedReports) {
            // The stream may have delivered later reports while they could be another process's. A new copy gets them.
            sender.scheduleRetry(pending);
        } else if (pending.isInFlight()) {
            pending.copyState = CopyState.REPEATING;
        }
        if (!pending.repeatedAnswer.acceptRepeatedReport(report)) {
            return false;
        }
        if (report.flags().terminal() || pending.repeatedAnswer.isComplete()) {
            removeAnsweredRequest(requestId);
        }
        openRequests.addRequest(pending, report);
        openRequests.removeIfEnded(requestId, report, site);
        return true;
    }

    private void removeAnsweredRequest(long requestId) {
        table.removeRequest(requestId);
        resendDetector.addId(requestId);
    }

    /** A new connection may reach the replacement of a lost site, which lacks the cancels that the site accepted. */
    private void repeatAcceptedCancels() {
        for (Cancel cancel : openRequests.takeCancels()) {
            table.putRequestIfAbsent(PendingRequest.ofAcceptedCancel(cancel, IdSource.CHOSEN));
        }
    }

    private void expireRequest(PendingRequest pending) {
        if (pending.hasRepeatedAnswer()) {
            removeAnsweredRequest(pending.getId());
        } else {
            String detail = "no answer within " + TimeUnit.NANOSECONDS.toMillis(timeoutNanos) + " ms";
            abandonRequest(pending, Reason.UNAVAILABLE, EarlierCopy.NOT_CHECKED, detail);
        }
    }

    private void abandonRequests(Predicate<PendingRequest> filter, String detail) {
        table.selectRequests(filter)
                .forEach(pending -> abandonRequest(pending, Reason.UNAVAILABLE, EarlierCopy.NOT_CHECKED, detail));
    }

    private void abandonRequest(PendingRequest pending, Reason reason, EarlierCopy earlierCopy, String detail) {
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
