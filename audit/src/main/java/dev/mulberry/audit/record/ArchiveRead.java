package dev.mulberry.audit.record;

import dev.mulberry.client.model.EventId;
import java.util.List;

/**
 * A read of events that are older than the retention period.
 *
 * @param expected the events that the same read returned before they expired
 * @param refused whether the read ended with {@code HISTORY_EXPIRED}
 */
public record ArchiveRead(Kind kind, int site, List<EventId> expected, List<EventId> served, boolean refused) {
    /** What was read, and from where. */
    public enum Kind {
        HISTORY_FROM_BEGINNING,
        HISTORY_FROM_CURSOR,
        REPORTS_FROM_TOKEN
    }
}
