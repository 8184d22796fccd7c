package dev.mulberry.node.feed;

import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads pages of a {@link MergedHistory}, in history order. Callbacks run on the shard's loop. */
final class PageReader {
    /** The cost of scanning and merging one full page, in rows of the work budget. */
    static final int MAX_ROWS_PER_PAGE = 2048;

    /** Recent events are scanned on the loop, this many per origin and page. */
    private static final int MAX_SYNCHRONOUS_EVENT_COUNT = 8192;

    /** The last page of a replay must fit a transport message, after a batch that is nearly full. */
    private static final int MAX_LAST_PAGE_BYTES = 768 * 1024;

    private static final int EVENT_OVERHEAD_BYTES = 16;

    private static final int ORIGIN_PAGE_BYTES = 64 * 1024;

    private final MergedHistory history;
    private final int originCount;
    private final int originPageBytes;
    private final int maxSynchronousEventCount;
    private final HistoryEvent recentEvent = new HistoryEvent();

    PageReader(Shard shard, MergedHistory history) {
        this.history = history;
        originCount = history.getOriginCount();
        originPageBytes = shard.getNodeContext().getSettings().scaleSize(ORIGIN_PAGE_BYTES, 1024);
        maxSynchronousEventCount = shard.getNodeContext().getSettings().scaleSize(MAX_SYNCHRONOUS_EVENT_COUNT, 64);
    }

    /** Returns a filter that matches every event, for the caller to narrow. Its index range is not used. */
    HistoryQuery createFilter() {
        return HistoryQuery.ofRange(1, Long.MAX_VALUE, originPageBytes);
    }

    /** Returns a filter with larger pages. A replay must outrun the live events at one page per round trip. */
    HistoryQuery createReplayFilter() {
        return HistoryQuery.ofRange(1, Long.MAX_VALUE, 4 * originPageBytes);
    }

    /** Reads the next events that match {@code filter}. A page may be empty before the end, but always advances. */
    void readPage(Cursor after, HistoryQuery filter, long maxTimestamp, Consumer<MergedPage> callback) {
        readPage(after, filter, filter::condition, maxTimestamp, callback);
    }

    /** Also applies a condition, one instance per origin log, since the logs are scanned on different threads. */
    void readPage(
            Cursor after,
            HistoryQuery filter,
            Supplier<Predicate<HistoryEvent>> conditionFactory,
            long maxTimestamp,
            Consumer<MergedPage> callback) {
        PageMerge merge = new PageMerge(maxTimestamp, callback);
        for (int origin = 0; origin < originCount; origin++) {
            merge.readOrigin(origin, LogPosition.getIndex(after.get(origin)) + 1, filter, conditionFactory.get());
        }
    }

    /**
     * Returns {@code page} extended to the present end of the logs, or null if the rest is not all in memory or is too
     * large. This may scan the whole tail at once: with any lower limit, a replay on a saturated shard never reaches
     * the end.
     */
    @Nullable
    MergedPage extendToEnd(MergedPage page, AccountFilter accounts) {
        if (!IntStream.range(0, originCount).allMatch(origin -> isInMemoryAfter(origin, page.next()))) {
            return null;
        }
        int pageBytes = page.events().stream()
                .mapToInt(event -> EVENT_OVERHEAD_BYTES + event.bytes().capacity())
                .sum();
        List<LoggedEvent> events = new ArrayList<>(page.events());
        for (int origin = 0; origin < originCount; origin++) {
            OriginLog log = history.getLog(origin);
            for (long index = LogPosition.getIndex(page.next().get(origin)) + 1; index <= log.getLastIndex(); index++) {
                if (pageBytes > MAX_LAST_PAGE_BYTES || !log.readRecent(index, recentEvent)) {
                    return null;
                }
                if (accounts.matches(recentEvent.getFirstAccount(), recentEvent.getSecondAccount())) {
                    events.add(history.copyEvent(origin, recentEvent));
                    pageBytes += EVENT_OVERHEAD_BYTES + recentEvent.getLength();
                }
            }
        }
        events.sort(LoggedEvent.HISTORY_ORDER);
        return new MergedPage(Reason.NONE, events, history.getEnd(), true);
    }

