package dev.mulberry.node.gateway;

import dev.mulberry.protocol.Reason;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides, in one scan of a shard's queue from its oldest command, what happens to the cancels that have waited too
 * long.
 *
 * <p>A loop may reach other leaders but not this shard's. Another node may reach it, and the other shards' answers keep
 * a client from moving there by itself, so the session is logged out. Its cancel stays. A session that comes back with
 * the same cancel has found no leader elsewhere either, and is left to wait.
 */
final class OverdueCancels {
    private static final String LOGOUT_DETAIL =
            "this node cannot reach the leader of a shard; repeat the cancel at another node";

    private record CancelKey(int accountId, int instrumentId, long requestId, long withdrawnRequestId) {}

    private final Set<CancelKey> closedSessionKeys = new HashSet<>();
    private final Set<Session> returnedSessions = new HashSet<>();
    private boolean partlyPartitioned;
    private int reviewedCount;

    void beginScan(boolean newPartlyPartitioned) {
        partlyPartitioned = newPartlyPartitioned;
        closedSessionKeys.clear();
        returnedSessions.clear();
        reviewedCount = 0;
    }

    /** Returns the number of overdue cancels in the current scan. */
    int getReviewedCount() {
        return reviewedCount;
    }

    /**
     * Returns false for a closed session's copy of a cancel that is already kept, which would only hold that session in
     * memory.
     */
    boolean reviewCancel(PendingCommand cancel) {
        reviewedCount++;
        Session session = cancel.getSession();
        CancelKey key = new CancelKey(
                session.getReportAccountId(), cancel.instrumentId, cancel.requestId, cancel.withdrawnRequestId);
        if (closedSessionKeys.contains(key)) {
            returnedSessions.add(session);
        } else if (partlyPartitioned && !returnedSessions.contains(session)) {
            session.logOut(Reason.UNAVAILABLE, LOGOUT_DETAIL);
        }
        return !session.isClosed() || closedSessionKeys.add(key);
    }
}
