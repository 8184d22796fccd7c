package dev.mulberry.node.replica;

import dev.mulberry.node.reference.RestrictionVersion;
import dev.mulberry.node.replica.TransferMessage.ArchiveMissing;
import dev.mulberry.node.replica.TransferMessage.ArchiveRequest;
import dev.mulberry.node.replica.TransferMessage.CoverageAnswer;
import dev.mulberry.node.replica.TransferMessage.CoverageRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryData;
import dev.mulberry.node.replica.TransferMessage.HistoryExpired;
import dev.mulberry.node.replica.TransferMessage.HistoryMissing;
import dev.mulberry.node.replica.TransferMessage.HistoryRequest;
import dev.mulberry.node.replica.TransferMessage.HistoryUnavailable;
import dev.mulberry.node.replica.TransferMessage.SnapshotData;
import dev.mulberry.node.replica.TransferMessage.SnapshotOffer;
import dev.mulberry.node.replica.TransferMessage.SnapshotRequest;
import dev.mulberry.node.replica.codec.ArchiveMissingDecoder;
import dev.mulberry.node.replica.codec.ArchiveMissingEncoder;
import dev.mulberry.node.replica.codec.ArchiveRequestDecoder;
import dev.mulberry.node.replica.codec.ArchiveRequestEncoder;
import dev.mulberry.node.replica.codec.CoverageAnswerDecoder;
import dev.mulberry.node.replica.codec.CoverageAnswerEncoder;
import dev.mulberry.node.replica.codec.CoverageRequestDecoder;
import dev.mulberry.node.replica.codec.CoverageRequestEncoder;
import dev.mulberry.node.replica.codec.HistoryDataDecoder;
import dev.mulberry.node.replica.codec.HistoryDataEncoder;
import dev.mulberry.node.replica.codec.HistoryExpiredDecoder;
import dev.mulberry.node.replica.codec.HistoryExpiredEncoder;
import dev.mulberry.node.replica.codec.HistoryMissingDecoder;
import dev.mulberry.node.replica.codec.HistoryMissingEncoder;
import dev.mulberry.node.replica.codec.HistoryRequestDecoder;
import dev.mulberry.node.replica.codec.HistoryRequestEncoder;
import dev.mulberry.node.replica.codec.HistoryUnavailableDecoder;
import dev.mulberry.node.replica.codec.HistoryUnavailableEncoder;
import dev.mulberry.node.replica.codec.MessageHeaderDecoder;
import dev.mulberry.node.replica.codec.MessageHeaderEncoder;
import dev.mulberry.node.replica.codec.SnapshotDataDecoder;
import dev.mulberry.node.replica.codec.SnapshotDataEncoder;
import dev.mulberry.node.replica.codec.SnapshotOfferDecoder;
import dev.mulberry.node.replica.codec.SnapshotOfferEncoder;
import dev.mulberry.node.replica.codec.SnapshotRequestDecoder;
import dev.mulberry.node.replica.codec.SnapshotRequestEncoder;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.IndexAndHash;
import dev.mulberry.storage.snapshot.SnapshotChunk;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes and decodes {@link TransferMessage}s. They are off the order path, so it allocates freely. */
final class TransferCodec {
    private TransferCodec() {}

