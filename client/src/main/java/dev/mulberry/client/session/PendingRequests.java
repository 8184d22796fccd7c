package dev.mulberry.client.session;

import dev.mulberry.client.model.Amend;
import dev.mulberry.client.model.Cancel;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.LogonDetails;
import dev.mulberry.client.model.MassCancel;
import dev.mulberry.client.model.Order;
import dev.mulberry.client.model.Post;
import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.ReportType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The requests that no report has answered yet. The first report proves that a request is logged, and the report stream
 * delivers the rest, so nothing is kept after it. Cancels are the exception: a site may be lost before it ships one
 * that it has accepted, so they are kept until they are final and repeated on the next connection.
 * An order or an amend that waits is kept too, until its final report: if its first event is lost with its site, none will come.
 *
 * <p>An unlogged rejection covers only the copy that it answers. Once a copy has been lost with its connection, a
 * rejection of the next copy does not show that the request changed nothing, and is never reported as if it did.
 * The same holds for a request that the application may have sent before.
 */
final class PendingRequests {
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A scan visits every request, so it must be rare: an overloaded session has to spend its time reading answers. */
    private static final int EXPIRY_SCANS_PER_TIMEOUT = 16;

    /** Tells a node that an earlier copy of a mass cancel may have run, so that a known id is no error. */
    private static final long AGE_OF_RESEND = -1;

    /** A low {@code maxPendingRequests} must not keep an application from cancelling all that it has placed over time. */
    private static final long MIN_CANCEL_LIMIT = 131_072;

    /** Lets a session that is at its limit of cancels still end all that it has. */
    private static final long MASS_CANCEL_RESERVE = 1024;

    private static final class Entry {
        final Request request;
        final long expiryNanos;

        /** The part of the request timeout that had passed when the session got the request. */
        long initialAgeNanos;

        /** A copy awaits its answer on the active link. */
        boolean inFlight;

        /** An earlier copy may have been executed. */
        boolean uncertain;

        /** This process generated the id, and no earlier entry has sent a copy that can run. */
        boolean hasNewId;

        /** The application may have sent this request before, as in an earlier session. */
        boolean mayBeResend;

        /** What the refusal that ends this entry says of an earlier copy. */
        EarlierCopy earlierCopy = EarlierCopy.NOT_CHECKED;

        /** The node has sent {@code RequestStarted}, or will send none for the copy in flight. */
        boolean started;

        /** The listener has heard that this site accepted an earlier copy. */
        boolean acceptanceReported;

        /** Null until another site has accepted a relayed copy of this mass cancel, or of one that supersedes it, or the application states its age. */
        @Nullable
        LongSupplier relayedAgeMillis;

        /** The last copy was a mass cancel without the mark of a resend, which is refused if a relayed copy overtakes it. */
        boolean sentAsFirstCopy;

        /** Null until a report shows that an earlier copy ran. */
        @Nullable
        RepeatedAnswer repeatedAnswer;

        /** The node has started to repeat the answer to the copy in flight. */
        boolean repeatStarted;

        /** The stream has delivered the final report. */
        boolean ended;

        /** The origin and position of the first report of an order or amend that it did not end. */
        int firstOrigin;

        long firstPosition;

        Entry(Request request, long expiryNanos) {
            this.request = request;
            this.expiryNanos = expiryNanos;
        }

        static Entry ofAcceptedCancel(Request cancel) {
            Entry entry = new Entry(cancel, Long.MAX_VALUE);
            entry.uncertain = true;
            entry.acceptanceReported = true;
            return entry;
        }

        /** A cancel is exempt, because an equal one of another process has the same effect. */
        boolean isAwaitingStart() {
            return hasNewId && !started && !uncertain && !request.isCancel();
        }

        boolean isRepeatOfAcceptedCancel() {
            return expiryNanos == Long.MAX_VALUE;
        }
    }

    private final Long2ObjectHashMap<Entry> entriesById = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Entry> openRequestsById = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Request> acceptedCancelsById = new Long2ObjectHashMap<>();

