package dev.mulberry.node.feed;

import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.LogPageEncoder;
import dev.mulberry.protocol.LogQueryDecoder;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import org.agrona.ExpandableArrayBuffer;

/** Reads one page of an origin log for a backup, as the events are stored, and from the archive if necessary. */
final class LogPageRead {
    /** A page counts 40 bytes besides each event's own, which leaves room in a chunk for its last event. */
    private static final int MAX_PAGE_BYTES = Protocol.MAX_CHUNK_BYTES - (4 << 10);

    private final MergedHistory history;
    private final QueryStep step;
    private final long queryId;
    private final int origin;
    private final long fromIndex;
    private final long toIndex;

    LogPageRead(MergedHistory history, QueryStep step, LogQueryDecoder query) {
        this.history = history;
        this.step = step;
        queryId = query.queryId();
        origin = query.origin();
        fromIndex = query.fromIndex();
        toIndex = query.toIndex();
    }

    void start() {
        OriginLog log = history.getLog(origin);
        long archivedIndex = log.getStartPosition().index();
        int maxBytes = step.shard().getNodeContext().getSettings().scaleSize(MAX_PAGE_BYTES, 1024);
        if (fromIndex <= archivedIndex) {
            log.readArchived(
                    HistoryQuery.ofRange(fromIndex, Math.min(toIndex, archivedIndex), maxBytes), this::sendPage);
        } else {
            // Retention can archive the events before the read runs.
            log.read(HistoryQuery.ofRange(fromIndex, toIndex, maxBytes), page -> {
                if (page.getStatus() == HistoryPage.Status.EXPIRED && page.getEventCount() == 0) {
                    step.sendReadFailure(queryId, Reason.UNAVAILABLE);
                } else {
                    sendPage(page);
                }
            });
        }
    }

    private void sendPage(HistoryPage page) {
        if (page.getEventCount() == 0 && page.getStatus() == HistoryPage.Status.EXPIRED) {
            step.sendRejection(
                    queryId,
                    Reason.HISTORY_EXPIRED,
                    "the leader of shard " + step.getShardId() + " lacks event " + fromIndex + " in archive/"
                            + step.getShardId() + "-" + origin
                            + "; copy the archived files back, or use another --site");
            return;
        }
        if (page.getEventCount() == 0 && page.getStatus() != HistoryPage.Status.OK) {
            step.sendReadFailure(queryId, Reason.UNAVAILABLE);
            return;
        }
        ExpandableArrayBuffer events = new ExpandableArrayBuffer();
        int length = 0;
        long lastHash = 0;
        for (int row = 0; row < page.getEventCount(); row++) {
            HistoryEvent event = page.getEvent(row);
            events.putBytes(length, event.getBuffer(), event.getOffset(), event.getLength());
            length += event.getLength();
            lastHash = event.getRunningHash();
        }
        FrameWriter frames = new FrameWriter();
        frames.endFrame(frames.beginFrame(new LogPageEncoder())
                .queryId(queryId)
                .lastHash(lastHash)
                .putEvents(events, 0, length));
        step.sendLast(frames);
    }
}
