package dev.mulberry.node;

import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.PeriodicService;
import dev.mulberry.storage.FileSystem;
import java.util.concurrent.TimeUnit;

/** Marks the node's disk as nearly full while there is still room to log cancels and to take snapshots. */
final class DiskSpaceMonitor implements PeriodicService {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int RESERVED_BYTES = 1 << 30;

    private final NodeContext node;
    private final LoopContext loop;
    private final FileSystem fileSystem;
    private long nextCheckNanos;

    DiskSpaceMonitor(NodeContext node, LoopContext loop, FileSystem fileSystem) {
        this.node = node;
        this.loop = loop;
        this.fileSystem = fileSystem;
    }

    @Override
    public long poll() {
        if (loop.getTimeSource().getMonotonicNanos() >= nextCheckNanos) {
            nextCheckNanos = NO_DEADLINE;
            loop.getBackgroundExecutor().submit(fileSystem::getUsableBytes, this::onUsableBytes);
        }
        return nextCheckNanos;
    }

    private void onUsableBytes(long usableBytes) {
        node.setDiskNearlyFull(usableBytes < node.getSettings().scaleSize(RESERVED_BYTES, 1));
        nextCheckNanos = loop.getTimeSource().getMonotonicNanos() + CHECK_INTERVAL_NANOS;
    }
}