    private final AcceptedMassCancels acceptedMassCancels;

    /** Requests whose shard's stream has no known start yet. After a reconnection their reports would be skipped. */
    private final List<Entry> heldEntries = new ArrayList<>();

    private final UncertainRequests uncertainRequests;

    /** The requests that the application may have sent before. A mass cancel that it also resends may have run between the two copies. */
    private final UncertainRequests resentRequests;

    private final ResendDetector resendDetector;
    private final RefusalVerifier verifier;
    private final RefusalReporter refusals;
    private final Cursors cursors;
    private final LongSupplier nanoClock;
    private final RequestEncoder encoder;
    private final SessionOptions options;
    private final SessionListener listener;
    private final List<Entry> rejectedEntries = new ArrayList<>();
    private long nextRetryNanos = Long.MAX_VALUE;
    private long nextScanNanos;

    /** When the newest cancel that the site has accepted was given to this session. */
    private long newestAcceptedCancelNanos = Long.MIN_VALUE;

    /** The entries that repeat an accepted cancel. They do not count towards {@code maxPendingRequests}. */
    private int repeatCount;

    private UnsentIds unsentIds = new UnsentIds();
    private PostingSites postingSites = new PostingSites();
    private int site;
    private boolean nodeChecksRequestIds;
    private boolean subscribed;
    private boolean answered;
    private boolean isRelay;

    PendingRequests(
            Cursors cursors,
            RequestEncoder encoder,
            SessionOptions options,
            SessionListener listener,
            Consumer<Query<?>> querySender,
            LongSupplier nanoClock) {
        acceptedMassCancels = new AcceptedMassCancels(nanoClock);
        uncertainRequests = new UncertainRequests(options.getMaxPendingRequests());
        resentRequests = new UncertainRequests(options.getMaxPendingRequests());
        resendDetector = new ResendDetector(options);
        verifier = new RefusalVerifier(querySender, nanoClock);
        refusals = new RefusalReporter(resendDetector, verifier, uncertainRequests, listener);
        this.cursors = cursors;
        this.nanoClock = nanoClock;
        this.encoder = encoder;
        this.options = options;
        this.listener = listener;
    }

    void setStartClockId(long requestId) {
        resendDetector.setStartClockId(requestId);
    }

    void setUnsentIds(UnsentIds unsentIds) {
        this.unsentIds = unsentIds;
    }

    void setPostingSites(PostingSites postingSites) {
        this.postingSites = postingSites;
    }

    boolean isEmpty() {
        return entriesById.isEmpty();
    }

    List<Object> listPrefetchedObjects() {
        return List.of(
                entriesById,
                openRequestsById,
                acceptedCancelsById,
                heldEntries,
                rejectedEntries,
                uncertainRequests,
                options.getRequestTimeout());
    }

    /** Has this session's mass cancels withdraw, at all sites, what the session of {@code source} may still start at its own. */
    void addRemoteRequests(PendingRequests source) {
        isRelay = true;
        uncertainRequests.addAll(source.uncertainRequests);
        for (Entry entry : source.entriesById.values()) {
            if (entry.mayBeResend && entry.request instanceof MassCancel) {
                uncertainRequests.addAll(source.resentRequests.selectEarlierRequests(entry.request));
            }
        }
        source.entriesById.values().forEach(entry -> uncertainRequests.addRequest(entry.request));
        uncertainRequests.onSiteChanged();
    }

    /** Returns whether this site has yet to give {@code request} any answer. */
    boolean isUnanswered(Request request) {
        Entry entry = entriesById.get(request.requestId());
        return entry != null
                && entry.request.equals(request)
                && !entry.acceptanceReported
                && entry.repeatedAnswer == null;
    }

    /** Records that another session sends a copy of {@code cancel}. */
    void onCancelCopied(Request cancel) {
        Entry entry = entriesById.get(cancel.requestId());
        if (entry != null) {
            entry.uncertain = true;
        }
    }

