package dev.mulberry.raft;

import java.util.ArrayList;
import java.util.List;

/** The write-ahead log and snapshot of one {@link TestNode}. A record's position is its number, counted from 1. */
final class TestDisk {
    /** A state machine's commands together with the log prefix that they come from. */
    record Snapshot(SnapshotMetadata metadata, List<Long> commands) {
        static final Snapshot EMPTY = new Snapshot(SnapshotMetadata.EMPTY, List.of());
    }

    final List<byte[]> records = new ArrayList<>();
    int releasedCount;
    int durableCount;
    Snapshot snapshot = Snapshot.EMPTY;
    boolean damaged;

    /** Returns what a backup, or the disk after a power cut, holds. */
    TestDisk copyDurable() {
        TestDisk copy = new TestDisk();
        copy.records.addAll(records.subList(0, durableCount));
        copy.releasedCount = releasedCount;
        copy.durableCount = durableCount;
        copy.snapshot = snapshot;
        return copy;
    }

    /** Drops one record from the middle, as a reader does that skips a checksum failure. */
    void dropRecord(int index) {
        records.remove(index);
        truncateLog(durableCount - 1);
    }

    void truncateLog(int recordCount) {
        records.subList(recordCount, records.size()).clear();
        durableCount = recordCount;
        releasedCount = Math.min(releasedCount, recordCount);
    }
}
