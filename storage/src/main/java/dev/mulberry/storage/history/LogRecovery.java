package dev.mulberry.storage.history;

import dev.mulberry.storage.StorageFile;
import dev.mulberry.storage.history.SegmentVerifier.Prefix;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Cuts an origin log's files back to a snapshot's position, and finds the gaps before it.
 *
 * <p>Events after the position may be torn, and replaying the command log produces them again. A crash at any step of
 * recovery leaves every intact event up to the position on disk.
 */
final class LogRecovery {
    /** Where the log ends, and whether a block may be appended to the file of its last segment. */
    record Result(IndexAndHash end, List<HistoryGap> gaps, boolean isLastSegmentAppendable) {}

    private final SegmentDirectory directory;
    private final HistorySettings settings;
    private final List<Segment> segments;
    private final SegmentVerifier verifier;
    private final List<HistoryGap> gaps = new ArrayList<>();

    LogRecovery(SegmentDirectory directory, HistorySettings settings) {
        this.settings = settings;
        this.directory = directory;
        segments = directory.getSegments();
        verifier = new SegmentVerifier(directory, settings.packer());
    }

    /**
     * The log then ends at {@code expected}, unless that is {@link IndexAndHash#UNKNOWN} or the files are another
     * log's.
     */
    Result recoverLog(IndexAndHash expected) throws IOException {
        removeSegmentsOutside(expected);
        IndexAndHash start = directory.getStartPosition();
        if (segments.isEmpty()) {
            IndexAndHash end = expected.equals(IndexAndHash.UNKNOWN) ? start : expected;
            if (end.index() > start.index()) {
                directory.recordStartPosition(start);
                gaps.add(new HistoryGap(start, end));
            }
            return new Result(end, gaps, false);
        }
        if (segments.getFirst().previous().index() > start.index()) {
            gaps.add(new HistoryGap(start, segments.getFirst().previous()));
        } else if (expected.index() > 0) {
            directory.recordStartPosition(start);
        }
        syncSegment(segments.getLast());
        Prefix prefix = verifier.readPrefix(segments.getLast(), expected.index());
        verifyOlderSegments(settings.verifiedBytes() - prefix.fileBytes());
        return prefix.getLastIndex() < expected.index() ? recoverShortLog(expected) : cutLog(prefix, expected);
    }

    private void removeSegmentsOutside(IndexAndHash expected) throws IOException {
        long startIndex = directory.getStartPosition().index();
        while (!segments.isEmpty() && segments.getFirst().previous().index() < startIndex) {
            long lastIndex = segments.size() > 1 ? segments.get(1).previous().index() : startIndex;
            directory.expireFirstSegment(
                    verifier.readPrefix(segments.getFirst(), lastIndex).getLastIndex());
        }
        while (!segments.isEmpty() && segments.getLast().previous().index() > expected.index()) {
            directory.deleteSegment(segments.getLast());
        }
        if (startIndex > expected.index()) {
            directory.recordStartPosition(expected);
        }
    }

    /**
     * Verifies the segments before the last one, newest first: {@code budgetBytes} of them, and each that precedes a
     * marked gap.
     */
    private void verifyOlderSegments(long budgetBytes) throws IOException {
        long verifiedBytes = 0;
        List<Segment> original = List.copyOf(segments);
        for (int i = original.size() - 2; i >= 0; i--) {
            IndexAndHash end = original.get(i + 1).previous();
            if (directory
                    .getGapMarkers()
                    .mayEndWithin(original.get(i).previous().index(), end.index())) {
                // Its marker may be deleted now, so the blocks that a killed process fetched must be durable.
                syncSegment(original.get(i));
            } else if (verifiedBytes >= budgetBytes) {
                continue;
            }
            Prefix prefix = verifier.readPrefix(original.get(i), end.index());
            verifiedBytes += prefix.fileBytes();
            if (prefix.getLastIndex() < end.index()) {
                gaps.addAll(verifier.isolateDamage(original.get(i), end));
            }
        }
    }

    private void syncSegment(Segment segment) throws IOException {
        try (StorageFile file = directory.openSegment(segment)) {
            file.sync();
        }
    }

    private Result recoverShortLog(IndexAndHash expected) throws IOException {
        gaps.addAll(verifier.isolateDamage(segments.getLast(), expected));
        if (expected.equals(IndexAndHash.UNKNOWN)) {
            return new Result(gaps.removeLast().previous(), gaps, false);
        }
        return !gaps.isEmpty() && gaps.getLast().last().equals(expected)
                ? new Result(expected, gaps, false)
                : cutLog(verifier.readPrefix(segments.getLast(), expected.index()), expected);
    }

    private Result cutLog(Prefix prefix, IndexAndHash expected) throws IOException {
        if (prefix.getLastIndex() < expected.index()) {
            throw new IOException(
                    "history/" + directory.getLogName() + " fails intermittently after index " + prefix.getLastIndex());
        }
        EventBatch partialBlock = prefix.partialBlock();
        boolean endsWithBlock = partialBlock.getEventCount() == 0;
        if (!expected.equals(endsWithBlock ? prefix.position() : partialBlock.getLastPosition())) {
            // The files belong to another log, so no prefix of them can be trusted.
            while (!segments.isEmpty()) {
                directory.quarantineSegment(segments.getFirst());
            }
            directory.recordStartPosition(IndexAndHash.START);
            return new Result(IndexAndHash.START, List.of(), false);
        }
        if (endsWithBlock) {
            try (StorageFile file = directory.openSegment(segments.getLast())) {
                file.truncate(prefix.fileBytes());
                file.sync();
            }
        } else {
            // Rewriting the block in place could tear it. A new segment that starts with it hides the old copy instead.
            Segment segment = prefix.fileBytes() == 0
                    ? segments.getLast()
                    : new Segment(
                            prefix.position(),
                            partialBlock.getEvent(0, new HistoryEvent()).getTimestamp());
            DirectBuffer stored = BlockCodec.encodeBlock(prefix.position(), partialBlock, settings);
            directory.installSegment(segment, Arrays.copyOf(stored.byteArray(), stored.capacity()));
        }
        return new Result(expected, gaps, true);
    }
}
