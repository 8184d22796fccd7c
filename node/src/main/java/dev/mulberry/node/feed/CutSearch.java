package dev.mulberry.node.feed;

import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Finds the cursor that separates the events up to a timestamp from the later ones. Single-use. */
final class CutSearch {
    private final Cursor cut = new Cursor();
    private final MergedHistory history;
    private final Consumer<Cursor> callback;
    private final Consumer<Reason> failureCallback;

    CutSearch(MergedHistory history, Consumer<Cursor> callback, Consumer<Reason> failureCallback) {
        this.history = history;
        this.callback = callback;
        this.failureCallback = failureCallback;
    }

    /** Archived events count as earlier, whatever their timestamps. */
    void findAtTimestamp(long timestamp) {
        searchOrigin(0, timestamp, 1);
    }

    /**
     * Finds the cut after which no event is archived. Retention ends each origin log at a different time, so a merge
     * from their own starts would have gaps.
     */
    void findCompleteSuffix() {
        findArchivedTimestamp(this::findAtTimestamp);
    }

    /** Finds a timestamp that no archived event exceeds, or 0 if none is archived. It does not call the search's callback. */
    void findArchivedTimestamp(LongConsumer consumer) {
        readFirstTimestamps(0, 0, consumer);
    }

    private void readFirstTimestamps(int origin, long maxArchivedTimestamp, LongConsumer consumer) {
        if (origin == history.getOriginCount()) {
            consumer.accept(maxArchivedTimestamp);
            return;
        }
        long firstIndex = history.getLog(origin).getStartPosition().index() + 1;
        if (firstIndex == 1) {
            readFirstTimestamps(origin + 1, maxArchivedTimestamp, consumer);
            return;
        }
        readLog(origin, HistoryQuery.ofRange(firstIndex, firstIndex, 1), page -> {
            long bound =
                    page.getEventCount() > 0 ? page.getEvent(0).getTimestamp() - 1 : history.getLastTimestamp(origin);
            readFirstTimestamps(origin + 1, Math.max(maxArchivedTimestamp, bound), consumer);
        });
    }

    private void searchOrigin(int origin, long timestamp, long minIndex) {
        if (origin == history.getOriginCount()) {
            callback.accept(cut);
            return;
        }
        OriginLog log = history.getLog(origin);
        long fromIndex = Math.max(minIndex, log.getStartPosition().index() + 1);
        long lastIndex = log.getLastIndex();
        readLog(origin, HistoryQuery.ofRange(fromIndex, lastIndex, 1).withMinTimestamp(timestamp + 1), page -> {
            if (page.getEventCount() == 0 && page.getNextIndex() <= lastIndex) {
                searchOrigin(origin, timestamp, page.getNextIndex());
            } else {
                long index =
                        page.getEventCount() == 0 ? lastIndex : page.getEvent(0).getIndex() - 1;
                cut.set(origin, history.getPosition(origin, index));
                searchOrigin(origin + 1, timestamp, 1);
            }
        });
    }

    private void readLog(int origin, HistoryQuery query, Consumer<HistoryPage> pageCallback) {
        history.getLog(origin).read(query, page -> {
            if (page.getStatus() == HistoryPage.Status.OK) {
                pageCallback.accept(page);
            } else {
                failureCallback.accept(MergedHistory.getFailure(page));
            }
        });
    }
}
