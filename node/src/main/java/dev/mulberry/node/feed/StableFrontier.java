package dev.mulberry.node.feed;

import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.engine.event.EventType;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.history.HistoryEvent;
import dev.mulberry.storage.history.HistoryPage;
import dev.mulberry.storage.history.HistoryQuery;
import dev.mulberry.storage.history.OriginLog;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Finds the timestamp at which the stable history ends. The engine's frontier says that no earlier event can still
 * arrive. Stable events must also not disappear, so the history ends before this site's first unconfirmed event, which
 * would be lost with the site.
 *
 * <p>IMPORTED events are exempt. An idle venue never acknowledges its last ones, and they would hold back the final
 * trades for good.
 */
final class StableFrontier {
    private static final int PAGE_BYTES = 16 * 1024;

    private final Shard shard;
    private final MergedHistory history;
    /** Every local event up to this index is confirmed or exempt. */
    private long examinedIndex;

    StableFrontier(Shard shard, MergedHistory history) {
        this.shard = shard;
        this.history = history;
    }

    void findFrontier(LongConsumer callback, Consumer<Reason> failureCallback) {
        int site = shard.getNodeContext().getSite();
        OriginLog log = history.getLog(site);
        long frontier = shard.getEngine().getFrontier();
        long lastIndex = log.getLastIndex();
        examinedIndex = Math.max(examinedIndex, shard.getEngine().getConfirmedIndex(site));
        if (history.getOriginCount() == 1 || examinedIndex >= lastIndex) {
            callback.accept(frontier);
            return;
        }
        log.read(HistoryQuery.ofRange(examinedIndex + 1, lastIndex, PAGE_BYTES), page -> {
            OptionalLong unconfirmedTimestamp = findFirstTimestamp(page);
            if (page.getStatus() != HistoryPage.Status.OK) {
                failureCallback.accept(MergedHistory.getFailure(page));
            } else if (unconfirmedTimestamp.isPresent() || page.getNextIndex() > lastIndex) {
                callback.accept(Math.min(frontier, unconfirmedTimestamp.orElse(Long.MAX_VALUE) - 1));
            } else {
                findFrontier(callback, failureCallback);
            }
        });
    }

    private OptionalLong findFirstTimestamp(HistoryPage page) {
        for (int row = 0; row < page.getEventCount(); row++) {
            HistoryEvent event = page.getEvent(row);
            if (EventCodec.readType(event.getBuffer(), event.getOffset()) != EventType.IMPORTED) {
                return OptionalLong.of(event.getTimestamp());
            }
            examinedIndex = Math.max(examinedIndex, event.getIndex());
        }
        return OptionalLong.empty();
    }
}
