package dev.mulberry.node.replica;

import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.snapshot.SnapshotChunk;
import java.util.List;

/** A message of state transfer. The replica that lacks state pulls it, so a lost message costs only a retry. */
sealed interface TransferMessage {
    /** Asks for part of a snapshot at or after {@code minIndex}. A {@code minIndex} of 0 asks for an offer. */
    record SnapshotRequest(long minIndex, long fileOffset) implements TransferMessage {}

    /** Names the index from which the leader's retained log continues. A snapshot there is being written. */
    record SnapshotOffer(long minIndex) implements TransferMessage {}

    /**
     * {@code referenceVersion} and {@code restrictions} are those of the sender's reference data, which another site
     * needs.
     */
    record SnapshotData(SnapshotChunk chunk, long referenceVersion, RestrictionVersion restrictions)
            implements TransferMessage {}

    /**
     * Asks for {@code range}, with at most {@code windowPageCount} unacknowledged pages. It acknowledges the pages
     * before the range.
     */
    record HistoryRequest(HistoryRange range, int windowPageCount) implements TransferMessage {}

    /** Like {@link HistoryRequest}, with a window of one page, for expired events of a gap. */
    record ArchiveRequest(HistoryRange range) implements TransferMessage {}

    /**
     * Answers a {@link HistoryRequest} whose first event the sender cannot read now. Its stored events continue after
     * {@code gapEnd}, which is {@link IndexAndHash#UNKNOWN} if it has no later one.
     */
    record HistoryUnavailable(int origin, long fromIndex, IndexAndHash gapEnd) implements TransferMessage {}

    /** Answers an {@link ArchiveRequest} for events that the archive lacks. */
    record ArchiveMissing(int origin) implements TransferMessage {}

    /** At least one event, with consecutive indexes. */
    record HistoryData(int origin, List<HistoryEvent> events) implements TransferMessage {}

    /** Says that retention has archived the events up to {@code start}. */
    record HistoryExpired(int origin, IndexAndHash start) implements TransferMessage {}

    /**
     * Says that the sender lacks the events up to {@code firstStored} and has no record that they have expired. The
     * position is {@link IndexAndHash#UNKNOWN} if it stores no event.
     */
    record HistoryMissing(int origin, IndexAndHash firstStored) implements TransferMessage {}

    /** Asks a member of the group which events it holds. */
    record CoverageRequest() implements TransferMessage {}

    /**
     * Answers a {@link CoverageRequest}.
     *
     * @param ranges the events that the sender holds outside its archive
     * @param archivedRanges the events before the start of each log, which its archive may hold
     * @param sources its sources at other sites, if it leads
     */
    record CoverageAnswer(List<HistoryRange> ranges, List<HistoryRange> archivedRanges, CrossSiteSources sources)
            implements TransferMessage {}
}
