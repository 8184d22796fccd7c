package dev.mulberry.node.feed;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventField;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Finds the cursor that separates the events up to a timestamp from the later ones. Single-use. */
final class CutSearch {
    private static final long FIRST_WINDOW_EVENT_COUNT = 64;
    private static final int MAX_PAGE_BYTES = 64 * 1024;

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
        searchOrigin(0, timestamp);
    }

    /**
     * Finds the cut of what {@code site} had logged or imported at {@code timestamp}. An event of another origin can
     * arrive long after its own timestamp, so it counts as earlier only if an earlier IMPORTED event of {@code site}
     * names it, if the engine has recorded its earlier arrival, or if it is archived.
     */
    void findAtArrivalTimestamp(int site, long timestamp) {
        findLastIndex(site, timestamp, 1, index -> {
            cut.setAll(origin -> history.findUnacknowledgedPosition(origin, timestamp))
                    .advanceTo(history.getStart())
                    .set(site, history.getPosition(site, index));
            if (history.getOriginCount() == 1) {
                callback.accept(cut);
            } else {
                searchImportsBackwards(site, index, FIRST_WINDOW_EVENT_COUNT);
            }
        });
    }

    /**
     * Finds the cut after which no event is archived. Retention ends each origin log at a different time, so a merge
     * from their own starts would have gaps.
     */
    void findCompleteSuffix() {
        findArchivedTimestamp(this::findAtTimestamp);
    }

    /**
     * Finds a timestamp that no archived event exceeds, or 0 if none is archived. It does not call the search's
     * callback.
     */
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

    private void searchOrigin(int origin, long timestamp) {
        if (origin == history.getOriginCount()) {
            callback.accept(cut);
            return;
        }
        findLastIndex(origin, timestamp, 1, index -> {
            cut.set(origin, history.getPosition(origin, index));
            searchOrigin(origin + 1, timestamp);
        });
    }

    /** Finds the last event of {@code origin} that is archived, or is not later than {@code timestamp}. */
    private void findLastIndex(int origin, long timestamp, long minIndex, LongConsumer consumer) {
        OriginLog log = history.getLog(origin);
        long fromIndex = Math.max(minIndex, log.getStartPosition().index() + 1);
        long lastIndex = log.getLastIndex();
        readLog(origin, HistoryQuery.ofRange(fromIndex, lastIndex, 1).withMinTimestamp(timestamp + 1), page -> {
            if (page.getEventCount() == 0 && page.getNextIndex() <= lastIndex) {
                findLastIndex(origin, timestamp, page.getNextIndex(), consumer);
            } else {
                consumer.accept(
                        page.getEventCount() == 0 ? lastIndex : page.getEvent(0).getIndex() - 1);
            }
        });
    }

    /**
     * Completes the cut from the last IMPORTED event up to {@code toIndex}. A log reads only forwards, so the windows
     * double.
     */
    private void searchImportsBackwards(int site, long toIndex, long windowEventCount) {
        long archivedIndex = history.getLog(site).getStartPosition().index();
        if (toIndex <= archivedIndex) {
            callback.accept(cut);
            return;
        }
        long fromIndex = Math.max(archivedIndex, toIndex - windowEventCount) + 1;
        scanImports(site, fromIndex, toIndex, () -> searchImportsBackwards(site, fromIndex - 1, 2 * windowEventCount));
    }

    /** Advances the cut by the IMPORTED events in a range, and completes it unless there is none. */
    private void scanImports(int site, long fromIndex, long toIndex, Runnable noMatchCallback) {
        HistoryQuery query = HistoryQuery.ofRange(fromIndex, toIndex, MAX_PAGE_BYTES)
                .withCondition(
                        event -> EventCodec.readType(event.getBuffer(), event.getOffset()) == EventType.IMPORTED);
        readLog(site, query, page -> {
            if (page.getEventCount() > 0) {
                advanceCut(page.getEvent(page.getEventCount() - 1));
            }
            Runnable endCallback = page.getEventCount() > 0 ? () -> callback.accept(cut) : noMatchCallback;
            if (page.getNextIndex() <= toIndex) {
                scanImports(site, page.getNextIndex(), toIndex, endCallback);
            } else {
                endCallback.run();
            }
        });
    }

    private void advanceCut(HistoryEvent encoded) {
        Event imported = new Event();
        int offset = encoded.getOffset();
        if (!EventCodec.decode(encoded.getBuffer(), offset, offset + encoded.getLength(), imported)) {
            throw new IllegalStateException("IMPORTED event at index=" + encoded.getIndex() + " is malformed");
        }
        for (int origin = 0; origin < history.getOriginCount(); origin++) {
            long position = history.getPosition(origin, imported.get(EventField.getIndexField(origin)));
            cut.set(origin, Math.max(cut.get(origin), position));
        }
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
