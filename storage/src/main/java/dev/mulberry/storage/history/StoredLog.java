package dev.mulberry.storage.history;

import dev.mulberry.storage.CorruptDataException;
import dev.mulberry.storage.StorageFile;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.MutableInteger;
import org.jspecify.annotations.Nullable;

/**
 * The sealed blocks of one origin log on disk. All methods block; after construction only background tasks call them.
 */
final class StoredLog {
    /** The segment that holds the fetched part of a gap, and where it ends. */
    private record RepairSegment(Segment segment, IndexAndHash end, long fileBytes) {}

    /**
     * The log's new start, the gaps that verification found, and whether all segments that can expire now have done so.
     */
    record Expiry(IndexAndHash start, List<HistoryGap> newGaps, boolean isFinished) {}

    /** The last index that a verification has covered, and the gaps that it found. */
    record Verification(long lastIndex, List<HistoryGap> newGaps) {}

    private final SegmentDirectory directory;
    private final List<Segment> segments;
    private final HistorySettings settings;
    private final BlockScanner scanner;
    private final SegmentVerifier verifier;
    private final GapList gaps = new GapList();
    private final boolean hadExpiredSegments;
    private IndexAndHash lastPosition;

    /** The only field that the loop reads after construction. */
    private volatile int segmentCount;

    /** False if the last segment's file may not end at {@link #lastPosition}. */
    private boolean isLastSegmentAppendable;

    /** The last segment, open only while it has unsynced blocks. */
    private @Nullable StorageFile unsyncedFile;

    private @Nullable RepairSegment repair;

    /** The file of {@link #repair}, open only while it has unsynced blocks. */
    private @Nullable StorageFile unsyncedRepairFile;

    StoredLog(SegmentDirectory directory, HistorySettings settings, IndexAndHash expected) throws IOException {
        this.directory = directory;
        segments = directory.getSegments();
        this.settings = settings;
        scanner = new BlockScanner(settings.packer());
        verifier = new SegmentVerifier(directory, settings.packer());
        LogRecovery.Result recovery = new LogRecovery(directory, settings).recoverLog(expected);
        lastPosition = recovery.end();
        isLastSegmentAppendable = recovery.isLastSegmentAppendable();
        gaps.addAll(recovery.gaps().stream()
                .map(directory.getGapMarkers()::restoreCause)
                .toList());
        hadExpiredSegments = directory.hasExpiredSegments();
        if (!directory.isStartRecorded() && gaps.containsIndex(1)) {
            directory
                    .getRequestIndex()
                    .deleteRangesBefore(gaps.toList().getFirst().last().index());
        }
        trimRequestIndex();
        recordGaps();
    }

    int getSegmentCount() {
        return segmentCount;
    }

    String getName() {
        return directory.getLogName();
    }

    IndexAndHash getStartPosition() {
        return directory.getStartPosition();
    }

    boolean isStartRecorded() {
        return directory.isStartRecorded();
    }

    /** Returns whether segments awaited the archive when the log was opened. They outlast the removal of a replica. */
    boolean hadExpiredSegments() {
        return hadExpiredSegments;
    }

    @Nullable
    Segment findFirstSegment() {
        return segments.isEmpty() ? null : segments.getFirst();
    }

    RequestIndexer createRequestIndexer() {
        return new RequestIndexer(this, directory.getRequestIndex(), settings.getIndexedEventCount());
    }

    IndexAndHash getLastPosition() {
        return lastPosition;
    }

    List<HistoryGap> getGaps() {
        return gaps.toList();
    }

    void appendBlock(EventBatch block) throws IOException {
        if (segments.isEmpty()
                || !isLastSegmentAppendable
                || getWritableFile().getSizeBytes() >= settings.segmentBytes()) {
            syncBlocks();
            directory.startSegment(describeSegment(lastPosition, block));
            isLastSegmentAppendable = true;
            segmentCount = segments.size();
        }
        DirectBuffer stored = BlockCodec.encodeBlock(lastPosition, block, settings);
        StorageFile file = getWritableFile();
        file.write(file.getSizeBytes(), stored.byteArray(), 0, stored.capacity());
        lastPosition = block.getLastPosition();
    }

    /** Makes all appended and fetched blocks durable, and leaves no file open. */
    void syncBlocks() throws IOException {
        syncAndClose(unsyncedFile);
        unsyncedFile = null;
        syncRepair();
    }

    /**
     * Also records where the log starts, because after a snapshot the command log no longer reproduces its first
     * events.
     */
    void syncForSnapshot() throws IOException {
        syncBlocks();
        if (lastPosition.index() > 0 && !gaps.containsIndex(1)) {
            directory.recordStartPosition(getStartPosition());
        }
    }

