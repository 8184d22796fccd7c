package dev.mulberry.raft;

import dev.mulberry.raft.codec.EntriesRecordDecoder;
import dev.mulberry.raft.codec.EntriesRecordEncoder;
import dev.mulberry.raft.codec.HardStateRecordDecoder;
import dev.mulberry.raft.codec.HardStateRecordEncoder;
import dev.mulberry.raft.codec.LossRecordDecoder;
import dev.mulberry.raft.codec.LossRecordEncoder;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * Writes the hard state (term, vote, removal and loss of the log) and the log's entries to the write-ahead log, tracks
 * what is durable, and replays the records at start. Every change that can shorten the log goes through this class.
 *
 * <p>Invariant: {@code baseIndex <= durableIndex <= writtenIndex <= lastIndex}. The hard state is written before any
 * entry of its term, so a durable entry implies a durable term.
 */
final class PersistentState {
    static final long BOOTSTRAP_TERM = 1;

    private static final long UNWRITTEN = Long.MAX_VALUE;

    private final RaftHost host;
    private final RaftLog log;
    private final int maxBatchBytes;
    private final RaftCodecs codecs;
    private final PendingWrites pendingWrites = new PendingWrites();

    private long term;
    private int votedFor = RaftGroup.NO_NODE;
    private SnapshotMetadata removal = SnapshotMetadata.EMPTY;
    private boolean logLost;
    private boolean writtenLogLost;
    private long hardStatePosition = Long.MIN_VALUE;
    private long durablePosition = Long.MIN_VALUE;
    private long writtenIndex;
    private long durableIndex;

    PersistentState(RaftHost host, RaftLog log, RaftCodecs codecs, int maxBatchBytes) {
        this.codecs = codecs;
        this.host = host;
        this.log = log;
        this.maxBatchBytes = maxBatchBytes;
        markLogReplayed();
    }

    static byte[] createBootstrapRecord(Configuration configuration) {
        RaftCodecs codecs = new RaftCodecs();
        RaftLog log = new RaftLog(RaftSettings.MIN_CHUNK_BYTES, codecs.cursor, SnapshotMetadata.EMPTY);
        log.appendConfiguration(BOOTSTRAP_TERM, configuration);
        log.advanceCommitIndex(1);
        int length = encodeEntries(codecs, log, 0, 1);
        return Arrays.copyOf(codecs.output.byteArray(), length);
    }

    static byte[] createLossRecord() {
        RaftCodecs codecs = new RaftCodecs();
        int length = encodeLoss(codecs, /* lost= */ true);
        return Arrays.copyOf(codecs.output.byteArray(), length);
    }

    boolean isLogLost() {
        return logLost;
    }

    void setLogLost(boolean lost) {
        if (lost != logLost) {
            logLost = lost;
            hardStatePosition = UNWRITTEN;
        }
    }

    long getTerm() {
        return term;
    }

    int getVotedFor() {
        return votedFor;
    }

    long getWrittenIndex() {
        return writtenIndex;
    }

    long getDurableIndex() {
        return durableIndex;
    }

    /** Returns the committed prefix that last removed this replica. It covers every entry that was dropped then. */
    SnapshotMetadata getRemoval() {
        return removal;
    }

    /** Returns the most up-to-date prefix that this replica holds durably or dropped on its removal. */
    SnapshotMetadata describeDurablePrefix() {
        SnapshotMetadata prefix = log.describePrefix(durableIndex);
        return prefix.getPosition().isAtLeast(removal.getPosition()) ? prefix : removal;
    }

    boolean isHardStateDurable() {
        return hardStatePosition <= durablePosition;
    }

    boolean hasPendingWrites() {
        return !isHardStateDurable() || durableIndex < log.getLastIndex();
    }

    void setTermAndVote(long newTerm, int newVotedFor) {
        if (newTerm == term && newVotedFor == votedFor) {
            return;
        }
        if (newTerm < term || (newTerm == term && votedFor != RaftGroup.NO_NODE)) {
            throw new IllegalStateException("vote for " + newVotedFor + " in term " + newTerm + " after a vote for "
                    + votedFor + " in term " + term);
        }
        term = newTerm;
        votedFor = newVotedFor;
        hardStatePosition = UNWRITTEN;
    }

    /** Calls {@link RaftLog#mergeEntries}, after which the entries that it replaced no longer count as written. */
    long mergeEntries(long previousIndex, long previousTerm, DirectBuffer entries) {
        long unchangedIndex = log.findLastUnchangedIndex(previousIndex, entries);
        long endIndex = log.mergeEntries(previousIndex, previousTerm, entries);
        if (endIndex >= 0) {
            forgetWritesAfter(unchangedIndex);
        }
        return endIndex;
    }

    void installSnapshot(SnapshotMetadata snapshot) {
        if (log.containsEntry(snapshot.index(), snapshot.term())) {
            log.discardThrough(snapshot.index());
        } else {
            log.resetTo(snapshot);
            forgetWritesAfter(snapshot.index());
        }
        writtenIndex = Math.max(writtenIndex, snapshot.index());
        durableIndex = Math.max(durableIndex, snapshot.index());
    }

    void dropLog(SnapshotMetadata newRemoval) {
        log.resetTo(SnapshotMetadata.EMPTY);
        forgetWritesAfter(0);
        removal = newRemoval;
        hardStatePosition = UNWRITTEN;
    }

