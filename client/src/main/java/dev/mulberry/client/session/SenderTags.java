package dev.mulberry.client.session;

import dev.mulberry.protocol.ExecutionReportDecoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import java.util.List;
import java.util.Objects;

/**
 * Tells whose request has run when two processes generate the same id. Each copy of a generated id carries the
 * session's tag, and the request's first report returns the tag of the copy that ran.
 *
 * <p>A first report without a tag counts as the session's own: another session may have resent the request, or the
 * shard may not log tags yet.
 */
final class SenderTags {
    /** What a report says about a request that awaits its first report. */
    enum Verdict {
        /** It is not the first report of that id at the session's site. */
        UNRELATED,
        STARTED,
        /** The request of another sender has taken the id. */
        COLLIDED
    }

    private final int senderTag;

    /** The generated ids that this session has sent, and that ended without a report of its own. */
    private final RecentIdSet unansweredIds = new RecentIdSet();

    /** The final report of a pending amend has no tag, and resembles the only report of an amend that ran at once. */
    private final RecentIdSet foreignPendingAmendIds = new RecentIdSet();

    SenderTags(long senderId) {
        senderTag = (int) senderId == Protocol.NO_SENDER_TAG ? 1 : (int) senderId;
    }

    List<Object> listPrefetchedObjects() {
        return List.of(this, unansweredIds);
    }

    int getSenderTag() {
        return senderTag;
    }

    /** A cancel gets no tag, because an equal cancel of another process has the same effect. */
    void assignTag(PendingRequest pending) {
        if (!pending.request.isCancel()
                && (pending.idSource == PendingRequest.IdSource.GENERATED || unansweredIds.removeId(pending.getId()))) {
            pending.senderTag = senderTag;
        }
    }

    /** Keeps the tag of {@code pending} for the application's resend of it. */
    void onAbandoned(PendingRequest pending) {
        if (pending.isAwaitingFirstReport()) {
            unansweredIds.addId(pending.getId());
        }
    }

    boolean isUnanswered(long requestId) {
        return unansweredIds.containsId(requestId);
    }

    /** Call after {@link #classifyReport}, for each report that the stream delivers. */
    void onStreamedReport(ExecutionReportDecoder report) {
        if (report.reportType() == ReportType.AMEND_PENDING && hasForeignTag(report)) {
            foreignPendingAmendIds.addId(report.requestId());
        } else if (report.targetRequestId() != 0 && report.flags().terminal()) {
            foreignPendingAmendIds.removeId(report.requestId());
        }
    }

    Verdict classifyReport(ExecutionReportDecoder report, PendingRequest pending, int site) {
        if (report.requestId() != pending.getId()
                || report.origin() != site
                || report.instrumentId()
                        != Objects.requireNonNull(pending.request.instrument()).id()) {
            return Verdict.UNRELATED;
        }
        if (hasForeignTag(report)) {
            return Verdict.COLLIDED;
        }
        boolean isFirstReport = report.senderTag() == senderTag || mayBeFirstReport(report);
        return isFirstReport && ReportMatcher.answersRequest(report, pending.request, site)
                ? Verdict.STARTED
                : Verdict.UNRELATED;
    }

    private boolean hasForeignTag(ExecutionReportDecoder report) {
        return report.senderTag() != Protocol.NO_SENDER_TAG && report.senderTag() != senderTag;
    }

    private boolean mayBeFirstReport(ExecutionReportDecoder report) {
        return !report.flags().queued()
                && RepeatedAnswer.getPreviousFilledQuantity(report) <= 0
                && !foreignPendingAmendIds.containsId(report.requestId());
    }
}
