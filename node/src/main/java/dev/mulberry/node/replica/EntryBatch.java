package dev.mulberry.node.replica;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A copy of committed entries, which is applied in steps. Each entry follows its length. */
final class EntryBatch {
    private final ExpandableArrayBuffer entries = new ExpandableArrayBuffer();

    /** Has the class of the log's chunks, so that the state machine's decoders are compiled for one class. */
    private final UnsafeBuffer entriesView = new UnsafeBuffer();

    private int sizeBytes;
    private int appliedOffset;
    private int announcedOffset;

    void clear() {
        sizeBytes = 0;
        appliedOffset = 0;
        announcedOffset = 0;
    }

    void addEntry(DirectBuffer entry, int offset, int length) {
        entries.putInt(sizeBytes, length);
        entries.putBytes(sizeBytes + Integer.BYTES, entry, offset, length);
        sizeBytes += Integer.BYTES + length;
    }

    int getRemainingBytes() {
        return sizeBytes - appliedOffset;
    }

    /** Applies entries until they reach {@code minBytes} or none is left. */
    void applyEntries(ReplicatedStateMachine stateMachine, int minBytes) {
        entriesView.wrap(entries);
        int endOffset = appliedOffset + Math.min(minBytes, getRemainingBytes());
        while (appliedOffset < endOffset) {
            if (appliedOffset == announcedOffset) {
                announceEntries(stateMachine);
            }
            int length = entries.getInt(appliedOffset);
            stateMachine.apply(entriesView, appliedOffset + Integer.BYTES, length);
            appliedOffset += Integer.BYTES + length;
        }
    }

    private void announceEntries(ReplicatedStateMachine stateMachine) {
        boolean acceptsMore = true;
        while (acceptsMore && announcedOffset < sizeBytes) {
            int length = entries.getInt(announcedOffset);
            acceptsMore = stateMachine.announceEntry(entriesView, announcedOffset + Integer.BYTES, length);
            announcedOffset += Integer.BYTES + length;
        }
    }
}
