package dev.mulberry.node.replica;

import dev.mulberry.node.replica.StorageFault.Kind;
import dev.mulberry.storage.history.HistoryArchive;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds, logs and publishes the storage faults that one loop's replicas see. It never waits for a disk. */
final class StorageMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(StorageMonitor.class);
    private static final long DISK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long ARCHIVE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long ARCHIVE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final StorageFault STALLED_DISK = new StorageFault(
            Kind.DISK_STALLED,
            "its disk hangs or is too slow, so its replicas count for no majority. Repair or replace the disk before you stop another node of the site.");

    private final ReplicaHost host;
    private final List<Replica> replicas;
    private final List<StorageFault> faults = new ArrayList<>();
    private final SlowDiskDetector slowDiskDetector = new SlowDiskDetector();
    private List<StorageFault> publishedFaults = List.of();
    private long diskHealthyNanos;
    private long archiveProgressCount;
    private long archiveProgressNanos;
    private long archiveRetryNanos;

    StorageMonitor(ReplicaHost host, List<Replica> replicas) {
        this.host = host;
        this.replicas = replicas;
    }

    SlowDiskDetector getSlowDiskDetector() {
        return slowDiskDetector;
    }

    boolean isDiskStalled() {
        return publishedFaults.contains(STALLED_DISK);
    }

    /** {@code logWritable} says whether the write-ahead log currently takes entries and completes its writes. */
    void checkStorage(boolean logWritable, long nowNanos) {
        faults.clear();
        checkDisk(logWritable, nowNanos);
        checkHistory();
        checkArchive(host.getArchive(), nowNanos);
        if (!faults.equals(publishedFaults)) {
            faults.stream()
                    .filter(fault -> publishedFaults.stream().noneMatch(known -> known.kind() == fault.kind()))
                    .forEach(fault -> LOGGER.warn("This node has a storage fault: {}", fault.description()));
            publishedFaults = List.copyOf(faults);
            host.getStatuses().publishFaults(host.getLoopContext().getAddress(), publishedFaults);
        }
    }

    private void checkDisk(boolean logWritable, long nowNanos) {
        boolean healthy = logWritable;
        for (Replica replica : replicas) {
            // A replica that fetches history fills the backlog on purpose.
            healthy &= replica.isFetchingSnapshot() || !replica.getHistory().isBacklogged();
        }
        if (healthy || diskHealthyNanos == 0) {
            diskHealthyNanos = nowNanos;
        } else if (nowNanos - diskHealthyNanos >= DISK_TIMEOUT_NANOS) {
            faults.add(STALLED_DISK);
            return;
        }
        slowDiskDetector.findFault(nowNanos).ifPresent(faults::add);
    }

    private void checkHistory() {
        replicas.stream()
                .flatMap(replica -> replica.describeHistoryGap().stream())
                .min(Comparator.comparing(StorageFault::kind))
                .ifPresent(faults::add);
    }

    private void checkArchive(HistoryArchive archive, long nowNanos) {
        if (!archive.hasPendingTasks() || archive.getProgressCount() != archiveProgressCount) {
            archiveProgressCount = archive.getProgressCount();
            archiveProgressNanos = nowNanos;
        }
        if (archive.hasPendingTasks()) {
            archiveRetryNanos = nowNanos + ARCHIVE_RETRY_NANOS;
        } else if (nowNanos >= archiveRetryNanos) {
            archiveRetryNanos = nowNanos + ARCHIVE_RETRY_NANOS;
            archive.retryFailedMoves();
        }
        if (nowNanos - archiveProgressNanos >= ARCHIVE_TIMEOUT_NANOS) {
            addArchiveFault("hangs");
        } else {
            archive.findMoveFailure().ifPresent(failure -> addArchiveFault("refuses files (" + failure + ")"));
        }
    }

    private void addArchiveFault(String symptom) {
        faults.add(new StorageFault(
                Kind.ARCHIVE_FAILED,
                "its archive " + symptom
                        + ", so expired segments accumulate in history/. Repair that volume, or free space on it."));
    }
}
