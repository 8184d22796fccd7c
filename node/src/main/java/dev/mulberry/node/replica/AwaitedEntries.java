package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.TupleQueue;
import dev.mulberry.raft.RaftGroup;
import java.util.function.LongConsumer;

/** The unapplied entries of one leader whose answers a client awaits. A wrong index costs only latency. */
final class AwaitedEntries {
    private static final int MAX_ENTRIES_PER_STEP = 64;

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

    /**
     * Returns the index after which the committed entries can wait until the answers are sent, or
     * {@code Long.MAX_VALUE}.
     */
    long findApplyLimit() {
        long limitIndex = Long.MAX_VALUE;
        int tupleCount = Math.min(entries.getTupleCount(), MAX_ENTRIES_PER_STEP);
        for (int row = 0; row < tupleCount && entries.get(row, INDEX) <= raftGroup.getCommitIndex(); row++) {
            limitIndex = entries.get(row, INDEX);
        }
        return limitIndex;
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
