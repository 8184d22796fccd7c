package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.TupleQueue;
import dev.mulberry.raft.RaftGroup;
import java.util.function.LongConsumer;

/** The unapplied entries of one leader whose answers a client awaits. A wrong index costs only latency. */
final class AwaitedEntries {
    // The columns of entries.
    private static final int INDEX = 0;
    private static final int FIRST_ARRIVAL_NANOS = 1;
    private static final int PROPOSAL_NANOS = 2;

    private final TupleQueue entries = new TupleQueue(3);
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
        entries.addTuple()
                .setLast(INDEX, raftGroup.getLastIndex())
                .setLast(FIRST_ARRIVAL_NANOS, arrivalNanos)
                .setLast(PROPOSAL_NANOS, nowNanos);
    }

    boolean hasCommittedEntry() {
        return !entries.isEmpty() && entries.getFirst(INDEX) <= raftGroup.getCommitIndex();
    }

    /** {@code eventIndex} is the last applied event of the local origin log. */
    void removeAppliedEntries(long eventIndex, long nowNanos) {
        while (!entries.isEmpty() && entries.getFirst(INDEX) <= raftGroup.getAppliedIndex()) {
            long arrivalNanos = entries.getFirst(FIRST_ARRIVAL_NANOS);
            long proposalNanos = entries.getFirst(PROPOSAL_NANOS);
            entries.removeFirst();
            commitWaitListener.accept(nowNanos - proposalNanos);
            loop.traceEntry(group, previousEventIndex + 1, eventIndex, arrivalNanos, proposalNanos, nowNanos);
        }
        previousEventIndex = eventIndex;
    }

    void clear() {
        entries.clear();
    }
}
