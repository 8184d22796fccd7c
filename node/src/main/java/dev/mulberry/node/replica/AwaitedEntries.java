package dev.mulberry.node.replica;

import dev.mulberry.raft.RaftGroup;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayQueue;

/** The unapplied entries of one leader whose answers a client awaits. A wrong index costs only latency. */
final class AwaitedEntries {
    private final LongArrayQueue indexes = new LongArrayQueue();
    private final LongArrayQueue proposalTimesNanos = new LongArrayQueue();
    private final RaftGroup raftGroup;
    private final LongConsumer commitWaitListener;

    /** @param commitWaitListener takes each entry's nanoseconds from proposal to application */
    AwaitedEntries(RaftGroup raftGroup, LongConsumer commitWaitListener) {
        this.raftGroup = raftGroup;
        this.commitWaitListener = commitWaitListener;
    }

    void addLastEntry(long nowNanos) {
        indexes.addLong(raftGroup.getLastIndex());
        proposalTimesNanos.addLong(nowNanos);
    }

    boolean hasCommittedEntry() {
        return !indexes.isEmpty() && indexes.peekLong() <= raftGroup.getCommitIndex();
    }

    void removeAppliedEntries(long nowNanos) {
        while (!indexes.isEmpty() && indexes.peekLong() <= raftGroup.getAppliedIndex()) {
            indexes.pollLong();
            commitWaitListener.accept(nowNanos - proposalTimesNanos.pollLong());
        }
    }

    void clear() {
        indexes.clear();
        proposalTimesNanos.clear();
    }
}
