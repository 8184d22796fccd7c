package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.raft.RaftGroup;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayQueue;

/** The unapplied entries of one leader whose answers a client awaits. A wrong index costs only latency. */
final class AwaitedEntries {
    private final LongArrayQueue indexes = new LongArrayQueue();

    /** For each entry, the arrival of its first request and then its proposal. */
    private final LongArrayQueue timesNanos = new LongArrayQueue();

    private final int group;
    private final RaftGroup raftGroup;
    private final LoopContext loop;
    private final LongConsumer commitWaitListener;
    private long previousEventIndex;

    /** @param commitWaitListener takes each entry's nanoseconds from proposal to application */
    AwaitedEntries(int group, RaftGroup raftGroup, LoopContext loop, LongConsumer commitWaitListener) {
        this.group = group;
        this.raftGroup = raftGroup;
        this.loop = loop;
        this.commitWaitListener = commitWaitListener;
    }

    void addLastEntry(long arrivalNanos, long nowNanos) {
        indexes.addLong(raftGroup.getLastIndex());
        timesNanos.addLong(arrivalNanos);
        timesNanos.addLong(nowNanos);
    }

    boolean hasCommittedEntry() {
        return !indexes.isEmpty() && indexes.peekLong() <= raftGroup.getCommitIndex();
    }

    /** {@code eventIndex} is the last applied event of the local origin log. */
    void removeAppliedEntries(long eventIndex, long nowNanos) {
        while (!indexes.isEmpty() && indexes.peekLong() <= raftGroup.getAppliedIndex()) {
            indexes.pollLong();
            long arrivalNanos = timesNanos.pollLong();
            long proposalNanos = timesNanos.pollLong();
            commitWaitListener.accept(nowNanos - proposalNanos);
            loop.traceEntry(group, previousEventIndex + 1, eventIndex, arrivalNanos, proposalNanos, nowNanos);
        }
        previousEventIndex = eventIndex;
    }

    void clear() {
        indexes.clear();
        timesNanos.clear();
    }
}
