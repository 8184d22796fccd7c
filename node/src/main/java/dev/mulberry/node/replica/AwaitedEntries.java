package dev.mulberry.node.replica;

import dev.mulberry.raft.RaftGroup;
import org.agrona.collections.LongArrayQueue;

/** The unapplied entries of one leader whose answers a client awaits. A wrong index costs only latency. */
final class AwaitedEntries {
    private final LongArrayQueue indexes = new LongArrayQueue();
    private final RaftGroup raftGroup;

    AwaitedEntries(RaftGroup raftGroup) {
        this.raftGroup = raftGroup;
    }

    void addLastEntry() {
        removeAppliedEntries();
        indexes.addLong(raftGroup.getLastIndex());
    }

    boolean hasCommittedEntry() {
        removeAppliedEntries();
        return !indexes.isEmpty() && indexes.peekLong() <= raftGroup.getCommitIndex();
    }

    void clear() {
        indexes.clear();
    }

    private void removeAppliedEntries() {
        while (!indexes.isEmpty() && indexes.peekLong() <= raftGroup.getAppliedIndex()) {
            indexes.pollLong();
        }
    }
}