    /** Records that another site has accepted the unanswered {@code massCancel}. With an age, it ends earlier requests only by name. */
    void onMassCancelRelayed(MassCancel massCancel) {
        acceptedMassCancels.addMassCancel(massCancel, /* ageNanos= */ 0);
        long expiryNanos = entriesById.get(massCancel.requestId()).expiryNanos;
        LongSupplier ageSource = acceptedMassCancels.createAgeSource(/* ageNanos= */ 0);
        for (Entry entry : selectEntries(earlier ->
                earlier.request.requestId() <= massCancel.requestId() && earlier.expiryNanos <= expiryNanos)) {
            Instrument instrument = entry.request.instrument();
            if (instrument != null && massCancel.coversInstrument(instrument.id())) {
                uncertainRequests.addOvertakenRequest(entry.request);
            }
            if (entry.relayedAgeMillis == null
                    && entry.request instanceof MassCancel
                    && Objects.equals(entry.request.instrument(), massCancel.instrument())) {
                entry.relayedAgeMillis = ageSource;
            }
        }
    }

    /** Returns whether a request has been answered since the previous call. */
    boolean takeAnswered() {
        boolean result = answered;
        answered = false;
        return result;
    }

    void addRequest(Request request, long ageNanos, @Nullable FrameWriter writer, long nowNanos) {
        Entry existing = entriesById.get(request.requestId());
        Request openRequest = existing != null ? existing.request : verifier.findRequest(request.requestId());
        if (openRequest != null && !openRequest.equals(request)) {
            listener.onRejected(request, Reason.REQUEST_ID_REUSED, "requestId is in use by " + openRequest);
            return;
        }
        if (openRequest != null && existing == null) {
            // The refusal that is being verified answers this copy too.
            return;
        }
        if (existing != null && existing.repeatedAnswer == null) {
            existing.acceptanceReported = false;
            return;
        }
        int unansweredCount = entriesById.size() - repeatCount;
        long maxCount = request.isCancel()
                ? Math.max(MIN_CANCEL_LIMIT, 2L * options.getMaxPendingRequests())
                : options.getMaxPendingRequests();
        maxCount += request instanceof MassCancel ? MASS_CANCEL_RESERVE : 0;
        if (existing == null && unansweredCount >= maxCount) {
            rejectCopy(
                    request,
                    nowNanos,
                    Reason.OVERLOADED,
                    "the session has " + unansweredCount + " unanswered requests");
            return;
        }
        if (entriesById.isEmpty()) {
            nextScanNanos = nowNanos + options.getRequestTimeout().toNanos();
        }
        Entry entry = new Entry(request, nowNanos + options.getRequestTimeout().toNanos());
        entry.initialAgeNanos = ageNanos;
        if (ageNanos > 0) {
            nextScanNanos = Math.min(nextScanNanos, nowNanos + getScanIntervalNanos());
        }
        // This copy needs the whole answer, of which the previous one has consumed a part.
        entry.uncertain = existing != null;
        entry.hasNewId = unsentIds.removeId(request.requestId());
        entry.mayBeResend = !entry.hasNewId && resendDetector.mayHaveRun(request.requestId(), nowNanos);
        // A refusal in an earlier session of this process makes an id new again.
        if (entry.mayBeResend
                || (entry.hasNewId && resendDetector.mayBeFromEarlierSession(request.requestId(), nowNanos))) {
            resentRequests.addOvertakenRequest(request);
        }
        sendEntry(entry, writer);
        putEntry(entry);
    }

    /** Reports that a copy of {@code request} did not run, or {@code OUTCOME_UNKNOWN} if the application may have sent one before. */
    void rejectCopy(Request request, long submissionNanos, Reason reason, String detail) {
        refusals.rejectCopy(
                request,
                unsentIds.containsId(request.requestId()),
                EarlierCopy.NOT_CHECKED,
                resendDetector.mayHaveRun(request.requestId(), submissionNanos),
                reason,
                detail);
    }

