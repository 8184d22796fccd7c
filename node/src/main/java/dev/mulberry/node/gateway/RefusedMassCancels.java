package dev.mulberry.node.gateway;

import org.agrona.collections.LongHashSet;

/**
 * The mass cancels of one session that one shard has refused, and that the client has yet to retry. A retry ends
 * whatever the shard has accepted until then, so the session's postings and orders must not overtake it.
 */
final class RefusedMassCancels {
    /** A client that sends no retry within this time of the last refusal has abandoned its mass cancels. */
    static final long RETRY_TIMEOUT_NANOS = ShardProgress.WAIT_TIMEOUT_NANOS;

    private static final int MAX_ID_COUNT = 1024;

    private final LongHashSet requestIds = new LongHashSet();

    /** Set if {@link #requestIds} lacks an id. Only the timeout then ends the refusals. */
    private boolean hasOverflowed;

    private long deadlineNanos = Long.MIN_VALUE;

    void addRefusal(long requestId, long nowNanos) {
        if (nowNanos >= deadlineNanos) {
            requestIds.clear();
            hasOverflowed = false;
        }
        if (requestIds.size() < MAX_ID_COUNT) {
            requestIds.add(requestId);
        } else {
            hasOverflowed |= !requestIds.contains(requestId);
        }
        deadlineNanos = nowNanos + RETRY_TIMEOUT_NANOS;
    }

    void recordRetry(long requestId) {
        requestIds.remove(requestId);
    }

    boolean blocksRequest(long arrivalNanos) {
        return (hasOverflowed || !requestIds.isEmpty()) && arrivalNanos < deadlineNanos;
    }
}
