package dev.mulberry.client.session;

import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.EarlierCopy;
import dev.mulberry.protocol.Reason;

/** Reports a request that ended without a report: as rejected if none of its copies can have run, and otherwise as unknown. */
final class RefusalReporter {
    private final ResendDetector resendDetector;
    private final RefusalVerifier verifier;
    private final UncertainRequests uncertainRequests;
    private final SessionListener listener;
    private boolean canVerify;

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

    /** @param nodeChecksRequestIds false for a node of an earlier release, which cannot be asked */
    void onConnected(boolean nodeChecksRequestIds, long logonNanos) {
        canVerify = nodeChecksRequestIds;
        resendDetector.onConnected(logonNanos);
        verifier.onConnected();
    }

    /**
     * @param hasNewId whether this process generated the id, and has sent no other copy that can run
     * @param earlierCopy what the node knows of an earlier copy. Its {@code UNKNOWN} is final, because a query would deepen an overload
     * @param mayBeResend the result of the {@link ResendDetector} at the submission. The answers of later requests can overtake a refusal
     */
    void rejectCopy(
            Request request,
            boolean hasNewId,
            EarlierCopy earlierCopy,
            boolean mayBeResend,
            Reason reason,
            String detail) {
        if (hasNewId || isDefinite(reason)) {
            listener.onRejected(request, reason, detail);
            return;
        }
        RefusalVerifier.Callback callback = mayHaveRun -> {
            if (mayHaveRun) {
                reportUnknownOutcome(request, reason, detail);
            } else {
                listener.onRejected(request, reason, detail);
            }
        };
        boolean isUnknown = mayBeResend || earlierCopy == EarlierCopy.UNKNOWN;
        if (isUnknown || earlierCopy == EarlierCopy.NONE || !canVerify) {
            callback.onVerified(isUnknown);
        } else {
            verifier.verifyRefusal(request, reason, callback);
        }
    }

    void reportUnknownOutcome(Request request, Reason reason, String detail) {
        resendDetector.addId(request.requestId());
        uncertainRequests.addRefusedRequest(request);
        listener.onRejected(
                request,
                Reason.OUTCOME_UNKNOWN,
                reason == Reason.OUTCOME_UNKNOWN
                        ? detail
                        : "the request may have been executed (" + reason + ": " + detail + ")");
    }

    /** Returns whether {@code reason} is reported as it is, even if the application has sent the id before. */
    static boolean isDefinite(Reason reason) {
        return reason == Reason.REQUEST_ID_REUSED || appliesToEveryCopy(reason);
    }

    /**
     * Returns whether {@code reason} depends only on the request, so that no earlier copy can have been accepted. A price or a
     * quantity can be invalid under a rule that an operator has set since.
     */
    static boolean appliesToEveryCopy(Reason reason) {
        return reason == Reason.MALFORMED_MESSAGE || reason == Reason.INVALID_ARGUMENT;
    }
}