    /** Writes {@code message} at the start of {@code buffer} and returns its length. */
    static int encode(TransferMessage message, MutableDirectBuffer buffer) {
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        return switch (message) {
            case SnapshotRequest(long minIndex, long fileOffset) ->
                new SnapshotRequestEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .minIndex(minIndex)
                        .fileOffset(fileOffset)
                        .limit();
            case SnapshotOffer(long minIndex) ->
                new SnapshotOfferEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .minIndex(minIndex)
                        .limit();
            case SnapshotData(SnapshotChunk chunk, long referenceVersion, RestrictionVersion restrictions) ->
                new SnapshotDataEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .snapshotId(chunk.snapshotId())
                        .totalBytes(chunk.totalBytes())
                        .fileOffset(chunk.offset())
                        .referenceVersion(referenceVersion)
                        .restrictionSequenceA(restrictions.sequenceA())
                        .restrictionSequenceB(restrictions.sequenceB())
                        .restrictionSequenceC(restrictions.sequenceC())
                        .putBytes(chunk.bytes(), 0, chunk.bytes().length)
                        .limit();
            case HistoryRequest(HistoryRange range, int windowPageCount) ->
                new HistoryRequestEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .origin((short) range.origin())
                        .fromIndex(range.fromIndex())
                        .toIndex(range.toIndex())
                        .windowPageCount((short) windowPageCount)
                        .limit();
            case ArchiveRequest(HistoryRange range) ->
                new ArchiveRequestEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .origin((short) range.origin())
                        .fromIndex(range.fromIndex())
                        .toIndex(range.toIndex())
                        .limit();
            case HistoryUnavailable(int origin, long fromIndex, IndexAndHash gapEnd) ->
                new HistoryUnavailableEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .origin((short) origin)
                        .fromIndex(fromIndex)
                        .gapEndIndex(gapEnd.index())
                        .runningHash(gapEnd.runningHash())
                        .limit();
            case ArchiveMissing(int origin) ->
                new ArchiveMissingEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .origin((short) origin)
                        .limit();
            case HistoryData data ->
                encodeHistory(data, new HistoryDataEncoder().wrapAndApplyHeader(buffer, 0, header));
            case HistoryExpired(int origin, IndexAndHash start) ->
                new HistoryExpiredEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .origin((short) origin)
                        .startIndex(start.index())
                        .runningHash(start.runningHash())
                        .limit();
            case HistoryMissing(int origin, IndexAndHash firstStored) ->
                new HistoryMissingEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .origin((short) origin)
                        .firstStoredIndex(firstStored.index())
                        .runningHash(firstStored.runningHash())
                        .limit();
            case CoverageRequest _ ->
                new CoverageRequestEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .limit();
            case CoverageAnswer answer ->
                encodeCoverage(answer, new CoverageAnswerEncoder().wrapAndApplyHeader(buffer, 0, header));
        };
    }

