package dev.mulberry.node.feed;

import dev.mulberry.protocol.Reason;
import java.util.List;

/**
 * One step of a read over all origin logs.
 *
 * @param failure {@code NONE}, {@code HISTORY_EXPIRED} or {@code UNAVAILABLE}
 * @param events every matching event up to {@code next}, in causal order
 */
record MergedPage(Reason failure, List<LoggedEvent> events, Cursor next, boolean endReached) {
    static MergedPage createEmpty(Cursor next) {
        return new MergedPage(Reason.NONE, List.of(), next, true);
    }

    /** Returns the page of the first {@code eventCount} events. */
    MergedPage truncate(int eventCount) {
        if (eventCount >= events.size()) {
            return this;
        }
        Cursor shorterNext = next.copy();
        for (LoggedEvent dropped : events.subList(eventCount, events.size()).reversed()) {
            shorterNext.set(dropped.origin(), dropped.position() - 1);
        }
        return new MergedPage(failure, events.subList(0, eventCount), shorterNext, false);
    }
}
