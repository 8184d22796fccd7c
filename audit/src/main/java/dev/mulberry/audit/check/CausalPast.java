package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.protocol.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * What a site had applied when it logged {@code event}. {@code lastImport} is its latest IMPORTED event before that.
 */
record CausalPast(HistoryEvent event, @Nullable HistoryEvent lastImport) {
    boolean containsEvent(HistoryEvent other) {
        int origin = other.eventId().origin();
        if (origin == event.eventId().origin()) {
            return other.timestamp() < event.timestamp();
        }
        return lastImport != null
                && LogPosition.getIndex(other.eventId().position())
                        <= lastImport.book().getImportedIndex(origin);
    }
}
