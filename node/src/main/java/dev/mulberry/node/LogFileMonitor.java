package dev.mulberry.node;

import static dev.mulberry.node.runtime.Loop.NO_DEADLINE;

import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.PeriodicService;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.util.concurrent.TimeUnit;

/**
 * Stops a node whose log files were deleted, because its acknowledgements would be false. A restart recovers from the
 * peers.
 */
final class LogFileMonitor implements PeriodicService {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final LoopContext loop;
    private final WriteAheadLog log;
    private long nextCheckNanos;

    LogFileMonitor(LoopContext loop, WriteAheadLog log) {
        this.loop = loop;
        this.log = log;
    }

    @Override
    public long poll() {
        if (loop.getTimeSource().getMonotonicNanos() >= nextCheckNanos) {
            nextCheckNanos = NO_DEADLINE;
            loop.getBackgroundExecutor()
                    .execute(
                            log::verifyFilesExist,
                            () -> nextCheckNanos = loop.getTimeSource().getMonotonicNanos() + CHECK_INTERVAL_NANOS);
        }
        return nextCheckNanos;
    }
}
