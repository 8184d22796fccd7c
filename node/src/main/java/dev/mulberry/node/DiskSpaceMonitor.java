package dev.mulberry.node;

import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.PeriodicService;
import dev.mulberry.storage.FileSystem;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Marks the node's disk as nearly full while there is still room to log cancels and to take snapshots. */
final class DiskSpaceMonitor implements PeriodicService {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int RESERVED_BYTES = 1 << 30;

    /** The fetch of old history stops above the reserve, so that it does not make the node refuse orders. */
    private static final int MIN_FETCH_BYTES = RESERVED_BYTES + RESERVED_BYTES / 4;

    /** Imports make cancels final, so they may use half of the reserve. */
    private static final int MIN_IMPORT_BYTES = RESERVED_BYTES / 2;

    /** Below this, a snapshot may not fit, and a failed write ends the node. */
    private static final int MIN_OPTIONAL_SNAPSHOT_BYTES = RESERVED_BYTES / 8;

    private static final String PAUSE_PROBLEM =
            "its disk has no space for the other sites' events, so the shards that it leads import none. Free or add space.";
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpaceMonitor.class);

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

    List<String> listProblems() {
        return node.getDisk().isImportPaused() ? List.of(PAUSE_PROBLEM) : List.of();
    }

    private void onUsableBytes(long usableBytes) {
        boolean importPaused = node.getTopology().getSiteCount() > 1
                && usableBytes < node.getSettings().scaleSize(MIN_IMPORT_BYTES, 1);
        if (importPaused && !node.getDisk().isImportPaused()) {
            LOGGER.warn("This node has {} bytes left: {}", usableBytes, PAUSE_PROBLEM);
        }
        node.getDisk().setImportPaused(importPaused);
        node.getDisk()
                .setDiskReserveExhausted(usableBytes < node.getSettings().scaleSize(MIN_OPTIONAL_SNAPSHOT_BYTES, 1));
        node.getDisk().setDiskNearlyFull(usableBytes < node.getSettings().scaleSize(RESERVED_BYTES, 1));
        node.getDisk()
                .setTransferBudgets(
                        usableBytes - node.getSettings().scaleSize(MIN_FETCH_BYTES, 1),
                        usableBytes - node.getSettings().scaleSize(MIN_OPTIONAL_SNAPSHOT_BYTES, 1));
        nextCheckNanos = loop.getTimeSource().getMonotonicNanos() + CHECK_INTERVAL_NANOS;
    }
}
