package dev.mulberry.node.runtime;

import dev.mulberry.raft.DiskSpace;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The free disk space of this node, which {@code DiskSpaceMonitor} writes, and that of the followers of each group that
 * it leads, which {@code ReplicaHost} writes. Thread-safe.
 */
public final class DiskSpaceState {
    private volatile boolean diskNearlyFull;
    private volatile boolean importPaused;
    private volatile boolean diskReserveExhausted;
    private final AtomicLong spareBytes = new AtomicLong();
    private final AtomicLong catchUpBudgetBytes = new AtomicLong();
    private final AtomicReferenceArray<DiskSpace> followerDiskSpaceByGroup =
            new AtomicReferenceArray<>(Collections.nCopies(Topology.CONTROL_GROUP + 1, DiskSpace.SUFFICIENT)
                    .toArray(DiskSpace[]::new));

    DiskSpaceState() {}

    /** Returns whether the remaining disk space is reserved for cancels. */
    public boolean isDiskNearlyFull() {
        return diskNearlyFull;
    }

    public void setDiskNearlyFull(boolean diskNearlyFull) {
        this.diskNearlyFull = diskNearlyFull;
    }

    /** Returns whether too little disk space is left for a snapshot that neither the log nor a peer needs. */
    public boolean isDiskReserveExhausted() {
        return diskReserveExhausted;
    }

    public void setDiskReserveExhausted(boolean diskReserveExhausted) {
        this.diskReserveExhausted = diskReserveExhausted;
    }

    /** Returns the space for history that no majority waits for, such as that of a new replica. It may be negative. */
    public long getSpareBytes() {
        return spareBytes.get();
    }

    /** Returns the space for the snapshots and events that a replica needs to count for a majority. */
    public long getCatchUpBudgetBytes() {
        return catchUpBudgetBytes.get();
    }

    public void setTransferBudgets(long newSpareBytes, long newCatchUpBudgetBytes) {
        spareBytes.set(newSpareBytes);
        catchUpBudgetBytes.set(newCatchUpBudgetBytes);
    }

    /** Counts received bytes against both budgets, until the next measurement. */
    public void recordTransfer(long byteCount) {
        spareBytes.addAndGet(-byteCount);
        catchUpBudgetBytes.addAndGet(-byteCount);
    }

    /** Returns whether so little disk space is left that the other sites' events must wait too. */
    public boolean isImportPaused() {
        return importPaused;
    }

    public void setImportPaused(boolean importPaused) {
        this.importPaused = importPaused;
    }

    /**
     * Like {@link #isDiskNearlyFull()}, but also if that holds for a follower without which this leader cannot commit.
     */
    public boolean isShardDiskNearlyFull(int shardId) {
        return diskNearlyFull || followerDiskSpaceByGroup.get(shardId) != DiskSpace.SUFFICIENT;
    }

    /**
     * Like {@link #isImportPaused()}, but also if that holds for a follower without which this leader cannot commit.
     */
    public boolean isShardImportPaused(int shardId) {
        return importPaused || followerDiskSpaceByGroup.get(shardId) == DiskSpace.CRITICAL;
    }

    public DiskSpace getDiskSpace() {
        if (importPaused) {
            return DiskSpace.CRITICAL;
        }
        return diskNearlyFull ? DiskSpace.LOW : DiskSpace.SUFFICIENT;
    }

    public void setFollowerDiskSpace(int group, DiskSpace diskSpace) {
        followerDiskSpaceByGroup.set(group, diskSpace);
    }
}
