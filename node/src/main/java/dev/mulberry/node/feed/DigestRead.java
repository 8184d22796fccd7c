package dev.mulberry.node.feed;

import dev.mulberry.protocol.DigestEncoder;
import dev.mulberry.protocol.DigestQueryDecoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.RunningHash;
import dev.mulberry.storage.history.IndexAndHash;

/**
 * Computes the digest of the stable history up to a timestamp. The merge order is a function of the events, so each
 * origin log's last index and running hash at that timestamp identify the merged history without a scan.
 */
final class DigestRead {
    private final Cursor cut = new Cursor();
    private final MergedHistory history;
    private final QueryStep step;
    private final long queryId;
    private long throughTimestamp;
    private long digest = RunningHash.INITIAL;

    DigestRead(MergedHistory history, QueryStep step, DigestQueryDecoder query) {
        this.history = history;
        this.step = step;
        queryId = query.queryId();
        throughTimestamp = query.throughTimestamp();
    }

    void start() {
        history.getStableFrontier().findFrontier(this::findCut, failure -> step.sendReadFailure(queryId, failure));
    }

    private void findCut(long frontier) {
        if (throughTimestamp == 0) {
            throughTimestamp = frontier;
        }
        if (throughTimestamp > frontier) {
            history.getStableFrontier().requestAdvance(throughTimestamp);
            step.sendRejection(
                    queryId,
                    Reason.NOT_CAUGHT_UP,
                    "throughTimestamp " + throughTimestamp + " is after the frontier " + frontier);
        } else {
            new CutSearch(
                            history,
                            found -> {
                                cut.advanceTo(found);
                                readOrigin(0);
                            },
                            failure -> step.sendReadFailure(queryId, failure))
                    .findAtTimestamp(throughTimestamp);
        }
    }

    private void readOrigin(int origin) {
        if (origin < history.getOriginCount()) {
            addOrigin(origin, LogPosition.getIndex(cut.get(origin)));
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

    private void addOrigin(int origin, long index) {
        if (index > 0
                && index <= history.getLog(origin).getStartPosition().index()
                && history.getLastTimestamp(origin) > throughTimestamp) {
            // Archived events may be after the timestamp too.
            step.sendReadFailure(queryId, Reason.HISTORY_EXPIRED);
            return;
        }
        history.getLog(origin).readRunningHash(index, runningHash -> {
            if (runningHash.isEmpty()) {
                step.sendReadFailure(queryId, Reason.UNAVAILABLE);
                return;
            }
            digest = new IndexAndHash(index, runningHash.getAsLong()).extendDigest(digest);
            readOrigin(origin + 1);
        });
    }
}
