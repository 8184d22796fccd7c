package dev.mulberry.client.session;

import dev.mulberry.client.session.PendingRequest.IdSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides, in constant memory, whether the application may have sent a request id before. A false positive only turns
 * an unlogged rejection into {@code OUTCOME_UNKNOWN}.
 */
final class ResendDetector {
    /** Lets concurrent senders, and the retry of a rejected request, use ids slightly out of order. */
    private static final int RECENT_ID_COUNT = 64;

    /** An id further below the clock is taken to be from a counter. */
    private static final long MAX_CLOCK_ID_AGE_MICROS = TimeUnit.DAYS.toMicros(30);

    private final long[] recentIds = new long[RECENT_ID_COUNT];
    private final long recoveryNanos;
    private UnsentIds unsentIds = new UnsentIds();
    private int nextIndex;
    private long highestId;
    private long highestEvictedId;
    private long startClockId;
    private long recoveryEndNanos;

    ResendDetector(SessionOptions options) {
        recoveryNanos = options.getRequestTimeout().toNanos();
        recoveryEndNanos = options.getResumeToken().getStartedShardMask() == 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    /** Sets the id above which {@code nextRequestId} generates the ids of this session. */
    void setStartClockId(long requestId) {
        startClockId = requestId;
    }

    void setUnsentIds(UnsentIds unsentIds) {
        this.unsentIds = unsentIds;
    }

    List<Object> listPrefetchedObjects() {
        return List.of(this, recentIds, unsentIds);
    }

    /** Classifies the id of a request that the session is about to send, and that is therefore no longer unsent. */
    IdSource claimId(long requestId, boolean isResend, long nowNanos) {
        return selectSource(requestId, unsentIds.removeId(requestId), isResend, nowNanos);
    }

    /** Classifies the id of a request that the session will not send. */
    IdSource classifyId(long requestId, boolean isResend, long nowNanos) {
        return selectSource(requestId, unsentIds.containsId(requestId), isResend, nowNanos);
    }

    /** Makes a generated id whose copies were all refused new again. Returns false if another session has sent it. */
    boolean releaseId(long requestId) {
        if (unsentIds.isResent(requestId)) {
            return false;
        }
        unsentIds.addId(requestId);
        return true;
    }

    private IdSource selectSource(long requestId, boolean isUnsent, boolean isResend, long nowNanos) {
        if (isUnsent && !isResend) {
            return IdSource.GENERATED;
        }
        return isResend || mayHaveRun(requestId, nowNanos) ? IdSource.RESENT : IdSource.CHOSEN;
    }

    void onConnected(long nowNanos) {
        recoveryEndNanos = Math.min(recoveryEndNanos, nowNanos + recoveryNanos);
    }

    /** Records a request that ran or may have run. */
    void addId(long requestId) {
        highestEvictedId = Math.max(highestEvictedId, recentIds[nextIndex]);
        highestId = Math.max(highestId, requestId);
        recentIds[nextIndex] = requestId;
        nextIndex = (nextIndex + 1) % RECENT_ID_COUNT;
    }

    /** Returns whether a copy of {@code requestId} that precedes the one of {@code submissionNanos} may have run. */
    boolean mayHaveRun(long requestId, long submissionNanos) {
        if (requestId <= 0) {
            return false;
        }
        return (requestId <= highestId && (requestId <= highestEvictedId || isRecent(requestId)))
                || mayBeFromEarlierSession(requestId, submissionNanos);
    }

    private boolean isRecent(long requestId) {
        return Arrays.stream(recentIds).anyMatch(recentId -> recentId == requestId);
    }

    /**
     * An id from the clock tells its own age. Others do not, but a restarted application resends right after it
     * resumes.
     */
    boolean mayBeFromEarlierSession(long requestId, long submissionNanos) {
        boolean isClockId = startClockId > 0 && Math.abs(requestId - startClockId) < MAX_CLOCK_ID_AGE_MICROS;
        return isClockId ? requestId <= startClockId : submissionNanos < recoveryEndNanos;
    }
}
