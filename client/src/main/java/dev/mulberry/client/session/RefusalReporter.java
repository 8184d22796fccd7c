package dev.mulberry.client.session;

import dev.mulberry.client.model.Request;
import dev.mulberry.client.session.PendingRequest.IdSource;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.Reason;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Reports a request that ended without a report: as rejected if no copy can have run, and otherwise as unknown. */
final class RefusalReporter {
    private final ResendDetector resendDetector;
    private final RefusalVerifier verifier;
    private final UncertainRequests uncertainRequests;
    private final SessionListener listener;

    /** The refusals under verification that the application has since declared as resends. */
    private final LongHashSet resentIds = new LongHashSet();

    RefusalReporter(
            ResendDetector resendDetector,
            RefusalVerifier verifier,
            UncertainRequests uncertainRequests,
            SessionListener listener) {
        this.uncertainRequests = uncertainRequests;
        this.resendDetector = resendDetector;
        this.verifier = verifier;
        this.listener = listener;
    }

    /**
     * Returns whether the refusal depends only on the request, so that no earlier copy can have been accepted. A price
     * or a quantity can also be invalid under a rule that an operator has set since.
     */
    static boolean appliesToEveryCopy(Reason reason, EarlierCopy earlierCopy) {
        return earlierCopy == EarlierCopy.INVALID
                || reason == Reason.MALFORMED_MESSAGE
                || reason == Reason.INVALID_ARGUMENT;
    }

    void onConnected(long logonNanos) {
        resendDetector.onConnected(logonNanos);
        verifier.onConnected();
    }

    void onDisconnected() {
        verifier.onDisconnected();
    }

    /** Returns the request with {@code requestId} whose refusal is being verified. */
    @Nullable
    Request findRequest(long requestId) {
        return verifier.findRequest(requestId);
    }

    /** Makes the refusal of {@code request} unknown, if it is being verified. */
    void markAsResend(Request request) {
        if (request.isSameRequest(verifier.findRequest(request.requestId()))) {
            resentIds.add(request.requestId());
        }
    }

    /** Ends the verifications that have timed out, and returns the next deadline. */
    long poll(long nowNanos) {
        return verifier.poll(nowNanos);
    }

    /** Reports a request that the session itself refuses at {@code nowNanos}. */
    void rejectUnsentRequest(Request request, boolean isResend, long nowNanos, Reason reason, String detail) {
        IdSource idSource = resendDetector.classifyId(request.requestId(), isResend, nowNanos);
        if (idSource == IdSource.GENERATED) {
            listener.onRejected(request, reason, detail);
        } else {
            verifyRefusal(request, idSource, reason, EarlierCopy.NOT_CHECKED, detail);
        }
    }

    /** @param earlierCopy what the node that refused the last copy knows of earlier ones */
    void reportEnd(PendingRequest pending, Reason reason, EarlierCopy earlierCopy, String detail) {
        boolean isGenerated = pending.idSource == IdSource.GENERATED;
        if (pending.mayHaveRun) {
            reportUnknownOutcome(pending.request, reason, detail);
        } else if ((isGenerated && reason != Reason.REQUEST_ID_REUSED && resendDetector.releaseId(pending.getId()))
                || reason == Reason.REQUEST_ID_REUSED
                || appliesToEveryCopy(reason, earlierCopy)) {
            listener.onRejected(pending.request, reason, detail);
        } else {
            // Another session of this process has sent the generated id too.
            verifyRefusal(
                    pending.request, isGenerated ? IdSource.RESENT : pending.idSource, reason, earlierCopy, detail);
        }
    }

    /** {@code EarlierCopy.UNKNOWN} is final, because a query would deepen an overload. */
    private void verifyRefusal(
            Request request, IdSource idSource, Reason reason, EarlierCopy earlierCopy, String detail) {
        RefusalVerifier.Callback callback = mayHaveRun -> {
            if (resentIds.remove(request.requestId()) || mayHaveRun) {
                reportUnknownOutcome(request, reason, detail);
            } else {
                listener.onRejected(request, reason, detail);
            }
        };
        boolean isUnknown = idSource == IdSource.RESENT || earlierCopy == EarlierCopy.UNKNOWN;
        if (isUnknown || earlierCopy == EarlierCopy.NONE) {
            callback.onVerified(isUnknown);
        } else {
            verifier.verifyRefusal(request, reason, callback);
        }
    }

    private void reportUnknownOutcome(Request request, Reason reason, String detail) {
        resendDetector.addId(request.requestId());
        uncertainRequests.addRefusedRequest(request);
        listener.onRejected(
                request,
                Reason.OUTCOME_UNKNOWN,
                reason == Reason.OUTCOME_UNKNOWN
                        ? detail
                        : "the request may have been executed (" + reason + ": " + detail + ")");
    }
}