    /** Returns whether the node has yet to start the request, so that a report with its id answers another process. */
    boolean isAwaitingStart(long requestId) {
        Entry entry = entriesById.get(requestId);
        return entry != null && entry.isAwaitingStart();
    }

    void onRequestStarted(long requestId) {
        Entry entry = entriesById.get(requestId);
        if (entry != null) {
            entry.started = true;
        }
    }

    /** Records a report that the stream delivers for the first time. */
    void onReport(ExecutionReportDecoder report) {
        uncertainRequests.onReport(report);
        resentRequests.onReport(report);
        recordStreamedReport(report.requestId(), report);
        if (report.reportType() == ReportType.CANCELLED) {
            recordStreamedReport(report.targetRequestId(), report);
        }
    }

    /** Records the acceptance of a cancel that has no event yet, and returns whether the listener has yet to hear of it. */
    boolean onEarlyAcceptance(ExecutionReportDecoder report) {
        Entry entry = findAnsweredEntry(entriesById, report.requestId(), report);
        recordStreamedReport(report.requestId(), report);
        return entry != null && !entry.acceptanceReported && entry.repeatedAnswer == null;
    }

    /** Returns whether a repeated answer is for a pending request that has not received it yet. */
    boolean onRepeatedAnswer(ExecutionReportDecoder report) {
        boolean endsOrder =
                report.reportType() == ReportType.CANCELLED && recordRepeatedReport(report.targetRequestId(), report);
        return recordRepeatedReport(report.requestId(), report) || endsOrder;
    }

    /** Returns the cancel with {@code requestId} if it is not final. A site may have accepted an earlier copy of an unanswered one. */
    @Nullable
    Cancel findAcceptedCancel(long requestId) {
        Entry entry = entriesById.get(requestId);
        Request request = entry != null ? entry.request : acceptedCancelsById.get(requestId);
        return request instanceof Cancel cancel ? cancel : null;
    }

    /** Ends the accepted cancel of which {@code report} is the final one, and returns whether there was one. */
    boolean endAcceptedCancel(ExecutionReportDecoder report) {
        Cancel cancel = findAcceptedCancel(report.requestId());
        if (cancel == null || !report.flags().terminal() || !ReportMatcher.answersRequest(report, cancel, site)) {
            return false;
        }
        acceptedCancelsById.remove(cancel.requestId());
        removeAnsweredEntry(cancel.requestId());
        return true;
    }

    /** Sends {@code cancel} again after the retry delay, unless it has ended. */
    void retryAcceptedCancel(Cancel cancel) {
        if (cancel.equals(findAcceptedCancel(cancel.requestId()))) {
            Entry entry = Entry.ofAcceptedCancel(cancel);
            entry.acceptanceReported = !isUnanswered(cancel);
            putEntry(entry);
            rejectedEntries.add(entry);
        }
    }

    void repeatMassCancel(MassCancel massCancel, long ageNanos, @Nullable FrameWriter writer) {
        acceptedMassCancels.addMassCancel(massCancel, ageNanos);
        Entry entry = Entry.ofAcceptedCancel(massCancel);
        if (acceptedMassCancels.isLatest(massCancel) && !entriesById.containsKey(massCancel.requestId())) {
            entry.mayBeResend = true;
            entry.relayedAgeMillis = acceptedMassCancels.createAgeSource(
                    TimeUnit.MILLISECONDS.toNanos(acceptedMassCancels.getAgeMillis(massCancel)));
            putEntry(entry);
            sendEntry(entry, writer);
        }
    }

    void onMassCancelAccepted(long requestId) {
        Entry entry = entriesById.get(requestId);
        if (entry != null && entry.request instanceof MassCancel massCancel) {
            removeAnsweredEntry(requestId);
            uncertainRequests.onMassCancelAccepted(massCancel);
            resentRequests.onMassCancelAccepted(massCancel);
            acceptedMassCancels.addMassCancel(massCancel, /* ageNanos= */ 0);
            if (!entry.acceptanceReported) {
                listener.onMassCancelAccepted(massCancel);
            }
        }
    }

