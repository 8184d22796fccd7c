package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.storage.RunningHash;
import dev.mulberry.storage.history.EventBatch;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryGap;
import dev.mulberry.storage.history.OriginLog;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Stores fetched and replayed events in the origin logs of one group, after checking them against each log's hash
 * chain.
 */
final class HistoryWriter {
    private final int group;

    HistoryWriter(int group) {
        this.group = group;
    }

    /**
     * Appends those of the consecutive {@code events} that follow the log's last one, and returns whether there were
     * any.
     */
    boolean appendSuccessors(int origin, OriginLog log, List<HistoryEvent> events) {
        long previousLastIndex = log.getLastIndex();
        for (HistoryEvent event : events) {
            if (event.getIndex() == log.getLastIndex() + 1) {
                verifySuccessor(origin, log.getRunningHash(), event);
                log.append(event);
            }
        }
        return log.getLastIndex() > previousLastIndex;
    }

    /** Stores the events with which a gap starts, and returns whether there were any. */
    boolean fillGaps(int origin, OriginLog log, IntFunction<HistoryEvent> eventsByRow, int eventCount) {
        boolean hasStoredEvents = false;
        for (HistoryGap gap : log.getGaps()) {
            EventBatch block = copyGapPrefix(origin, gap, eventsByRow, eventCount);
            if (block.getEventCount() > 0) {
                log.fillGap(gap, block);
                hasStoredEvents = true;
            }
        }
        return hasStoredEvents;
    }

    void verifyHash(int origin, HistoryEvent event, long storedHash) {
        if (event.getRunningHash() != storedHash) {
            throw new IllegalStateException("the stored history of shard " + group + ", origin "
                    + NodeId.formatSiteName(origin) + ", differs from the group's at index " + event.getIndex()
                    + "; start this node on an empty data directory");
        }
    }

    private EventBatch copyGapPrefix(
            int origin, HistoryGap gap, IntFunction<HistoryEvent> eventsByRow, int eventCount) {
        EventBatch block = new EventBatch();
        long runningHash = gap.previous().runningHash();
        for (int row = 0; row < eventCount; row++) {
            HistoryEvent event = eventsByRow.apply(row);
            if (event.getIndex() == gap.getFirstIndex() + block.getEventCount()
                    && event.getIndex() <= gap.last().index()) {
                verifySuccessor(origin, runningHash, event);
                if (event.getIndex() == gap.last().index()) {
                    verifyHash(origin, event, gap.last().runningHash());
                }
                runningHash = event.getRunningHash();
                block.add(event);
            }
        }
        return block;
    }

    private void verifySuccessor(int origin, long previousHash, HistoryEvent event) {
        verifyHash(
                origin,
                event,
                RunningHash.extend(previousHash, event.getBuffer(), event.getOffset(), event.getLength()));
    }
}
