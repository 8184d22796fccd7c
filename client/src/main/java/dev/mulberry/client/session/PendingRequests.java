package dev.mulberry.client.session;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes each request from its submission to its first answer. The first report proves that a request is logged, and the
 * report stream delivers the rest, so only {@link OpenRequests} keeps anything after it.
 */
final class PendingRequests {
    /** A scan visits every request, so it must be rare: an overloaded session has to read its answers. */
    private static final int EXPIRY_SCANS_PER_TIMEOUT = 16;

    private final OpenRequests openRequests = new OpenRequests();
    private final PendingRequestTable table;
    private final ResendDetector resendDetector;
    private final RefusalReporter refusals;
    private final SenderTags tags;
    private final MassCancelSender massCancels;
    private final RequestSender sender;
    private final RequestRecovery recovery;
    private final SessionListener listener;
    private final long timeoutNanos;
    private long nextScanNanos;
    private int site;
    private boolean answered;

    /**
     * False while no request is uncertain, delayed or under verification, so that a message need not read the
     * collections of those. Each of them sets it when it gains an element.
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
        UncertainRequests uncertainRequests = new UncertainRequests(options.getMaxPendingRequests(), onStateAdded);
        refusals = new RefusalReporter(
                resendDetector, new RefusalVerifier(querySender, nanoClock, onStateAdded), uncertainRequests, listener);
        massCancels = new MassCancelSender(
                senderId,
                uncertainRequests,
                new UncertainRequests(options.getMaxPendingRequests(), onStateAdded),
                resendDetector);
        sender = new RequestSender(cursors, encoder, massCancels, referenceClock, nanoClock, onStateAdded);
        recovery = new RequestRecovery(
                table, openRequests, uncertainRequests, refusals, tags, massCancels, sender, listener);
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

    RequestRecovery getRecovery() {
        return recovery;
    }

    long getSenderId() {
        return massCancels.getSenderId();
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
            pending.massCancelCopies =
                    new MassCancelSender.Copies(massCancels.chooseSenderId(massCancel), /* isForeign= */ isResend);
        }
        // A refusal in an earlier session of this process makes an id new again.
        if (idSource == IdSource.RESENT
                || (idSource == IdSource.GENERATED
                        && resendDetector.mayBeFromEarlierSession(request.requestId(), nowNanos))) {
            addUncertainRequest(request);
        }
        startRequest(pending, writer);
    }

    void addUncertainRequest(Request request) {
        massCancels.addResentRequest(request);
    }

    boolean isPending(Request request) {
        PendingRequest pending = table.findRequest(request.requestId());
        return request.isSameRequest(pending != null ? pending.request : refusals.findRequest(request.requestId()));
    }

    /** Records that any process may have sent {@code request}, if this session has yet to report its end. */
    void markAsResend(Request request) {
        PendingRequest pending = table.findRequest(request.requestId());
        if (pending != null && pending.request.isSameRequest(request)) {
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
                MassCancelSender.Copies originalCopies = MassCancelSender.getCopies(original);
                copy.massCancelCopies = new MassCancelSender.Copies(originalCopies.senderId, originalCopies.isForeign);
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

    /**
     * Records the acceptance of a cancel that has no event yet, and returns whether the listener has yet to hear of it.
     */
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

    /**
     * Ends the accepted cancel or open amend of which {@code report} is the final one, and returns whether there was
     * one.
     */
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
        recovery.onRejected(requestId, reason, earlierCopy, detail, nowNanos);
    }

    void onConnected(FrameWriter writer, int newSite, boolean subscribedToReports, long logonNanos) {
        site = newSite;
        recovery.onConnected(writer, site, subscribedToReports, logonNanos);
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
        if (openRequest != null && !openRequest.isSameRequest(request)) {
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

    private void expireRequest(PendingRequest pending) {
        if (pending.hasRepeatedAnswer()) {
            removeAnsweredRequest(pending.getId());
        } else {
            String detail = "no answer within " + TimeUnit.NANOSECONDS.toMillis(timeoutNanos) + " ms";
            recovery.abandonRequest(pending, Reason.UNAVAILABLE, EarlierCopy.NOT_CHECKED, detail);
        }
    }
}