    void onRejected(long requestId, Reason reason, EarlierCopy earlierCopy, String detail, long nowNanos) {
        answered = true;
        Entry entry = entriesById.get(requestId);
        if (entry == null) {
            return;
        }
        entry.inFlight = false;
        if (RefusalReporter.appliesToEveryCopy(reason)) {
            entry.uncertain = false;
        }
        entry.uncertain |= reason == Reason.OUTCOME_UNKNOWN || reason == Reason.HISTORY_EXPIRED;
        // A new instrument reaches each node separately, and a cancel carries no cursor that would wait for it.
        boolean instrumentExpected = reason == Reason.UNKNOWN_INSTRUMENT && nowNanos < entry.expiryNanos;
        boolean retry = entry.request.isCancel()
                ? Protocol.isTransient(reason) || reason == Reason.OUTCOME_UNKNOWN || instrumentExpected
                : Protocol.isTransient(reason) && entry.uncertain;
        if (retry || (reason == Reason.REQUEST_ID_REUSED && entry.sentAsFirstCopy && entry.uncertain)) {
            rejectedEntries.add(entry);
        } else if (reason == Reason.REQUEST_ID_REUSED && entry.isRepeatOfAcceptedCancel()) {
            removeEntry(requestId);
        } else {
            entry.earlierCopy = earlierCopy;
            abandonEntry(entry, reason, detail);
        }
    }

    /** Ends the open orders and amends that no surviving site knows of. The survivors report the end of the others. */
    void onLogClosed(EventId lastSurvivor) {
        List<Request> lostRequests = openRequestsById.values().stream()
                .filter(entry -> startsAfterCutoff(entry, lastSurvivor))
                .map(entry -> entry.request)
                .sorted(Comparator.comparingLong(Request::requestId))
                .toList();
        for (Request request : lostRequests) {
            openRequestsById.remove(request.requestId());
            Entry resend = entriesById.get(request.requestId());
            if (resend != null) {
                // The site's replacement may run this copy.
                resend.uncertain = true;
                abandonEntry(resend, Reason.HISTORY_LOST, "the reports of an earlier copy are void");
                continue;
            }
            listener.onRejected(
                    request, Reason.HISTORY_LOST, "the request was lost with its site, and its reports are void");
        }
    }

    void onDisconnected() {
        for (Entry entry : entriesById.values()) {
            if (entry.inFlight) {
                entry.uncertain = true;
                uncertainRequests.addRequest(entry.request);
            }
            entry.inFlight = false;
        }
        acceptedMassCancels.forEach(this::repeatAcceptedCancel);
        verifier.onDisconnected();
    }

    void onSiteChanged() {
        onDisconnected();
        repeatAcceptedCancels();
        entriesById.values().forEach(entry -> entry.acceptanceReported = false);
        uncertainRequests.onSiteChanged();
        resentRequests.onSiteChanged();
        abandonRequests(request -> !request.isCancel(), "the session moved to another site");
    }

    /** Sends, in id order, every request that has no copy in flight. */
    void onConnected(FrameWriter writer, LogonDetails logon, boolean subscribedToReports, long logonNanos) {
        site = logon.getSite();
        uncertainRequests.onConnected(site);
        resentRequests.onConnected(site);
        nodeChecksRequestIds = logon.requestIdSlot() != LogonDetails.NO_REQUEST_ID_SLOT;
        // A return to the home node replaces a connection that has not failed.
        onDisconnected();
        refusals.onConnected(nodeChecksRequestIds, logonNanos);
        // A standby that was logged on while the site still accepted cancels is no replacement, and a partition leaves
        // thousands.
        if (logonNanos >= newestAcceptedCancelNanos) {
            repeatAcceptedCancels();
        }
        subscribed = subscribedToReports;
        heldEntries.clear();
        rejectedEntries.clear();
        // A request must not run on its way to the repeat of a mass cancel that has already overtaken it.
        selectEntries(entry -> entry.uncertain && entry.request instanceof MassCancel)
                .forEach(entry -> uncertainRequests.writeWithdrawals(entry.request, writer));
        selectEntries(entry -> !entry.inFlight).forEach(entry -> sendEntry(entry, writer));
    }

