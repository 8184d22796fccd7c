package dev.mulberry.raft;

import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The entries in memory: those after the base index, through the last index.
 *
 * <p>Invariant: {@code baseIndex <= appliedIndex <= commitIndex <= lastIndex}.
 */
final class RaftLog {
    /** The result of {@link #mergeEntries} when this log lacks the entry that precedes the batch. */
    static final long MISMATCH = -1;

    /** The result of {@link #mergeEntries} when the batch contradicts a committed entry. */
    static final long COMMITTED_CONFLICT = -2;

    private static final int INITIAL_SLOT_COUNT = 16;

    // The words of a slot.
    private static final int TERM = 0;
    private static final int END_POSITION = 1;
    private static final int SLOT_WORDS = 2;

    private final ChunkedBytes bytes;
    private final ExpandableArrayBuffer splitEntry = new ExpandableArrayBuffer();

    /** Has the class of a chunk, so that the state machine's decoders are compiled for one class. */
    private final UnsafeBuffer splitEntryView = new UnsafeBuffer();

    private final EntryCursor cursor;

    /** The configuration in effect at the base, then each later configuration entry. */
    private final List<SnapshotMetadata> configurations = new ArrayList<>();

    /** A ring with a slot for each index from the base through the last. */
    private long[] slots = new long[INITIAL_SLOT_COUNT * SLOT_WORDS];

    private long baseIndex;
    private long appliedIndex;
    private long commitIndex;
    private long lastIndex;

    // Copies from the slots of baseIndex and appliedIndex, which are too old to be in the processor's cache.
    private long basePosition;
    private long appliedPosition;

    /** The entries from {@link #lastTermIndex} on have this term, so the steady state reads no slot for it. */
    private long lastTerm;

    private long lastTermIndex;

    /** {@code cursor} may be shared with other logs of this thread. */
    RaftLog(int chunkBytes, EntryCursor cursor, SnapshotMetadata base) {
        bytes = new ChunkedBytes(chunkBytes);
        this.cursor = cursor;
        resetTo(base);
    }

