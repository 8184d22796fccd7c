package dev.mulberry.simulator.runtime;

import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;

/** The log writer's thread. Time passes between a write and its sync, so that a power loss can tear the batch. */
final class SimulatedLogWriter {
    private final NodeProcess process;
    private final WriteAheadLog log;
    private final DiskProvenance provenance;
    private boolean isBusy;

    SimulatedLogWriter(NodeProcess process, WriteAheadLog log, DiskProvenance provenance) {
        this.process = process;
        this.log = log;
        this.provenance = provenance;
    }

    void wake() {
        if (!isBusy) {
            isBusy = true;
            process.scheduleDiskAccess(this::writeBatch);
        }
    }

    private void writeBatch() throws IOException {
        isBusy = log.writeBatch();
        if (isBusy) {
            process.scheduleDiskAccess(() -> {
                log.syncBatch();
                provenance.recordSync(log.getNextBatchNumber());
                writeBatch();
            });
        }
    }
}
