package dev.mulberry.node.feed;

import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.OriginLog;
import org.agrona.DirectBuffer;

/**
 * A shard's origin logs, addressed by client positions. {@link PageReader} merges their events. Confined to the shard's
 * loop.
 */
final class MergedHistory {
    private final Shard shard;
    private final StableFrontier stableFrontier;
    private final int originCount;
    private final PageReader pageReader;

    MergedHistory(Shard shard) {
        this.shard = shard;
        stableFrontier = new StableFrontier(shard, this);
        originCount = shard.getNodeContext().getTopology().getSiteCount();
        pageReader = new PageReader(shard, this);
    }

    int getOriginCount() {
        return originCount;
    }

    StableFrontier getStableFrontier() {
        return stableFrontier;
    }

    PageReader getPageReader() {
        return pageReader;
    }

    OriginLog getLog(int origin) {
        return shard.getHistory().getLog(origin);
    }

    long getPosition(int origin, long index) {
        return LogPosition.pack(shard.getEngine().getIncarnationAt(origin, index), index);
    }

    long getLastTimestamp(int origin) {
        return shard.getEngine().getLastTimestamp(origin);
    }

    /** Returns a position through which this site had imported {@code origin} at {@code timeNanos}, or the start. */
    long findUnacknowledgedPosition(int origin, long timeNanos) {
        return getPosition(origin, shard.getEngine().findUnacknowledgedIndex(origin, timeNanos));
    }

    long getEndPosition(int origin) {
        return origin < originCount ? getPosition(origin, getLog(origin).getLastIndex()) : LogPosition.START;
    }

    /** Returns the number of closed incarnations of all origins. */
    int countClosedLogs() {
        int closedCount = 0;
        for (int origin = 0; origin < originCount; origin++) {
            closedCount += shard.getEngine().getIncarnationAt(origin, Long.MAX_VALUE);
        }
        return closedCount;
    }

    Cursor getEnd() {
        return Cursor.of(this::getEndPosition);
    }

    /** Returns the cursor before the oldest events that retention has kept. */
    Cursor getStart() {
        Cursor start = new Cursor();
        for (int origin = 0; origin < originCount; origin++) {
            start.set(
                    origin,
                    getPosition(origin, getLog(origin).getStartPosition().index()));
        }
        return start;
    }

    LoggedEvent copyEvent(int origin, HistoryEvent event) {
        DirectBuffer bytes = BatchReader.copyBytes(event.getBuffer(), event.getOffset(), event.getLength());
        return new LoggedEvent(origin, getPosition(origin, event.getIndex()), event.getTimestamp(), bytes);
    }

    static Reason getFailure(HistoryPage page) {
        return switch (page.getStatus()) {
            case OK -> Reason.NONE;
            case EXPIRED -> Reason.HISTORY_EXPIRED;
            case UNAVAILABLE -> Reason.UNAVAILABLE;
        };
    }
}
