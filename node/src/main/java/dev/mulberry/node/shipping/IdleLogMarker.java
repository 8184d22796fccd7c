package dev.mulberry.node.shipping;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.node.shard.Shard;
import java.util.concurrent.TimeUnit;

/**
 * Logs a {@code FRONTIER_MARKER} in the first shard while it is idle. The other sites then hold an event that an older backup
 * lacks, so the {@link RollbackCheck} detects that backup even if the site was cut off before it traded again.
 */
final class IdleLogMarker {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(4);

    private final Shard shard;
    private final CommandWriter commands = new CommandWriter();
    private long nextCheckNanos;

    IdleLogMarker(Shard shard, long nowNanos) {
        this.shard = shard;
        nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
    }

    void proposeMarkerIfDue(long nowNanos) {
        if (shard.getShardId() != 0 || nowNanos < nextCheckNanos) {
            return;
        }
        nextCheckNanos = nowNanos + CHECK_INTERVAL_NANOS;
        long lastTimestamp =
                shard.getEngine().getLastTimestamp(shard.getNodeContext().getSite());
        if (shard.getLoopContext().getTimeSource().getWallNanos() - lastTimestamp >= MAX_IDLE_NANOS) {
            int length = commands.writeAdvanceFrontier();
            shard.propose(commands.getBuffer(), 0, length);
        }
    }
}