    /** Continues the log after {@code gap}, which starts at its end. */
    void appendGap(HistoryGap gap) throws IOException {
        syncBlocks();
        directory.recordStartPosition(getStartPosition());
        gaps.addAll(List.of(gap));
        recordGaps();
        lastPosition = gap.last();
        isLastSegmentAppendable = false;
    }

    /** Moves the start back to the first event. {@code gap} ends at the current start. */
    void prependGap(HistoryGap gap) throws IOException {
        directory.getRequestIndex().deleteRangesBefore(gap.last().index());
        gaps.addAll(List.of(gap));
        recordGaps();
        directory.recordStartPosition(gap.previous());
    }

    void splitGap(IndexAndHash position) throws IOException {
        gaps.splitAt(position);
        recordGaps();
    }

    /**
     * Stores {@code block}, which holds the first events of the gap after {@code previous}. It is durable if it ends
     * the gap.
     */
    void fillGap(IndexAndHash previous, EventBatch block) throws IOException {
        directory.recordStartPosition(getStartPosition());
        DirectBuffer stored = BlockCodec.encodeBlock(previous, block, settings);
        if (repair != null && repair.end.equals(previous) && repair.fileBytes < settings.segmentBytes()) {
            if (unsyncedRepairFile == null) {
                unsyncedRepairFile = directory.openSegment(repair.segment);
            }
            unsyncedRepairFile.write(repair.fileBytes, stored.byteArray(), 0, stored.capacity());
            repair = new RepairSegment(repair.segment, block.getLastPosition(), repair.fileBytes + stored.capacity());
        } else {
            syncRepair();
            repair = new RepairSegment(describeSegment(previous, block), block.getLastPosition(), stored.capacity());
            directory.installSegment(repair.segment, Arrays.copyOf(stored.byteArray(), stored.capacity()));
            segmentCount = segments.size();
        }
        int gapCount = gaps.toList().size();
        gaps.removeRange(previous, block.getLastPosition());
        if (gaps.toList().size() < gapCount) {
            recordGaps();
        }
    }

    /**
     * Expires the events through {@code position}, which is the start of a segment, in a gap, or after the last event.
     */
    void expireThrough(IndexAndHash position) throws IOException {
        if (position.index() <= getStartPosition().index()) {
            return;
        }
        syncBlocks();
        repair = null;
        directory.recordStartPosition(position);
        while (!segments.isEmpty() && segments.getFirst().previous().index() < position.index()) {
            directory.expireFirstSegment(getEndPosition(0).index());
        }
        if (position.index() > lastPosition.index()) {
            lastPosition = position;
        }
        gaps.removeRange(IndexAndHash.START, position);
        trimRequestIndex();
        recordGaps();
    }

    /**
     * Expires the oldest segments whose events are all within both limits. Each is verified first, because nothing
     * repairs the archive. It stops at a gap, or after {@link HistorySettings#verifiedBytes} so that other tasks can
     * run.
     */
    Expiry expireSegments(long maxIndex, long maxTimestamp) throws IOException {
        IndexAndHash position = getStartPosition();
        long limitIndex =
                Math.min(maxIndex, gaps.findIntactEnd(position, lastPosition).index());
        List<HistoryGap> newGaps = List.of();
        long remainingBytes = settings.verifiedBytes();
        for (int index = 0; index + 1 < segments.size() && remainingBytes > 0; index++) {
            Segment segment = segments.get(index);
            Segment next = segments.get(index + 1);
            long lastIndex = next.previous().index();
            if (lastIndex > limitIndex || !next.followsTimestampsUpTo(maxTimestamp)) {
                break;
            }
            SegmentVerifier.Prefix prefix = readIntactSegment(segment, lastIndex);
            if (prefix == null) {
                newGaps = isolateDamage(index);
                break;
            }
            remainingBytes -= prefix.fileBytes();
            position = next.previous();
        }
        expireThrough(position);
        return new Expiry(position, newGaps, remainingBytes > 0);
    }

    /** Verifies the first segment that has events after {@code previousIndex}. */
    Verification verifyNextSegment(long previousIndex) throws IOException {
        for (int index = 0; index < segments.size(); index++) {
            long lastIndex = getEndPosition(index).index();
            if (lastIndex > previousIndex) {
                boolean isIntact = readIntactSegment(segments.get(index), lastIndex) != null;
                return new Verification(lastIndex, isIntact ? List.of() : isolateDamage(index));
            }
        }
        return new Verification(lastPosition.index(), List.of());
    }

