package dev.mulberry.client.session;

import dev.mulberry.client.model.Request;
import dev.mulberry.protocol.Protocol;
import org.jspecify.annotations.Nullable;

/** The state of one request from its submission to its first answer. Plain data of {@link PendingRequests}. */
final class PendingRequest {
    /** The {@link #deadlineNanos} of a cancel that the session repeats by itself. */
    private static final long NO_DEADLINE = Long.MAX_VALUE;

    /** What is known of copies of the request from before its submission. */
    enum IdSource {
        /** This process generated the id, and has sent no other copy that can run. */
        GENERATED,
        /** The application chose the id. Only the shard can tell whether it has run. */
        CHOSEN,
        /** The application may have sent the request before, as in an earlier session. */
        RESENT
    }

    /** The state of the latest copy. */
    enum CopyState {
        UNSENT,
        /** It awaits its answer on the active link. */
        IN_FLIGHT,
        /** The node has started to repeat an earlier answer to it. */
        REPEATING,
        /** The request has ended, or another {@code PendingRequest} has replaced this one. */
        REMOVED
    }

    final Request request;
    final IdSource idSource;
    final long submissionNanos;

    /** The end of the request timeout. */
    final long deadlineNanos;

    CopyState copyState = CopyState.UNSENT;

    /** Whether the venue must not start the request after {@link #deadlineNanos}. */
    boolean expiresAtVenue;

    /** Whether a copy that was sent since the submission may have run. */
    boolean mayHaveRun;

    /** Whether the listener has heard that this site accepted an earlier copy of this cancel. */
    boolean acceptanceReported;

    /** The tag of each copy, until {@link SenderTags} has seen the first report. */
    int senderTag = Protocol.NO_SENDER_TAG;

    /** Null until a report shows that an earlier copy ran. */
    @Nullable
    RepeatedAnswer repeatedAnswer;

    /** Null unless the request is a mass cancel. */
    MassCancelSender.@Nullable Copies massCancelCopies;

    PendingRequest(Request request, IdSource idSource, long submissionNanos, long deadlineNanos) {
        this.request = request;
        this.idSource = idSource;
        this.submissionNanos = submissionNanos;
        this.deadlineNanos = deadlineNanos;
    }

    static PendingRequest ofAcceptedCancel(Request cancel, IdSource idSource) {
        PendingRequest repeat = new PendingRequest(cancel, idSource, NO_DEADLINE, NO_DEADLINE);
        repeat.mayHaveRun = true;
        repeat.acceptanceReported = true;
        return repeat;
    }

    long getId() {
        return request.requestId();
    }

    boolean isRepeatOfAcceptedCancel() {
        return deadlineNanos == NO_DEADLINE;
    }

    boolean isInFlight() {
        return copyState == CopyState.IN_FLIGHT || copyState == CopyState.REPEATING;
    }

    boolean isAwaitingFirstReport() {
        return senderTag != Protocol.NO_SENDER_TAG;
    }

    /** Returns whether the application or the session may have sent an earlier copy that can run. */
    boolean mayBeResend() {
        return mayHaveRun || idSource == IdSource.RESENT;
    }

    /** A cancel waits for its answer without a limit. */
    boolean isExpired(long nowNanos) {
        return nowNanos >= deadlineNanos && (!request.isCancel() || hasRepeatedAnswer());
    }

    /** Returns whether the request was answered and is merely not final. An interrupted repeat does not count. */
    boolean hasRepeatedAnswer() {
        return repeatedAnswer != null
                && (repeatedAnswer.isResting()
                        || (copyState == CopyState.REPEATING && !repeatedAnswer.hasStreamedReport()));
    }
}
