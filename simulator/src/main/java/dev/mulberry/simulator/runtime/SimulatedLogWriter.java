package dev.mulberry.simulator.runtime;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.runtime.LogSchedule;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;

/** The log writer's thread. Time passes between a write and its sync, so that a power loss can tear the batch. */
final class SimulatedLogWriter implements LogSchedule {
    private final NodeProcess process;
    private final WriteAheadLog log;
    private final DiskProvenance provenance;
    private final TimeSource clock;
    private boolean isBusy;
    private boolean isWriteRequested;
    private long holdEndNanos;
    private long inputDeferralEndNanos;

    SimulatedLogWriter(NodeProcess process, WriteAheadLog log, DiskProvenance provenance, TimeSource clock) {
        this.clock = clock;
        this.process = process;
        this.log = log;
        this.provenance = provenance;
    }

    void wake() {
        if (!isBusy && !isHeld()) {
            isBusy = true;
            process.scheduleDiskAccess(this::writeBatch);
        }
    }

    @Override
    public void holdWrites(long untilNanos) {
        holdEndNanos = untilNanos;
        isWriteRequested = false;
        process.scheduleAfter(Math.max(0, untilNanos - clock.getMonotonicNanos()), this::wake);
    }

    @Override
    public void requestWrite() {
        isWriteRequested = true;
        wake();
    }

    @Override
    public void deferInput(long untilNanos) {
        inputDeferralEndNanos = untilNanos;
    }

    /** Ends the last {@link #deferInput}, and returns its time, or 0 if there was none or no write is in progress. */
    long takeInputDeferralEndNanos() {
        long endNanos = isBusy ? inputDeferralEndNanos : 0;
        inputDeferralEndNanos = 0;
        return endNanos;
    }

    private boolean isHeld() {
        return !isWriteRequested && clock.getMonotonicNanos() < holdEndNanos;
    }

    private void writeBatch() throws IOException {
        isBusy = !isHeld() && log.writeBatch();
        isWriteRequested = false;
        if (isBusy) {
            process.scheduleDiskAccess(() -> {
                log.syncBatch();
                provenance.recordSync(log.getNextBatchNumber());
                writeBatch();
            });
        }
    }
}
