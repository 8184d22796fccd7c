package dev.mulberry.node.shipping;

import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.engine.ShardEngine;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Sends one other site the mass cancels that this shard has committed and may not log, for example while its clock is
 * wrong. They would otherwise arrive only after the outage, and end all that the account had placed there meanwhile.
 *
 * <p>The receiver logs each one. Importing that event acknowledges it, and a later scan omits it.
 */
final class DeferredMassCancelForwarder {
    private static final int SCAN_STEP_ROWS = 256;
    private static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** Over a round trip, so that a scan for new cancels seldom repeats those of the previous one. */
    private static final long MIN_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long MAX_SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Shard shard;
    private final ShippingSender sender;
    private final SiteLink link;
    private int scanCursor;
    private long lastStepNanos;

    /** The length of the queue at the start of the last scan. 0 if the receiver has had no scan of it. */
    private int scannedCount;

    DeferredMassCancelForwarder(Shard shard, ShippingSender sender, SiteLink link) {
        this.shard = shard;
        this.sender = sender;
        this.link = link;
    }

    /** Makes the next poll start a scan, because the receiver may have lost the last one. */
    void restartScan() {
        scanCursor = 0;
        scannedCount = 0;
    }

    long poll(long nowNanos) {
        ShardEngine engine = shard.getEngine();
        int deferredCount = engine.getMemory().deferredCancels().getCount();
        if (deferredCount == 0 || !link.hasRecentContact(nowNanos) || link.isRetired(engine)) {
            restartScan();
            return Loop.NO_DEADLINE;
        }
        if (scannedCount == 0 || nowNanos >= computeNextStepNanos(deferredCount)) {
            scannedCount = scanCursor == 0 ? deferredCount : scannedCount;
            lastStepNanos = nowNanos;
            List<PendingMassCancel> massCancels = new ArrayList<>();
            scanCursor = engine.getShipping().scanDeferredMassCancels(scanCursor, SCAN_STEP_ROWS, massCancels);
            if (!massCancels.isEmpty()) {
                sender.sendEarlyMassCancels(Address.ofShard(link.getLeaderNodeId(), shard.getShardId()), massCancels);
            }
        }
        return computeNextStepNanos(deferredCount);
    }

    private long computeNextStepNanos(int deferredCount) {
        if (scanCursor != 0) {
            return lastStepNanos + STEP_INTERVAL_NANOS;
        }
        return lastStepNanos + (deferredCount == scannedCount ? MAX_SCAN_INTERVAL_NANOS : MIN_SCAN_INTERVAL_NANOS);
    }
}
