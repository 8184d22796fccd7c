package dev.mulberry.node.replica;

import dev.mulberry.node.runtime.Loop;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryGap;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Fills the gaps that no source supplies from files that an operator has put into this node's archive. */
final class LocalArchiveFetcher {
    private static final long SEARCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int PAGE_BYTES = 128 * 1024;

    private final Replica replica;
    private final ReplicaHistory history;
    private final Predicate<HistoryRange> isRefused;
    private final BiConsumer<Integer, List<HistoryEvent>> pageConsumer;
    private int pendingReadCount;
    private boolean hasFoundEvents;
    private long nextSearchNanos = Long.MIN_VALUE;

    /** @param pageConsumer takes the origin and the events of each page */
    LocalArchiveFetcher(
            Replica replica,
            ReplicaHistory history,
            Predicate<HistoryRange> isRefused,
            BiConsumer<Integer, List<HistoryEvent>> pageConsumer) {
        this.replica = replica;
        this.history = history;
        this.isRefused = isRefused;
        this.pageConsumer = pageConsumer;
    }

    long poll(long nowNanos) {
        if (pendingReadCount > 0) {
            return Loop.NO_DEADLINE;
        }
        if (hasFoundEvents || nowNanos >= nextSearchNanos) {
            // The sources have not yet been asked for the event after a page.
            boolean readsEveryGap = hasFoundEvents;
            hasFoundEvents = false;
            nextSearchNanos = nowNanos + SEARCH_INTERVAL_NANOS;
            for (int origin = 0; origin < history.getOriginCount(); origin++) {
                OriginLog log = history.getFiles().getLog(origin);
                for (HistoryGap gap : log.getGaps()) {
                    if (!log.isStartUnknown() && (readsEveryGap || isRefused.test(HistoryRange.ofGap(origin, gap)))) {
                        readPage(origin, log, gap);
                    }
                }
            }
        }
        return nextSearchNanos;
    }

    private void readPage(int origin, OriginLog log, HistoryGap gap) {
        pendingReadCount++;
        log.readArchived(
                HistoryQuery.ofRange(gap.getFirstIndex(), gap.last().index(), PAGE_BYTES), gap.last(), page -> {
                    pendingReadCount--;
                    if (page.getEventCount() > 0 && history.isOpen(origin)) {
                        hasFoundEvents = true;
                        pageConsumer.accept(origin, HistorySender.viewEvents(page));
                    }
                    replica.requestPoll();
                });
    }
}
