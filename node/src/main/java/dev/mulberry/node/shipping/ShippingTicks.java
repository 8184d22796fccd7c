package dev.mulberry.node.shipping;

import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.NodeId;
import java.util.concurrent.TimeUnit;

/**
 * The grid on a node's monotonic clock that paces one shard's shipping. Shards send on common ticks, and so share one write per
 * peer. A batch with fills asks one of the two peers for an immediate import, which takes the other site's waiting batch along.
 * Without such requests a shard imports half an interval before it sends, so that both peers' batches share one entry.
 *
 * <p>On a busy node, a shard uses only every second or third tick, and the shards import at different times. Otherwise orders
 * would wait behind the imports of all shards at once. All shards with the same receiving node use the same tick, so the writes
 * fall in proportion. See journal/decisions/pacing.md and journal/measurements/shard-loop-cpu.md.
 */
final class ShippingTicks {
    /** A shard that has not shipped for this long gains nothing from batching. */
    static final long QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int MAX_SKIPPED_TICK_COUNT = 2;
    private static final int IMPORT_PHASE_COUNT = 7;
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
        long tickCount = 1 + Math.round(loadPressure * MAX_SKIPPED_TICK_COUNT);
        intervalNanos = tickCount * TICK_NANOS;
        // A node starts as the leader of every third shard, so the remainder of the id itself would not spread them.
        importPhaseNanos = shardId / IMPORT_PHASE_COUNT * TICK_NANOS
                + TICK_NANOS / 2
                + (tickCount == 1 ? 0 : shardId % IMPORT_PHASE_COUNT * TICK_NANOS / IMPORT_PHASE_COUNT);
    }

    long computeNextImportTick(long nowNanos) {
        return Loop.computeNextTick(nowNanos + importPhaseNanos, intervalNanos) - importPhaseNanos;
    }

    /** Returns until when imports wait for the next request of a peer that has just made one, and ships on a grid like this. */
    long computeNextRequestTimeout(long nowNanos) {
        return nowNanos + intervalNanos + TICK_NANOS / 4;
    }

    /** The shards of an idle node share a wake-up for their checks. On a busy one, they would delay orders by a millisecond. */
    long computeNextCheck(double nodeBusyShare, long nowNanos) {
        long checkIntervalNanos = LeaderSession.HEARTBEAT_INTERVAL_NANOS;
        long phaseNanos = nodeBusyShare < MIN_STAGGERED_BUSY_SHARE
                ? 0
                : shardId % CHECK_PHASE_COUNT * checkIntervalNanos / CHECK_PHASE_COUNT + 2 * TICK_NANOS;
        return Loop.computeNextTick(nowNanos + phaseNanos, checkIntervalNanos) - phaseNanos;
    }

    long computeNextSendTick(int receiverNodeId, long nowNanos) {
        long sendPhaseNanos = NodeId.getNumber(receiverNodeId) * TICK_NANOS;
        return Loop.computeNextTick(nowNanos + sendPhaseNanos, intervalNanos) - sendPhaseNanos;
    }
}
