package dev.mulberry.node.gateway;

import dev.mulberry.protocol.EarlierCopy;
import java.util.ArrayDeque;

/**
 * The refusals that would state that no earlier copy of their request has run. The event of such a copy may still be on
 * its way from the leader, so each waits until the leader has answered a batch that was sent after the request arrived.
 */
final class HeldRefusals {
    private static final int MAX_COUNT = 32 * 1024;

    private record Refusal(
            Session session, long requestId, Rejection rejection, long batchSequence, long expiryNanos) {}

    private final ArrayDeque<Refusal> refusals = new ArrayDeque<>();
    private final GatewayContext context;
    private final int shardId;

    HeldRefusals(GatewayContext context, int shardId) {
        this.context = context;
        this.shardId = shardId;
    }

    boolean isEmpty() {
        return refusals.isEmpty();
    }

    /** Returns whether the oldest refusal waits for a batch after {@code sentSequence}. */
    boolean awaitsUnsentBatch(long sentSequence) {
        return !refusals.isEmpty() && refusals.element().batchSequence() > sentSequence;
    }

    void addRefusal(Session session, long requestId, Rejection rejection, long batchSequence, long expiryNanos) {
        if (refusals.size() == MAX_COUNT) {
            sendOldest(/* feedIsCurrent= */ false);
        }
        session.watchRequestId(shardId, requestId);
        refusals.add(new Refusal(session, requestId, rejection, batchSequence, expiryNanos));
    }

    /**
     * Call once the feed has delivered all that the leader had logged when it received the batch {@code batchSequence}.
     */
    void onBatchAnswered(long batchSequence) {
        while (!refusals.isEmpty() && refusals.element().batchSequence() <= batchSequence) {
            sendOldest(/* feedIsCurrent= */ true);
        }
    }

    void expireRefusals(long nowNanos) {
        while (!refusals.isEmpty() && refusals.element().expiryNanos() <= nowNanos) {
            sendOldest(/* feedIsCurrent= */ false);
        }
    }

    private void sendOldest(boolean feedIsCurrent) {
        Refusal refusal = refusals.remove();
        Session session = refusal.session();
        EarlierCopy earlierCopy = session.unwatchRequestId(shardId, refusal.requestId());
        if (!session.isClosed()) {
            context.rejectRequest(
                    session,
                    refusal.requestId(),
                    refusal.rejection(),
                    feedIsCurrent ? earlierCopy : EarlierCopy.UNKNOWN);
        }
    }
}