    /** Writes whatever changed, and returns false if the write-ahead log had no capacity for all of it. */
    boolean writeChanges() {
        if (hardStatePosition == UNWRITTEN) {
            hardStatePosition = writeHardState();
        }
        while (writtenIndex < log.getLastIndex()) {
            if (!host.hasCapacityForEntries()) {
                return false;
            }
            long endIndex = log.findBatchEnd(writtenIndex, log.getLastIndex(), maxBatchBytes);
            long position = writeRecord(encodeEntries(codecs, log, writtenIndex, endIndex));
            writtenIndex = endIndex;
            pendingWrites.addWrite(position, endIndex);
        }
        return true;
    }

    /** Writes second copies of the hard state and of the written entries after {@code index}. */
    void rewriteAfter(long index) {
        writeHardState();
        for (long previousIndex = index; previousIndex < writtenIndex; ) {
            long endIndex = log.findBatchEnd(previousIndex, writtenIndex, maxBatchBytes);
            writeRecord(encodeEntries(codecs, log, previousIndex, endIndex));
            previousIndex = endIndex;
        }
    }

    void onDurable(long position) {
        durablePosition = Math.max(durablePosition, position);
        durableIndex = Math.max(durableIndex, pendingWrites.removeWritesThrough(durablePosition));
    }

    /**
     * Restores one record, and returns false if it is malformed. Entries that do not continue the log are skipped: they
     * were superseded by the snapshot, or they follow damage and the leader sends them again.
     */
    boolean replayRecord(DirectBuffer record, int offset, int length) {
        MessageBounds frame = codecs.frame;
        return switch (frame.readTemplateId(record, offset, length)) {
            case HardStateRecordDecoder.TEMPLATE_ID ->
                replayHardState(new HardStateRecordDecoder().wrapAndApplyHeader(record, offset, frame.header));
            case EntriesRecordDecoder.TEMPLATE_ID ->
                replayEntries(new EntriesRecordDecoder().wrapAndApplyHeader(record, offset, frame.header));
            case LossRecordDecoder.TEMPLATE_ID -> {
                logLost = new LossRecordDecoder()
                                .wrapAndApplyHeader(record, offset, frame.header)
                                .lost()
                        != 0;
                writtenLogLost = logLost;
                yield true;
            }
            default -> false;
        };
    }

    private boolean replayHardState(HardStateRecordDecoder record) {
        DirectBuffer payload = codecs.frame.getPayload();
        SnapshotMetadata recordedRemoval = SnapshotMetadata.decodeOrNull(payload, 0, payload.capacity());
        if (recordedRemoval == null) {
            return false;
        }
        removal = recordedRemoval;
        if (record.term() >= term) {
            term = record.term();
            votedFor = record.votedFor();
        }
        return true;
    }

    private boolean replayEntries(EntriesRecordDecoder record) {
        DirectBuffer entries = codecs.frame.getPayload();
        if (!codecs.cursor.isWellFormed(record.previousIndex(), record.previousTerm(), entries, Long.MAX_VALUE)) {
            return false;
        }
        long endIndex = log.mergeEntries(record.previousIndex(), record.previousTerm(), entries);
        log.advanceCommitIndex(Math.min(record.commitIndex(), endIndex));
        markLogReplayed();
        return true;
    }

    private void markLogReplayed() {
        writtenIndex = log.getLastIndex();
        durableIndex = writtenIndex;
        if (log.getTerm(writtenIndex) > term) {
            term = log.getTerm(writtenIndex);
            votedFor = RaftGroup.NO_NODE;
        }
    }

    private void forgetWritesAfter(long index) {
        if (index >= writtenIndex) {
            return;
        }
        writtenIndex = index;
        durableIndex = Math.min(durableIndex, index);
        pendingWrites.limitIndexes(index);
    }

    private long writeHardState() {
        if (logLost || writtenLogLost) {
            writeRecord(encodeLoss(codecs, logLost));
            writtenLogLost = logLost;
        }
        byte[] removalBytes = removal.toBytes();
        return writeRecord(new HardStateRecordEncoder()
                .wrapAndApplyHeader(codecs.output, 0, codecs.header)
                .term(term)
                .votedFor(votedFor)
                .putRemoval(removalBytes, 0, removalBytes.length)
                .limit());
    }

    private long writeRecord(int length) {
        return host.persist(codecs.output, 0, length);
    }

    /** Encodes a record into the output of {@code codecs}, and returns its length. */
    private static int encodeEntries(RaftCodecs codecs, RaftLog log, long previousIndex, long endIndex) {
        EntriesRecordEncoder record = codecs.entriesEncoder
                .wrapAndApplyHeader(codecs.output, 0, codecs.header)
                .previousIndex(previousIndex)
                .previousTerm(log.getTerm(previousIndex))
                .commitIndex(log.getCommitIndex());
        return log.copyBatch(previousIndex, endIndex, codecs.output, record.limit());
    }

    private static int encodeLoss(RaftCodecs codecs, boolean lost) {
        return new LossRecordEncoder()
                .wrapAndApplyHeader(codecs.output, 0, codecs.header)
                .lost((short) (lost ? 1 : 0))
                .limit();
    }
}
