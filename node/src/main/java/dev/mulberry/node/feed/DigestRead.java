package dev.mulberry.node.feed;

import dev.mulberry.protocol.DigestEncoder;
import dev.mulberry.protocol.DigestQueryDecoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.RunningHash;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Computes the digest of the stable history up to a timestamp. The merge order is a function of the events, so each
 * origin log's last index and running hash at that timestamp identify the merged history without a scan.
 */
final class DigestRead {
    private final Cursor cut = new Cursor();
    private final MergedHistory history;
    private final QueryStep step;
    private final long queryId;
    private final long frontier;
    private final long throughTimestamp;
    private long digest = RunningHash.INITIAL;

    DigestRead(MergedHistory history, QueryStep step, DigestQueryDecoder query) {
        this.history = history;
        this.step = step;
        queryId = query.queryId();
        frontier = step.shard().getEngine().getFrontier();
        throughTimestamp = query.throughTimestamp() == 0 ? frontier : query.throughTimestamp();
    }

    void start() {
        if (throughTimestamp > frontier) {
            step.sendRejection(
                    queryId,
                    Reason.NOT_CAUGHT_UP,
                    "throughTimestamp " + throughTimestamp + " is after the frontier " + frontier);
        } else {
            readOrigin(0);
        }
    }

    private void readOrigin(int origin) {
        if (origin < history.getOriginCount()) {
            findCut(origin, history.getLog(origin).getStartPosition().index() + 1);
            return;
        }
        FrameWriter frames = new FrameWriter();
        DigestEncoder encoder = frames.beginFrame(new DigestEncoder())
                .queryId(queryId)
                .shard(step.getShardId())
                .throughTimestamp(throughTimestamp)
                .digest(digest);
        cut.writeTo(encoder::putCursor);
        history.getEnd().writeTo(encoder::putLiveCursor);
        frames.endFrame(encoder);
        step.sendLast(frames);
    }

    /** Searches from {@code fromIndex} for the first event after the timestamp. */
    private void findCut(int origin, long fromIndex) {
        OriginLog log = history.getLog(origin);
        long lastIndex = log.getLastIndex();
        log.read(HistoryQuery.ofRange(fromIndex, lastIndex, 1).withMinTimestamp(throughTimestamp + 1), page -> {
            if (page.getStatus() != HistoryPage.Status.OK) {
                step.sendReadFailure(queryId, MergedHistory.getFailure(page));
            } else if (page.getEventCount() > 0) {
                onLaterEventFound(origin, page.getEvent(0).getIndex());
            } else if (page.getNextIndex() > lastIndex) {
                addOrigin(origin, lastIndex);
            } else {
                findCut(origin, page.getNextIndex());
            }
        });
    }

    private void onLaterEventFound(int origin, long index) {
        long archivedIndex = history.getLog(origin).getStartPosition().index();
        if (archivedIndex > 0 && index <= archivedIndex + 1) {
            // Archived events may be after the timestamp too.
            step.sendReadFailure(queryId, Reason.HISTORY_EXPIRED);
        } else {
            addOrigin(origin, index - 1);
        }
    }

    private void addOrigin(int origin, long index) {
        cut.set(origin, history.getPosition(origin, index));
        history.getLog(origin).readRunningHash(index, runningHash -> {
            if (runningHash.isEmpty()) {
                step.sendReadFailure(queryId, Reason.UNAVAILABLE);
                return;
            }
            UnsafeBuffer words = new UnsafeBuffer(new byte[2 * Long.BYTES]);
            words.putLong(0, index, ByteOrder.LITTLE_ENDIAN);
            words.putLong(Long.BYTES, runningHash.getAsLong(), ByteOrder.LITTLE_ENDIAN);
            digest = RunningHash.extend(digest, words, 0, words.capacity());
            readOrigin(origin + 1);
        });
    }
}