    /** Reads one page of one origin log, from {@code fromIndex} up to {@code lastIndex} at most. */
    void readLog(
            int origin,
            long fromIndex,
            long lastIndex,
            HistoryQuery filter,
            Predicate<HistoryEvent> condition,
            Consumer<HistoryPage> callback) {
        long toIndex = history.getLog(origin).readRecent(fromIndex, recentEvent)
                ? Math.min(lastIndex, fromIndex + maxSynchronousEventCount)
                : lastIndex;
        HistoryQuery query = filter.withRange(fromIndex, toIndex).withCondition(condition);
        history.getLog(origin).read(query, callback);
    }

    private boolean isInMemoryAfter(int origin, Cursor cursor) {
        long index = LogPosition.getIndex(cursor.get(origin)) + 1;
        return index > history.getLog(origin).getLastIndex()
                || history.getLog(origin).readRecent(index, recentEvent);
    }

    /** Collects one page per origin, and keeps the events that no unread event of any origin can precede. */
    private final class PageMerge {
        private final List<LoggedEvent> events = new ArrayList<>();
        /** The last event read from each origin that has more. */
        private final List<LoggedEvent> bounds = new ArrayList<>();

        private final Cursor next = new Cursor();
        private final long maxTimestamp;
        private final Consumer<MergedPage> callback;
        private Reason failure = Reason.NONE;
        private boolean hasUnboundedOrigin;
        private int pageCount;

        PageMerge(long maxTimestamp, Consumer<MergedPage> callback) {
            this.maxTimestamp = maxTimestamp;
            this.callback = callback;
        }

        /** All origins are read up to their ends at one instant, which is a causally complete cut. */
        void readOrigin(int origin, long fromIndex, HistoryQuery filter, Predicate<HistoryEvent> condition) {
            long lastIndex = history.getLog(origin).getLastIndex();
            readLog(origin, fromIndex, lastIndex, filter, condition, page -> {
                addPage(origin, page, page.getNextIndex() > lastIndex);
                if (++pageCount == originCount) {
                    callback.accept(mergePages());
                }
            });
        }

        private void addPage(int origin, HistoryPage page, boolean complete) {
            if (page.getStatus() != HistoryPage.Status.OK) {
                failure = MergedHistory.getFailure(page);
            }
            for (int row = 0; row < page.getEventCount(); row++) {
                HistoryEvent event = page.getEvent(row);
                // The page is a copy already, and never changes.
                DirectBuffer bytes = new UnsafeBuffer(event.getBuffer(), event.getOffset(), event.getLength());
                events.add(new LoggedEvent(
                        origin, history.getPosition(origin, event.getIndex()), event.getTimestamp(), bytes));
            }
            next.set(origin, history.getPosition(origin, page.getNextIndex() - 1));
            if (complete) {
                return;
            }
            if (history.getLog(origin).readRecent(page.getNextIndex() - 1, recentEvent)) {
                addBound(history.copyEvent(origin, recentEvent));
            } else if (page.getEventCount() > 0) {
                addBound(events.getLast());
            } else {
                hasUnboundedOrigin = true;
            }
        }

        private void addBound(LoggedEvent lastExamined) {
            if (lastExamined.timestamp() <= maxTimestamp) {
                bounds.add(lastExamined);
            }
        }

        private MergedPage mergePages() {
            if (failure != Reason.NONE) {
                return new MergedPage(failure, List.of(), history.getStart(), false);
            }
            events.sort(LoggedEvent.HISTORY_ORDER);
            bounds.sort(LoggedEvent.HISTORY_ORDER);
            int eventCount = 0;
            while (!hasUnboundedOrigin && eventCount < events.size() && isWithinBounds(events.get(eventCount))) {
                eventCount++;
            }
            MergedPage page = new MergedPage(failure, events, next, false).truncate(eventCount);
            return new MergedPage(failure, page.events(), page.next(), !hasUnboundedOrigin && bounds.isEmpty());
        }

        private boolean isWithinBounds(LoggedEvent event) {
            return event.timestamp() <= maxTimestamp
                    && (bounds.isEmpty() || LoggedEvent.HISTORY_ORDER.compare(event, bounds.getFirst()) <= 0);
        }
    }
}