    void sendHeldRequests(@Nullable FrameWriter writer) {
        sendAndClear(heldEntries, writer);
    }

    /** Ends every request. A cancel whose acceptance was reported is not rejected, because that acceptance was true. */
    void abandonAllRequests(String detail) {
        verifier.onDisconnected();
        for (Entry repeat : selectEntries(entry -> entry.acceptanceReported)) {
            removeEntry(repeat.request.requestId());
            listener.onCancelRepeatAbandoned(repeat.request);
        }
        abandonRequests(request -> true, detail);
    }

    private void abandonRequests(Predicate<Request> filter, String detail) {
        selectEntries(entry -> filter.test(entry.request))
                .forEach(entry -> abandonEntry(entry, Reason.UNAVAILABLE, detail));
    }

    /** Expires and retries requests, and returns the next deadline. */
    long poll(@Nullable FrameWriter writer, long nowNanos) {
        if (nowNanos >= nextRetryNanos) {
            sendAndClear(rejectedEntries, writer);
            sendHeldCancels(writer);
        }
        nextRetryNanos = rejectedEntries.isEmpty() && heldEntries.isEmpty()
                ? Long.MAX_VALUE
                : Math.min(nextRetryNanos, nowNanos + RETRY_DELAY_NANOS);
        if (!entriesById.isEmpty() && nowNanos >= nextScanNanos) {
            nextScanNanos = nowNanos + getScanIntervalNanos();
            for (Entry expired : selectEntries(entry -> isExpired(entry, nowNanos))) {
                if (hasRepeatedAnswer(expired)) {
                    removeAnsweredEntry(expired.request.requestId());
                    continue;
                }
                abandonEntry(
                        expired,
                        Reason.UNAVAILABLE,
                        "no answer within " + options.getRequestTimeout().toMillis() + " ms");
            }
        }
        long deadlineNanos = verifier.poll(nowNanos);
        return entriesById.isEmpty() ? deadlineNanos : Math.min(deadlineNanos, Math.min(nextScanNanos, nextRetryNanos));
    }

    private @Nullable Entry findAnsweredEntry(
            Long2ObjectHashMap<Entry> entries, long requestId, ExecutionReportDecoder report) {
        Entry entry = entries.get(requestId);
        return entry != null && !entry.isAwaitingStart() && ReportMatcher.answersRequest(report, entry.request, site)
                ? entry
                : null;
    }

    private void recordStreamedReport(long requestId, ExecutionReportDecoder report) {
        Entry entry = findAnsweredEntry(entriesById, requestId, report);
        if (entry != null) {
            answered = true;
            if (entry.repeatedAnswer == null
                    && entry.request instanceof Order
                    && RepeatedAnswer.needsEarlierReports(report)) {
                entry.repeatedAnswer = new RepeatedAnswer(/* isOrder= */ true);
                entry.uncertain = true;
            }
            if (entry.repeatedAnswer != null) {
                entry.repeatedAnswer.recordStreamedReport(report);
                entry.ended |= report.flags().terminal();
            }
            if (entry.repeatedAnswer == null || entry.repeatedAnswer.isComplete()) {
                removeAnsweredEntry(requestId);
                recordOpenRequest(entry, report);
            }
        }
        removeEndedRequest(requestId, report);
    }

    private boolean recordRepeatedReport(long requestId, ExecutionReportDecoder report) {
        Entry entry = findAnsweredEntry(entriesById, requestId, report);
        if (entry == null) {
            return false;
        }
        if (entry.repeatedAnswer == null) {
            entry.repeatedAnswer = new RepeatedAnswer(entry.request instanceof Order);
        }
        entry.uncertain = true;
        entry.repeatStarted = true;
        if (!entry.repeatedAnswer.acceptRepeatedReport(report)) {
            return false;
        }
        if (report.flags().terminal() || entry.repeatedAnswer.isComplete()) {
            removeAnsweredEntry(requestId);
        }
        recordOpenRequest(entry, report);
        removeEndedRequest(requestId, report);
        return true;
    }

