package dev.mulberry.node.shipping;

import dev.mulberry.node.runtime.Loop;
import java.util.concurrent.TimeUnit;

/**
 * The grid on a node's monotonic clock that paces one shard's shipping. Shards send on common ticks, and so share one
 * write per peer. A batch with fills asks one of the two peers for an immediate import, which takes the other site's
 * waiting batch along. Without such requests a shard imports half an interval before it sends, so that both peers'
 * batches share one entry.
 *
 * <p>On a busy node, a shard uses only every second to fifth tick, because each batch costs an entry and an event at
 * three sites. The shards then send and import at different times. Otherwise orders would wait behind the imports of
 * many shards at once. See journal/decisions/pacing.md and journal/decisions/commit-rounds.md.
 */
final class ShippingTicks {
    /** A shard that has not shipped for this long gains nothing from batching. */
    private static final long MIN_QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int MAX_SKIPPED_TICK_COUNT = 4;
    private static final int IMPORT_PHASE_COUNT = 7;

    /**
     * Consecutive shards start with different leaders, so a smaller group would not spread one node's shards over all
     * intervals.
     */
    private static final int SHARDS_PER_SEND_PHASE = 3;

    private static final int CHECK_PHASE_COUNT = 5;
    private static final double MIN_STAGGERED_BUSY_SHARE = 0.15;

    private final int shardId;
    private long intervalNanos;
    private long importPhaseNanos;

    ShippingTicks(int shardId) {
        this.shardId = shardId;
        setLoadPressure(0);
    }

    void setLoadPressure(double loadPressure) {
        long tickCount = 1 + Math.round(loadPressure * loadPressure * MAX_SKIPPED_TICK_COUNT);
        intervalNanos = tickCount * TICK_NANOS;
        // A node starts as the leader of every third shard, so the remainder of the id itself would not spread them.
        importPhaseNanos = shardId / IMPORT_PHASE_COUNT * TICK_NANOS
                + TICK_NANOS / 2
                + (tickCount == 1 ? 0 : shardId % IMPORT_PHASE_COUNT * TICK_NANOS / IMPORT_PHASE_COUNT);
    }

    long computeNextImportTick(long nowNanos) {
        return Loop.computeNextTick(nowNanos + importPhaseNanos, intervalNanos) - importPhaseNanos;
    }

    /**
     * Returns until when imports wait for the next request of a peer that has just made one, and ships on a grid like
     * this.
     */
    long computeNextRequestTimeout(long nowNanos) {
        return nowNanos + intervalNanos + TICK_NANOS / 4;
    }

    /**
     * The shards of an idle node share a wake-up for their checks. On a busy one, they would delay orders by a
     * millisecond.
     */
    long computeNextCheck(double nodeBusyShare, long nowNanos) {
        long checkIntervalNanos = LeaderSession.HEARTBEAT_INTERVAL_NANOS;
        long phaseNanos = nodeBusyShare < MIN_STAGGERED_BUSY_SHARE
                ? 0
                : shardId % CHECK_PHASE_COUNT * checkIntervalNanos / CHECK_PHASE_COUNT + 2 * TICK_NANOS;
        return Loop.computeNextTick(nowNanos + phaseNanos, checkIntervalNanos) - phaseNanos;
    }

    /** Returns from when a shard that has just shipped or imported does so again without waiting for a tick. */
    long computeQuietStart(long nowNanos) {
        return nowNanos + Math.max(MIN_QUIET_NANOS, intervalNanos + 2 * TICK_NANOS);
    }

    long computeNextSendTick(long nowNanos) {
        long sendPhaseNanos = shardId / SHARDS_PER_SEND_PHASE * TICK_NANOS;
        return Loop.computeNextTick(nowNanos + sendPhaseNanos, intervalNanos) - sendPhaseNanos;
    }
}
