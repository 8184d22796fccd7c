package dev.mulberry.node.gateway;

import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.Stage;
import dev.mulberry.protocol.LogPosition;

/**
 * Times the orders that fill at once, from their arrival at this gateway loop to their fill report.
 *
 * <p>A fill event does not name its command, which completes at the end of the same feed batch. A direct-mapped table
 * of the latest fills joins the two without a search. A collision within one batch loses a sample.
 */
final class FillTimer {
    private static final int SLOT_BITS = 11;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final long[] filledOrderHashes = new long[1 << SLOT_BITS];
    private final long[] firstFillIndexes = new long[1 << SLOT_BITS];
    private final LoopContext loop;

    FillTimer(LoopContext loop) {
        this.loop = loop;
    }

    void onLocalFill(int accountId, long requestId, long position) {
        long hash = computeHash(accountId, requestId);
        if (filledOrderHashes[getSlot(hash)] != hash) {
            filledOrderHashes[getSlot(hash)] = hash;
            firstFillIndexes[getSlot(hash)] = LogPosition.getIndex(position);
        }
    }

    void onCommandApplied(int shard, int accountId, long requestId, long arrivalNanos, long nowNanos) {
        long hash = computeHash(accountId, requestId);
        if (filledOrderHashes[getSlot(hash)] == hash) {
            filledOrderHashes[getSlot(hash)] = 0;
            loop.recordDuration(Stage.LOCAL_FILL, Math.max(0, nowNanos - arrivalNanos));
            loop.traceFill(shard, firstFillIndexes[getSlot(hash)], arrivalNanos, nowNanos);
        }
    }

    private static long computeHash(int accountId, long requestId) {
        return (accountId * HASH_MULTIPLIER + requestId) * HASH_MULTIPLIER;
    }

    private static int getSlot(long hash) {
        return (int) (hash >>> (Long.SIZE - SLOT_BITS));
    }
}