    private void removeAnsweredEntry(long requestId) {
        removeEntry(requestId);
        resendDetector.addId(requestId);
    }

    /** Keeps an order or a cancel that {@code report} answers and does not end. */
    private void recordOpenRequest(Entry entry, ExecutionReportDecoder report) {
        if (entry.ended || report.flags().terminal()) {
            return;
        }
        long requestId = entry.request.requestId();
        if ((entry.request instanceof Order || entry.request instanceof Amend)
                && !openRequestsById.containsKey(requestId)) {
            entry.firstOrigin = report.origin();
            entry.firstPosition = report.position();
            openRequestsById.put(requestId, entry);
        } else if (entry.request instanceof Cancel) {
            acceptedCancelsById.put(requestId, entry.request);
            if (!entry.uncertain) {
                newestAcceptedCancelNanos = Math.max(newestAcceptedCancelNanos, getSubmissionNanos(entry));
            }
        }
    }

    private void removeEndedRequest(long requestId, ExecutionReportDecoder report) {
        if (!report.flags().terminal()) {
            return;
        }
        Entry open = openRequestsById.isEmpty() ? null : openRequestsById.get(requestId);
        if (open != null && ReportMatcher.answersRequest(report, open.request, open.firstOrigin)) {
            openRequestsById.remove(requestId);
        }
        Request cancel = acceptedCancelsById.isEmpty() ? null : acceptedCancelsById.get(requestId);
        if (cancel != null && ReportMatcher.answersRequest(report, cancel, site)) {
            acceptedCancelsById.remove(requestId);
        }
    }

    private long getScanIntervalNanos() {
        return options.getRequestTimeout().toNanos() / EXPIRY_SCANS_PER_TIMEOUT;
    }

    private long getSubmissionNanos(Entry entry) {
        return entry.expiryNanos - options.getRequestTimeout().toNanos();
    }

    private static boolean startsAfterCutoff(Entry entry, EventId lastSurvivor) {
        Instrument instrument = entry.request.instrument();
        return instrument != null
                && instrument.shard() == lastSurvivor.shard()
                && entry.firstOrigin == lastSurvivor.origin()
                && entry.firstPosition > lastSurvivor.position()
                && LogPosition.getIncarnation(entry.firstPosition)
                        == LogPosition.getIncarnation(lastSurvivor.position());
    }

    /** A new connection may reach the replacement of a lost site, which knows nothing of the cancels that the site accepted. */
    private void repeatAcceptedCancels() {
        acceptedCancelsById.values().forEach(this::repeatAcceptedCancel);
        acceptedCancelsById.clear();
    }

    private void repeatAcceptedCancel(Request cancel) {
        if (!entriesById.containsKey(cancel.requestId())) {
            putEntry(Entry.ofAcceptedCancel(cancel));
        }
    }

    private void putEntry(Entry entry) {
        repeatCount += countRepeats(entry) - countRepeats(entriesById.put(entry.request.requestId(), entry));
    }

    private @Nullable Entry removeEntry(long requestId) {
        Entry entry = entriesById.remove(requestId);
        repeatCount -= countRepeats(entry);
        return entry;
    }

    private static int countRepeats(@Nullable Entry entry) {
        return entry != null && entry.isRepeatOfAcceptedCancel() ? 1 : 0;
    }

    private static boolean isExpired(Entry entry, long nowNanos) {
        return nowNanos >= entry.expiryNanos - entry.initialAgeNanos
                && (!entry.request.isCancel() || hasRepeatedAnswer(entry));
    }

    /** Returns whether {@code entry} was answered and is merely not final. A repeat that a failure has interrupted does not count. */
    private static boolean hasRepeatedAnswer(Entry entry) {
        RepeatedAnswer answer = entry.repeatedAnswer;
        return answer != null
                && (answer.isResting() || (entry.inFlight && entry.repeatStarted && !answer.hasStreamedReport()));
    }

