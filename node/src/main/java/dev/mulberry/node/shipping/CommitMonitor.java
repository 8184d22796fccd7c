package dev.mulberry.node.shipping;

import dev.mulberry.node.shard.Shard;
import java.util.concurrent.TimeUnit;

/**
 * Detects a leader whose proposals do not commit. Followers whose disks hang still answer its heartbeats, so it keeps
 * leading.
 */
final class CommitMonitor {
    private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Shard shard;
    private long appliedBytes;
    private long progressNanos;
    private boolean stalled;

    CommitMonitor(Shard shard, long nowNanos) {
        this.shard = shard;
        progressNanos = nowNanos;
    }

    void checkProgress(long nowNanos) {
        long previousAppliedBytes = appliedBytes;
        appliedBytes = shard.getProposedBytes() - shard.getUnappliedBytes();
        if (shard.getUnappliedBytes() == 0 || appliedBytes != previousAppliedBytes) {
            progressNanos = nowNanos;
        }
        stalled = nowNanos - progressNanos >= STALL_TIMEOUT_NANOS;
    }

    boolean isStalled() {
        return stalled;
    }
}