    /** Advances {@code page} through part of one segment, and returns the gaps that this read has found. */
    List<HistoryGap> fillPage(HistoryPage page) throws IOException {
        if (page.getNextIndex() <= getStartPosition().index()) {
            page.setStatus(HistoryPage.Status.EXPIRED);
            return List.of();
        }
        skipOtherRequests(page);
        int segmentIndex = findSegmentIndex(page.getNextIndex());
        while (segmentIndex + 1 < segments.size() && canSkipTo(segments.get(segmentIndex + 1), page)) {
            page.skipThrough(segments.get(++segmentIndex).previous().index());
        }
        if (page.isFinished()) {
            return List.of();
        }
        // The read may have overtaken the task that appends a gap.
        if (gaps.containsIndex(page.getNextIndex()) || page.getQuery().fromIndex() > lastPosition.index()) {
            page.setStatus(HistoryPage.Status.UNAVAILABLE);
            return List.of();
        }
        if (page.getNextIndex() > lastPosition.index()) {
            return List.of();
        }
        if (directory.hasFile(segments.get(segmentIndex)) && tryScanSegment(segmentIndex, page)) {
            return List.of();
        }
        page.setStatus(HistoryPage.Status.UNAVAILABLE);
        return isolateDamage(segmentIndex);
    }

    private void skipOtherRequests(HistoryPage page) throws IOException {
        HistoryQuery query = page.getQuery();
        if (query.requestId() > 0 && query.accounts().size() <= 1) {
            // Unlike the set's iterator, forEachInt keeps no state in the set.
            MutableInteger account = new MutableInteger(HistoryEvent.NO_KEY);
            query.accounts().forEachInt(account::set);
            page.skipThrough(directory
                            .getRequestIndex()
                            .findFirstCandidate(
                                    page.getNextIndex(),
                                    settings.getIndexedEventCount(),
                                    account.get(),
                                    query.requestId())
                    - 1);
        }
    }

    /** Returns the last segment that starts at or before the event with {@code eventIndex}, or -1. */
    private int findSegmentIndex(long eventIndex) {
        Segment key = new Segment(new IndexAndHash(eventIndex - 1, 0), 0);
        int result = Collections.binarySearch(
                segments,
                key,
                Comparator.comparingLong(segment -> segment.previous().index()));
        return result >= 0 ? result : -result - 2;
    }

    private void trimRequestIndex() throws IOException {
        directory.getRequestIndex().retainRanges(getStartPosition().index(), lastPosition.index());
    }

    /** Returns null if the file of {@code segment} is missing, or is damaged at or before {@code lastIndex}. */
    private SegmentVerifier.@Nullable Prefix readIntactSegment(Segment segment, long lastIndex) throws IOException {
        SegmentVerifier.Prefix prefix = directory.hasFile(segment) ? verifier.readPrefix(segment, lastIndex) : null;
        return prefix != null && prefix.getLastIndex() >= lastIndex ? prefix : null;
    }

    /** Returns false if the scan has found damage. */
    private boolean tryScanSegment(int segmentIndex, HistoryPage page) throws IOException {
        try (BlockCursor cursor = directory.openCursor(segments.get(segmentIndex))) {
            scanner.scanBlocks(cursor, getEndPosition(segmentIndex).index(), page);
            return true;
        } catch (CorruptDataException _) {
            return false;
        }
    }

    private List<HistoryGap> isolateDamage(int segmentIndex) throws IOException {
        syncBlocks();
        repair = null;
        isLastSegmentAppendable &= segmentIndex < segments.size() - 1;
        List<HistoryGap> newGaps = verifier.isolateDamage(segments.get(segmentIndex), getEndPosition(segmentIndex));
        gaps.addAll(newGaps);
        recordGaps();
        return newGaps;
    }

    private void recordGaps() throws IOException {
        syncRepair();
        directory.getGapMarkers().recordGaps(gaps.toList());
        segmentCount = segments.size();
    }

    private void syncRepair() throws IOException {
        syncAndClose(unsyncedRepairFile);
        unsyncedRepairFile = null;
    }

    private static void syncAndClose(@Nullable StorageFile file) throws IOException {
        if (file != null) {
            file.sync();
            file.close();
        }
    }

    private IndexAndHash getEndPosition(int segmentIndex) {
        return gaps.findIntactEnd(
                segments.get(segmentIndex).previous(),
                segmentIndex + 1 < segments.size()
                        ? segments.get(segmentIndex + 1).previous()
                        : lastPosition);
    }

    private static Segment describeSegment(IndexAndHash previous, EventBatch firstBlock) {
        return new Segment(previous, firstBlock.getEvent(0, new HistoryEvent()).getTimestamp());
    }

    private static boolean canSkipTo(Segment segment, HistoryPage page) {
        long minTimestamp = page.getQuery().minTimestamp();
        return segment.previous().index() < page.getNextIndex()
                || (minTimestamp > Long.MIN_VALUE && segment.followsTimestampsUpTo(minTimestamp - 1));
    }

    private StorageFile getWritableFile() throws IOException {
        if (unsyncedFile == null) {
            unsyncedFile = directory.openSegment(segments.getLast());
        }
        return unsyncedFile;
    }
}