    private void sendAndClear(List<Entry> entries, @Nullable FrameWriter writer) {
        List<Entry> waiting = List.copyOf(entries);
        entries.clear();
        for (Entry entry : waiting) {
            if (isUnsent(entry)) {
                sendEntry(entry, writer);
            }
        }
    }

    private void sendEntry(Entry entry, @Nullable FrameWriter writer) {
        // The next scan ends an expired request.
        if (writer == null || (entry.initialAgeNanos > 0 && isExpired(entry, nanoClock.getAsLong()))) {
            return;
        }
        Instrument instrument = entry.request.instrument();
        if (subscribed && instrument != null && !cursors.isStarted(instrument.shard())) {
            heldEntries.add(entry);
        } else {
            writeEntry(entry, writer);
        }
    }

    /** A stream does not start at a node that cannot reach its leader. That node sends a waiting cancel's session elsewhere. */
    private void sendHeldCancels(@Nullable FrameWriter writer) {
        for (Entry entry : heldEntries) {
            if (writer != null && entry.request.isCancel() && isUnsent(entry)) {
                writeEntry(entry, writer);
            }
        }
    }

    private boolean isUnsent(Entry entry) {
        return !entry.inFlight && entry.equals(entriesById.get(entry.request.requestId()));
    }

    private void writeEntry(Entry entry, FrameWriter writer) {
        long ageMillis = 0;
        if (entry.request instanceof MassCancel massCancel) {
            ageMillis = entry.relayedAgeMillis != null
                    ? entry.relayedAgeMillis.getAsLong()
                    : acceptedMassCancels.getAgeMillis(massCancel);
            if (ageMillis == 0
                    && (entry.uncertain
                            || isRelay
                            || resendDetector.mayHaveRun(massCancel.requestId(), getSubmissionNanos(entry)))) {
                ageMillis = AGE_OF_RESEND;
            }
            entry.sentAsFirstCopy = ageMillis == 0;
            heldEntries.forEach(held -> uncertainRequests.addRequest(held.request));
            uncertainRequests.writeWithdrawals(entry.request, writer);
            if (entry.mayBeResend) {
                resentRequests.selectEarlierRequests(massCancel).writeWithdrawals(entry.request, writer);
            }
        } else if (entry.request instanceof Post) {
            postingSites.recordPosting(entry.request.requestId(), site);
        }
        entry.started |= !nodeChecksRequestIds;
        if (entry.isAwaitingStart()) {
            encoder.encodeNewRequestId(entry.request.requestId(), writer);
        }
        encoder.encodeRequest(entry.request, ageMillis, cursors, writer);
        entry.inFlight = true;
        entry.repeatStarted = false;
    }

    private void abandonEntry(Entry entry, Reason reason, String detail) {
        if (removeEntry(entry.request.requestId()) == null) {
            return;
        }
        if (entry.inFlight) {
            uncertainRequests.addRequest(entry.request);
        }
        boolean sentByOtherSession = entry.hasNewId && unsentIds.isResent(entry.request.requestId());
        if (entry.uncertain || entry.inFlight || (sentByOtherSession && !RefusalReporter.isDefinite(reason))) {
            refusals.reportUnknownOutcome(entry.request, reason, detail);
        } else {
            if (entry.hasNewId && !sentByOtherSession) {
                unsentIds.addId(entry.request.requestId());
            }
            refusals.rejectCopy(entry.request, entry.hasNewId, entry.earlierCopy, entry.mayBeResend, reason, detail);
        }
    }

    /** Returns a sorted copy, so that a listener may add requests while the caller iterates. */
    private List<Entry> selectEntries(Predicate<Entry> filter) {
        return entriesById.values().stream()
                .filter(filter)
                .sorted(Comparator.comparingLong(entry -> entry.request.requestId()))
                .toList();
    }
}
