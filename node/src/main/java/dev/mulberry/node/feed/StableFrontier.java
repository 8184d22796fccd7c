package dev.mulberry.node.feed;

import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Finds the timestamp at which the stable history ends. The engine's frontier says that no earlier event can still
 * arrive. Stable events must also not disappear, so the history ends before this site's first unconfirmed event, which
 * would be lost with the site.
 */
final class StableFrontier {
    /** Bounds the events that queries can cause. */
    private static final long MARKER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Shard shard;
    private final MergedHistory history;
    private long nextMarkerNanos = Long.MIN_VALUE;

    StableFrontier(Shard shard, MergedHistory history) {
        this.shard = shard;
        this.history = history;
    }

    void findFrontier(LongConsumer callback, Consumer<Reason> failureCallback) {
        int site = shard.getNodeContext().getSite();
        OriginLog log = history.getLog(site);
        long frontier = shard.getEngine().getFrontier();
        long unconfirmedIndex = shard.getEngine().getConfirmedIndex(site) + 1;
        if (history.getOriginCount() == 1 || unconfirmedIndex > log.getLastIndex()) {
            callback.accept(frontier);
            return;
        }
        log.read(HistoryQuery.ofRange(unconfirmedIndex, unconfirmedIndex, EventCodec.MAX_EVENT_BYTES), page -> {
            if (page.getEventCount() > 0) {
                callback.accept(Math.min(frontier, page.getEvent(0).getTimestamp() - 1));
            } else {
                failureCallback.accept(Reason.UNAVAILABLE);
            }
        });
    }

    /**
     * Makes the frontier pass {@code timestamp} within a round trip, if that time has passed and every site is
     * reachable. Without an event, an idle shard cannot be told from one whose other sites are partitioned.
     */
    void requestAdvance(long timestamp) {
        NodeContext node = shard.getNodeContext();
        long nowNanos = shard.getLoopContext().getTimeSource().getMonotonicNanos();
        if (shard.isLeader()
                && nowNanos >= nextMarkerNanos
                && !node.getDisk().isShardDiskNearlyFull(shard.getShardId())
                && timestamp
                        <= HybridTimestamp.getPhysicalNanos(node.getClockGuard().readCheckedWallNanos())) {
            nextMarkerNanos = nowNanos + MARKER_INTERVAL_NANOS;
            CommandWriter commands = new CommandWriter();
            int length = commands.writeAdvanceFrontier();
            shard.propose(commands.getBuffer(), 0, length);
        }
    }
}