    /** Returns the message, or null if it is malformed. Its events are views of {@code buffer}. */
    static @Nullable TransferMessage decode(DirectBuffer buffer, int offset, int length) {
        try {
            return decodeMessage(new UnsafeBuffer(buffer, offset, length));
        } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
            return null;
        }
    }

    private static int encodeHistory(HistoryData data, HistoryDataEncoder encoder) {
        HistoryDataEncoder.EventsEncoder events = encoder.origin((short) data.origin())
                .firstIndex(data.events().getFirst().getIndex())
                .eventsCount(data.events().size());
        for (HistoryEvent event : data.events()) {
            events.next()
                    .runningHash(event.getRunningHash())
                    .timestamp(event.getTimestamp())
                    .firstAccount(event.getFirstAccount())
                    .secondAccount(event.getSecondAccount())
                    .instrument(event.getInstrument())
                    .putBytes(event.getBuffer(), event.getOffset(), event.getLength());
        }
        return encoder.limit();
    }

    private static @Nullable TransferMessage decodeMessage(DirectBuffer message) {
        MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(message, 0);
        return switch (header.templateId()) {
            case SnapshotRequestDecoder.TEMPLATE_ID -> {
                var decoder = new SnapshotRequestDecoder().wrapAndApplyHeader(message, 0, header);
                yield decoder.fileOffset() < 0 ? null : new SnapshotRequest(decoder.minIndex(), decoder.fileOffset());
            }
            case SnapshotOfferDecoder.TEMPLATE_ID ->
                new SnapshotOffer(new SnapshotOfferDecoder()
                        .wrapAndApplyHeader(message, 0, header)
                        .minIndex());
            case SnapshotDataDecoder.TEMPLATE_ID ->
                decodeSnapshot(new SnapshotDataDecoder().wrapAndApplyHeader(message, 0, header));
            case HistoryRequestDecoder.TEMPLATE_ID -> {
                var decoder = new HistoryRequestDecoder().wrapAndApplyHeader(message, 0, header);
                yield new HistoryRequest(
                        decodeRange(decoder.origin(), decoder.fromIndex(), decoder.toIndex()),
                        decoder.windowPageCount());
            }
            case ArchiveRequestDecoder.TEMPLATE_ID -> {
                var decoder = new ArchiveRequestDecoder().wrapAndApplyHeader(message, 0, header);
                yield new ArchiveRequest(decodeRange(decoder.origin(), decoder.fromIndex(), decoder.toIndex()));
            }
            case HistoryUnavailableDecoder.TEMPLATE_ID -> {
                var decoder = new HistoryUnavailableDecoder().wrapAndApplyHeader(message, 0, header);
                yield new HistoryUnavailable(
                        decoder.origin(),
                        decoder.fromIndex(),
                        new IndexAndHash(decoder.gapEndIndex(), decoder.runningHash()));
            }
            case ArchiveMissingDecoder.TEMPLATE_ID ->
                new ArchiveMissing(new ArchiveMissingDecoder()
                        .wrapAndApplyHeader(message, 0, header)
                        .origin());
            case HistoryDataDecoder.TEMPLATE_ID ->
                decodeHistory(new HistoryDataDecoder().wrapAndApplyHeader(message, 0, header));
            case HistoryExpiredDecoder.TEMPLATE_ID -> {
                var decoder = new HistoryExpiredDecoder().wrapAndApplyHeader(message, 0, header);
                yield new HistoryExpired(
                        decoder.origin(), new IndexAndHash(decoder.startIndex(), decoder.runningHash()));
            }
            case HistoryMissingDecoder.TEMPLATE_ID -> {
                var decoder = new HistoryMissingDecoder().wrapAndApplyHeader(message, 0, header);
                yield new HistoryMissing(
                        decoder.origin(), new IndexAndHash(decoder.firstStoredIndex(), decoder.runningHash()));
            }
            case CoverageRequestDecoder.TEMPLATE_ID -> {
                new CoverageRequestDecoder().wrapAndApplyHeader(message, 0, header);
                yield new CoverageRequest();
            }
            case CoverageAnswerDecoder.TEMPLATE_ID ->
                decodeCoverage(new CoverageAnswerDecoder().wrapAndApplyHeader(message, 0, header));
            default -> null;
        };
    }

    private static int encodeCoverage(CoverageAnswer answer, CoverageAnswerEncoder encoder) {
        CoverageAnswerEncoder.RangesEncoder ranges = encoder.includesEverySite(
                        (short) (answer.sources().includesEverySite() ? 1 : 0))
                .rangesCount(answer.ranges().size());
        for (HistoryRange range : answer.ranges()) {
            ranges.next()
                    .origin((short) range.origin())
                    .fromIndex(range.fromIndex())
                    .toIndex(range.toIndex());
        }
        CoverageAnswerEncoder.ArchivedRangesEncoder archivedRanges =
                encoder.archivedRangesCount(answer.archivedRanges().size());
        for (HistoryRange range : answer.archivedRanges()) {
            archivedRanges.next().origin((short) range.origin()).toIndex(range.toIndex());
        }
        CoverageAnswerEncoder.SourcesEncoder sources =
                encoder.sourcesCount(answer.sources().nodeIds().size());
        answer.sources().nodeIds().forEach(nodeId -> sources.next().nodeId(nodeId));
        return encoder.limit();
    }

    private static CoverageAnswer decodeCoverage(CoverageAnswerDecoder decoder) {
        List<HistoryRange> ranges = new ArrayList<>();
        decoder.ranges().forEach(range -> ranges.add(decodeRange(range.origin(), range.fromIndex(), range.toIndex())));
        List<HistoryRange> archivedRanges = new ArrayList<>();
        decoder.archivedRanges().forEach(range -> archivedRanges.add(decodeRange(range.origin(), 1, range.toIndex())));
        List<Integer> nodeIds = new ArrayList<>();
        decoder.sources().forEach(source -> nodeIds.add(source.nodeId()));
        return new CoverageAnswer(
                ranges, archivedRanges, new CrossSiteSources(nodeIds, decoder.includesEverySite() != 0));
    }

    private static HistoryRange decodeRange(int origin, long fromIndex, long toIndex) {
        if (fromIndex < 1 || toIndex < fromIndex) {
            throw new IllegalArgumentException("invalid range: fromIndex=" + fromIndex + " toIndex=" + toIndex);
        }
        return new HistoryRange(origin, fromIndex, toIndex);
    }

    private static SnapshotData decodeSnapshot(SnapshotDataDecoder decoder) {
        DirectBuffer view = new UnsafeBuffer();
        decoder.wrapBytes(view);
        byte[] bytes = new byte[view.capacity()];
        view.getBytes(0, bytes);
        return new SnapshotData(
                new SnapshotChunk(decoder.snapshotId(), decoder.totalBytes(), decoder.fileOffset(), bytes),
                decoder.referenceVersion(),
                new RestrictionVersion(
                        decoder.restrictionSequenceA(),
                        decoder.restrictionSequenceB(),
                        decoder.restrictionSequenceC()));
    }

    private static @Nullable HistoryData decodeHistory(HistoryDataDecoder decoder) {
        List<HistoryEvent> events = new ArrayList<>();
        for (HistoryDataDecoder.EventsDecoder event : decoder.events()) {
            DirectBuffer bytes = new UnsafeBuffer();
            event.wrapBytes(bytes);
            events.add(new HistoryEvent()
                    .setPosition(decoder.firstIndex() + events.size(), event.runningHash())
                    .setTimestamp(event.timestamp())
                    .setKeys(event.firstAccount(), event.secondAccount(), event.instrument())
                    .setBytes(bytes, 0, bytes.capacity()));
        }
        return events.isEmpty() ? null : new HistoryData(decoder.origin(), events);
    }
}
