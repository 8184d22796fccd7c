package dev.mulberry.simulator.runtime;

import dev.mulberry.raft.RaftGroup;
import dev.mulberry.raft.RaftStatus;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/** What an operator who has seen every fault knows about a node's disk. It never reads the continuity record. */
final class DiskProvenance {
    /** The groups for which the disk may lack something that the node has acknowledged. */
    private final Set<Integer> outdatedGroups = new HashSet<>();

    /** The groups in which the node may have voted or acknowledged since this disk was installed. */
    private final Set<Integer> activeGroups = new HashSet<>();

    private long nextBatchNumber;

    /** Returns the provenance of a disk that replaces this one. */
    DiskProvenance createSuccessor(int[] groups) {
        DiskProvenance successor = new DiskProvenance();
        successor.nextBatchNumber = nextBatchNumber;
        Arrays.stream(groups).forEach(successor.outdatedGroups::add);
        return successor;
    }

    /**
     * Returns whether the log, which replay has ended before {@code replayedNextBatchNumber}, has every synced batch.
     */
    boolean recordStart(long replayedNextBatchNumber, int[] groups) {
        boolean isComplete = replayedNextBatchNumber >= nextBatchNumber;
        if (!isComplete) {
            Arrays.stream(groups).forEach(outdatedGroups::add);
        }
        nextBatchNumber = replayedNextBatchNumber;
        return isComplete;
    }

    void recordSync(long syncedNextBatchNumber) {
        nextBatchNumber = syncedNextBatchNumber;
    }

    void recordReplica(int group, RaftGroup replica) {
        if (!activeGroups.contains(group) && replica.getStatus().role() != RaftStatus.RoleName.RECOVERING) {
            activeGroups.add(group);
        }
        if (replica.isRecovered()) {
            outdatedGroups.remove(group);
        }
    }

    /** Accounts for what the node did on {@code interimDisk}, while this disk was not installed. */
    void recordAbsence(DiskProvenance interimDisk) {
        outdatedGroups.addAll(interimDisk.activeGroups);
    }

    long getNextBatchNumber() {
        return nextBatchNumber;
    }

    boolean isOutdated(int group) {
        return outdatedGroups.contains(group);
    }
}
