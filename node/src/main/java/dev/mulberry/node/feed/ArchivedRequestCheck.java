package dev.mulberry.node.feed;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.protocol.Reason;
import dev.mulberry.protocol.RequestIdOrder;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryQuery;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the time up to which events of a request may be archived. That is 0 if its id shows that the request is newer
 * than the archive: because the id is a later time, or because a request with a slightly lower id started later.
 */
record ArchivedRequestCheck(
        MergedHistory history, int accountId, long requestId, LongConsumer callback, Consumer<Reason> failureCallback) {
    /** Covers the error of a client's clock, and the time by which retries can delay a request behind later ones. */
    private static final long MARGIN_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final List<TimeUnit> CLOCK_ID_UNITS =
            List.of(TimeUnit.MILLISECONDS, TimeUnit.MICROSECONDS, TimeUnit.NANOSECONDS);

    private static final int MAX_PAGES_PER_SAMPLE = 8;

    /** A few pages of the account's events are read from each of these ages, which bounds the work. */
    private static final List<Duration> SAMPLE_AGES =
            List.of(Duration.ofMinutes(1), Duration.ofHours(1), Duration.ofDays(3650));

    void start() {
        new CutSearch(history, _ -> {}, failureCallback).findArchivedTimestamp(archivedTimestamp -> {
            if (archivedTimestamp == 0 || isClockIdAfter(archivedTimestamp + MARGIN_NANOS)) {
                callback.accept(0);
            } else {
                searchEarlierRequest(archivedTimestamp, 0);
            }
        });
    }

    private boolean isClockIdAfter(long timestamp) {
        long maxNanos = getLastTimestamp() + TimeUnit.DAYS.toNanos(7);
        return CLOCK_ID_UNITS.stream()
                .mapToLong(unit -> unit.toNanos(requestId))
                .anyMatch(nanos -> nanos > timestamp && nanos < maxNanos);
    }

    private void searchEarlierRequest(long archivedTimestamp, int sampleIndex) {
        long oldestTimestamp = archivedTimestamp + MARGIN_NANOS;
        long minTimestamp = Math.max(
                oldestTimestamp,
                getLastTimestamp() - SAMPLE_AGES.get(sampleIndex).toNanos());
        HistoryQuery filter =
                history.getPageReader().createFilter().withAccount(accountId).withMinTimestamp(minTimestamp);
        searchPages(history.getStart(), filter, MAX_PAGES_PER_SAMPLE, found -> {
            if (found || minTimestamp == oldestTimestamp || sampleIndex == SAMPLE_AGES.size() - 1) {
                callback.accept(found ? 0 : archivedTimestamp);
            } else {
                searchEarlierRequest(archivedTimestamp, sampleIndex + 1);
            }
        });
    }

    private void searchPages(Cursor after, HistoryQuery filter, int maxPageCount, Consumer<Boolean> resultConsumer) {
        AtomicBoolean found = new AtomicBoolean();
        history.getPageReader().readPage(after, filter, () -> createCondition(found), Long.MAX_VALUE, page -> {
            if (found.get() || page.endReached() || maxPageCount == 1) {
                resultConsumer.accept(found.get());
            } else {
                searchPages(page.next(), filter, maxPageCount - 1, resultConsumer);
            }
        });
    }

    /**
     * The condition sets {@code found} itself, because a merged page withholds its events until every origin has one.
     */
    private Predicate<HistoryEvent> createCondition(AtomicBoolean found) {
        Event event = new Event();
        return stored -> {
            if (EventCodec.decode(
                            stored.getBuffer(), stored.getOffset(), stored.getOffset() + stored.getLength(), event)
                    && event.getAccountId() == accountId
                    && (event.getType() == EventType.POSTED || event.hasFlag(Event.FLAG_FIRST))
                    && RequestIdOrder.isEarlier(event.getRequestId(), requestId)) {
                found.set(true);
            }
            return found.get();
        };
    }

    private long getLastTimestamp() {
        return IntStream.range(0, history.getOriginCount())
                .mapToLong(history::getLastTimestamp)
                .max()
                .orElseThrow();
    }
}
