package dev.mulberry.raft;

import dev.mulberry.raft.codec.AcknowledgementDecoder;
import dev.mulberry.raft.codec.RejectionDecoder;

/**
 * A leader's replication stream to one member.
 *
 * <p>Entries are pipelined up to a window of bytes. After a rejection the stream <em>probes</em> with empty messages
 * until it finds where the logs match. Nothing has a retransmission timer: a heartbeat names the last entry sent, so a
 * lost message causes a rejection and a lost acknowledgement is repeated.
 */
final class FollowerProgress {
    /** The unanswered heartbeats after which a member is not trusted with a handover or counted on for a drain. */
    private static final int MAX_HEARTBEATS_IN_FLIGHT = 2;

    /** The inverse of the share of the retained log that a catch-up may use before it is urgent. */
    private static final int RETENTION_DIVISOR = 4;

    final int nodeId;
    private final ReplicaState state;
    private final RaftLog log;

    private boolean voter;
    private boolean probing;
    private long sentIndex;

    /** The start of the flow control window. */
    private long windowIndex;

    /** The durable index that the member acknowledged under the current nonce. Only this counts toward a commit. */
    private long matchIndex;

    /** The end of the log when the member last took entries or was silent, which is when its catch-up began. */
    private long catchUpStartIndex;

    /** Counted in heartbeats instead of time, so that a pause of the leader is not blamed on its followers. */
    private int unansweredHeartbeatCount;

    private boolean caughtUp;
    private boolean preferNotToLead;
    private boolean degraded;
    private boolean warmingUp;
    private DiskSpace diskSpace = DiskSpace.SUFFICIENT;

    FollowerProgress(ReplicaState state, int nodeId, long sentIndex) {
        this.state = state;
        this.nodeId = nodeId;
        this.sentIndex = sentIndex;
        log = state.log;
        windowIndex = sentIndex;
        catchUpStartIndex = sentIndex;
    }

    boolean isVoter() {
        return voter;
    }

    void setVoter(boolean voter) {
        this.voter = voter;
    }

    long getMatchIndex() {
        return matchIndex;
    }

    long getWindowIndex() {
        return windowIndex;
    }

    DiskSpace getDiskSpace() {
        return diskSpace;
    }

    boolean isResponsive() {
        return unansweredHeartbeatCount * state.settings.heartbeatIntervalNanos() < state.getElectionTimeoutNanos();
    }

    /** Returns whether the member takes no entries, because it lacks earlier ones. */
    boolean isProbing() {
        return probing;
    }

    /** Returns whether the log grows so fast that the member's snapshot may be obsolete once it is installed. */
    boolean isOutpacedByLog() {
        return probing
                && (catchUpStartIndex < log.getBaseIndex()
                        || log.countBytes(catchUpStartIndex, log.getLastIndex())
                                > state.settings.maxRetainedBytes() / RETENTION_DIVISOR);
    }

    boolean isPrompt() {
        return unansweredHeartbeatCount <= MAX_HEARTBEATS_IN_FLIGHT;
    }

    boolean isUpToDate(long requiredIndex) {
        return caughtUp && matchIndex >= requiredIndex && isPrompt();
    }

    boolean isFitToLead(long requiredIndex) {
        return voter && !preferNotToLead && isUpToDate(requiredIndex);
    }

    boolean isDegraded() {
        return degraded;
    }

    boolean isWarmingUp() {
        return warmingUp;
    }

    /** Returns whether this voter could take a share of the leaderships, even if it lags at the moment. */
    boolean isWarmVoter() {
        return voter && matchIndex > 0 && isResponsive() && !warmingUp && !preferNotToLead;
    }

    void onDisconnected() {
        caughtUp = false;
    }

    void discardAcknowledgements() {
        matchIndex = 0;
    }

    void onHeartbeatInterval() {
        if (!probing || !isResponsive()) {
            catchUpStartIndex = log.getLastIndex();
        }
        if (isResponsive()) {
            unansweredHeartbeatCount++;
        }
    }

    void onAcknowledgement(AcknowledgementDecoder acknowledgement) {
        if (acknowledgement.receivedIndex() > log.getLastIndex()) {
            return;
        }
        unansweredHeartbeatCount = 0;
        caughtUp = acknowledgement.flags().caughtUp();
        preferNotToLead = acknowledgement.flags().preferNotToLead();
        degraded = acknowledgement.flags().degraded();
        warmingUp = acknowledgement.flags().warmingUp();
        if (acknowledgement.flags().diskSpaceCritical()) {
            diskSpace = DiskSpace.CRITICAL;
        } else {
            diskSpace = acknowledgement.flags().diskSpaceLow() ? DiskSpace.LOW : DiskSpace.SUFFICIENT;
        }
        matchIndex = Math.max(matchIndex, acknowledgement.durableIndex());
        windowIndex = Math.max(windowIndex, matchIndex);
        if (acknowledgement.receivedIndex() >= sentIndex) {
            sentIndex = acknowledgement.receivedIndex();
            probing = false;
        }
    }

    void onRejection(RejectionDecoder rejection) {
        unansweredHeartbeatCount = 0;
        long rejectedIndex = rejection.previousIndex();
        if (rejectedIndex <= matchIndex || rejectedIndex > sentIndex || (probing && rejectedIndex < sentIndex)) {
            return;
        }
        caughtUp = false;
        probing = true;
        long possibleMatch =
                log.findPossibleMatch(Math.min(rejection.hintIndex(), rejectedIndex - 1), rejection.hintTerm());
        sentIndex = Math.max(Math.max(possibleMatch, matchIndex), log.getBaseIndex());
        windowIndex = Math.min(windowIndex, sentIndex);
        if (sentIndex < rejectedIndex) {
            sendHeartbeat(/* majorityWaits= */ false);
        }
    }

    void sendHeartbeat(boolean majorityWaits) {
        skipDiscardedEntries();
        state.outbox.sendAppend(nodeId, sentIndex, sentIndex, majorityWaits);
    }

    /** Sends one batch if there is one and the window allows it. Returns whether another could follow. */
    boolean sendEntries() {
        skipDiscardedEntries();
        if (!canSendEntries()) {
            return false;
        }
        long previousIndex = sentIndex;
        sentIndex = log.findBatchEnd(previousIndex, log.getLastIndex(), state.settings.maxBatchBytes());
        state.outbox.sendAppend(nodeId, previousIndex, sentIndex, /* majorityWaits= */ false);
        return canSendEntries();
    }

    private boolean canSendEntries() {
        return !probing
                && sentIndex < log.getLastIndex()
                && log.countBytes(Math.max(windowIndex, log.getBaseIndex()), sentIndex)
                        < state.settings.maxInFlightBytes();
    }

    /** A probe at the start of the log tells a member that rejects it to fetch a snapshot. */
    private void skipDiscardedEntries() {
        if (sentIndex < log.getBaseIndex()) {
            sentIndex = log.getBaseIndex();
            probing = true;
        }
    }
}