    long getBaseIndex() {
        return baseIndex;
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    long getCommitIndex() {
        return commitIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getTerm(long index) {
        return index >= lastTermIndex && index <= lastIndex ? lastTerm : readSlot(index, TERM);
    }

    EntryId getPosition(long index) {
        return new EntryId(getTerm(index), index);
    }

    EntryId getLastPosition() {
        return getPosition(lastIndex);
    }

    /** Returns the newest configuration, which is in effect even before it commits. */
    Configuration getConfiguration() {
        return configurations.getLast().configuration();
    }

    boolean isConfigurationCommitted() {
        return configurations.getLast().index() <= commitIndex;
    }

    SnapshotMetadata describePrefix(long index) {
        int newest = configurations.size() - 1;
        while (configurations.get(newest).index() > index) {
            newest--;
        }
        return new SnapshotMetadata(
                index, getTerm(index), configurations.get(newest).configuration());
    }

    /** Returns the size of the entries after {@code previousIndex}, through {@code endIndex}. */
    long countBytes(long previousIndex, long endIndex) {
        return getEndPosition(endIndex) - getEndPosition(previousIndex);
    }

    /** Returns the size of the entries after the applied index, through {@code endIndex}. */
    long countUnappliedBytes(long endIndex) {
        return getEndPosition(endIndex) - appliedPosition;
    }

    /** Returns the size of the applied entries. */
    long getRetainedBytes() {
        return appliedPosition - basePosition;
    }

    /** Returns the last index of a batch after {@code previousIndex} that has one entry or fits {@code maxBytes}. */
    long findBatchEnd(long previousIndex, long maxIndex, int maxBytes) {
        return Math.max(
                previousIndex + 1, findLastAtMost(END_POSITION, getEndPosition(previousIndex) + maxBytes, maxIndex));
    }

    /**
     * Returns the last index up to {@code maxIndex} that is before the base or whose term is at most {@code maxTerm}.
     */
    long findPossibleMatch(long maxIndex, long maxTerm) {
        return maxIndex < baseIndex ? maxIndex : findLastAtMost(TERM, maxTerm, Math.min(maxIndex, lastIndex));
    }

    /** Writes a batch as an SBE variable-length field at {@code offset}, and returns the offset after it. */
    int copyBatch(long previousIndex, long endIndex, MutableDirectBuffer destination, int offset) {
        int length = Math.toIntExact(countBytes(previousIndex, endIndex));
        destination.putInt(offset, length, ByteOrder.LITTLE_ENDIAN);
        bytes.copyBytes(getEndPosition(previousIndex), length, destination, offset + Integer.BYTES);
        return offset + Integer.BYTES + length;
    }

    void appendCommand(long term, DirectBuffer command, int offset, int length) {
        appendEntry(term, EntryCursor.COMMAND, command, offset, length);
    }

    void appendConfiguration(long term, Configuration configuration) {
        SnapshotMetadata metadata = new SnapshotMetadata(lastIndex + 1, term, configuration);
        byte[] payload = metadata.toBytes();
        appendEntry(term, EntryCursor.CONFIGURATION, new UnsafeBuffer(payload), 0, payload.length);
        configurations.add(metadata);
    }

    /**
     * Adds the entries of a well-formed batch that this log lacks, replacing any suffix that conflicts with them.
     *
     * @return the batch's last index, {@link #MISMATCH} or {@link #COMMITTED_CONFLICT}
     */
    long mergeEntries(long previousIndex, long previousTerm, DirectBuffer entries) {
        if (!containsEntry(previousIndex, previousTerm)) {
            return previousIndex <= commitIndex ? COMMITTED_CONFLICT : MISMATCH;
        }
        long index = previousIndex;
        for (cursor.wrap(entries, 0); cursor.hasEntry(); cursor.advance()) {
            index++;
            if (containsEntry(index, cursor.getTerm())) {
                continue;
            }
            if (index <= commitIndex) {
                return COMMITTED_CONFLICT;
            }
            if (index <= lastIndex) {
                truncateAfter(index - 1);
            }
            SnapshotMetadata metadata = cursor.decodeConfiguration();
            if (metadata == null) {
                appendCommand(cursor.getTerm(), entries, cursor.getPayloadOffset(), cursor.getPayloadLength());
            } else {
                appendConfiguration(cursor.getTerm(), metadata.configuration());
            }
        }
        return index;
    }

    /** Returns the last index that {@link #mergeEntries} would leave unchanged, if the batch matches this log. */
    long findLastUnchangedIndex(long previousIndex, DirectBuffer entries) {
        long index = previousIndex;
        for (cursor.wrap(entries, 0); cursor.hasEntry() && index < lastIndex; cursor.advance()) {
            if (!containsEntry(index + 1, cursor.getTerm())) {
                return index;
            }
            index++;
        }
        return lastIndex;
    }

    /** Returns whether this log has the entry. Entries before the base are committed, so they are taken to match. */
    boolean containsEntry(long index, long term) {
        return index < baseIndex || (index <= lastIndex && getTerm(index) == term);
    }

    void advanceCommitIndex(long index) {
        if (index > lastIndex) {
            throw new IllegalStateException("commit index " + index + " is after the last index " + lastIndex);
        }
        commitIndex = Math.max(commitIndex, index);
    }

    /**
     * Passes one batch of committed commands, through {@code maxIndex} at most, to {@code host}, which may append to
     * this log meanwhile.
     */
    void applyBatch(RaftHost host, int maxBytes, long maxIndex) {
        long lastAllowedIndex = Math.min(maxIndex, commitIndex);
        if (appliedIndex >= lastAllowedIndex) {
            return;
        }
        long endIndex = findBatchEnd(appliedIndex, lastAllowedIndex, maxBytes);
        long announcedIndex = appliedIndex;
        while (appliedIndex < endIndex) {
            if (announcedIndex <= appliedIndex && endIndex - appliedIndex > 1) {
                announcedIndex = announceCommands(host, endIndex);
            }
            moveCursorTo(++appliedIndex);
            appliedPosition = getEndPosition(appliedIndex);
            if (cursor.isCommand()) {
                host.apply(appliedIndex, cursor.getBuffer(), cursor.getPayloadOffset(), cursor.getPayloadLength());
            }
        }
    }

    /** Announces unapplied commands, through {@code endIndex} at most, and returns the last one's index. */
    private long announceCommands(RaftHost host, long endIndex) {
        long index = appliedIndex;
        boolean acceptsMore = true;
        while (acceptsMore && index < endIndex) {
            moveCursorTo(++index);
            acceptsMore = !cursor.isCommand()
                    || host.announceCommand(cursor.getBuffer(), cursor.getPayloadOffset(), cursor.getPayloadLength());
        }
        return index;
    }

    private void moveCursorTo(long index) {
        long position = getEndPosition(index - 1);
        int length = (int) (getEndPosition(index) - position);
        if (length <= bytes.countContiguousBytes(position)) {
            cursor.wrap(bytes.getChunk(position), bytes.getChunkOffset(position));
        } else {
            bytes.copyBytes(position, length, splitEntry, 0);
            splitEntryView.wrap(splitEntry);
            cursor.wrap(splitEntryView, 0);
        }
    }

    /** Returns the highest base index that keeps at least {@code byteCount} of the applied entries. */
    long findBaseRetaining(int byteCount) {
        return Math.max(baseIndex, findLastAtMost(END_POSITION, appliedPosition - byteCount, appliedIndex));
    }

    /** Discards the entries through {@code index}, whose effects the state machine holds. */
    void discardThrough(long index) {
        basePosition = getEndPosition(index);
        appliedPosition = Math.max(appliedPosition, basePosition);
        bytes.discardBefore(basePosition);
        while (configurations.size() > 1 && configurations.get(1).index() <= index) {
            configurations.removeFirst();
        }
        baseIndex = index;
        lastTermIndex = Math.max(lastTermIndex, index);
        appliedIndex = Math.max(appliedIndex, index);
        commitIndex = Math.max(commitIndex, index);
    }

    /** Discards every entry and continues after {@code base}. */
    void resetTo(SnapshotMetadata base) {
        basePosition = bytes.getEndPosition();
        appliedPosition = basePosition;
        bytes.discardBefore(basePosition);
        configurations.clear();
        configurations.add(base);
        baseIndex = base.index();
        appliedIndex = baseIndex;
        commitIndex = baseIndex;
        lastIndex = baseIndex;
        lastTermIndex = Long.MAX_VALUE;
        fillLastSlot(base.term());
    }

    private void appendEntry(long term, byte type, DirectBuffer payload, int offset, int length) {
        if ((lastIndex - baseIndex + 1) * SLOT_WORDS == slots.length) {
            slots = doubleRing(slots);
        }
        bytes.appendBytes(cursor.encodeHeader(term, type, length), 0, EntryCursor.HEADER_BYTES);
        bytes.appendBytes(payload, offset, length);
        lastIndex++;
        fillLastSlot(term);
    }

    private void fillLastSlot(long term) {
        if (term != lastTerm || lastTermIndex > lastIndex) {
            lastTerm = term;
            lastTermIndex = lastIndex;
        }
        int slot = getSlot(lastIndex);
        slots[slot + TERM] = term;
        slots[slot + END_POSITION] = bytes.getEndPosition();
    }

    private void truncateAfter(long index) {
        bytes.truncateAt(getEndPosition(index));
        lastIndex = index;
        lastTermIndex = Long.MAX_VALUE;
        while (configurations.getLast().index() > index) {
            configurations.removeLast();
        }
    }

    /**
     * Searches one ascending {@code word} of the slots up to {@code maxIndex}. Returns {@code baseIndex - 1} if all
     * exceed {@code limit}.
     */
    private long findLastAtMost(int word, long limit, long maxIndex) {
        if (readSlot(maxIndex, word) <= limit) {
            return maxIndex;
        }
        long low = baseIndex - 1;
        long high = maxIndex;
        while (high - low > 1) {
            long middle = low + (high - low) / 2;
            if (readSlot(middle, word) <= limit) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private long getEndPosition(long index) {
        return index == lastIndex ? bytes.getEndPosition() : readSlot(index, END_POSITION);
    }

    private long readSlot(long index, int word) {
        return slots[getSlot(index) + word];
    }

    private int getSlot(long index) {
        if (index < baseIndex || index > lastIndex) {
            throw createRangeError(index);
        }
        return (int) (index * SLOT_WORDS) & (slots.length - 1);
    }

    private IllegalStateException createRangeError(long index) {
        return new IllegalStateException("index " + index + " is outside the log " + baseIndex + ".." + lastIndex);
    }

    /** With both halves equal to the old ring, every index finds its value under the wider mask. */
    private static long[] doubleRing(long[] ring) {
        long[] doubled = new long[ring.length * 2];
        System.arraycopy(ring, 0, doubled, 0, ring.length);
        System.arraycopy(ring, 0, doubled, ring.length, ring.length);
        return doubled;
    }
}
