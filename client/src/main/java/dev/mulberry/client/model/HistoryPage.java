package dev.mulberry.client.model;

import java.util.List;

/**
 * One page of history. A page may be short, or empty, before {@code endReached}.
 *
 * @param frontier the timestamp at which the stable history currently ends
 */
public record HistoryPage(List<Event> events, Cursor nextCursor, long frontier, boolean endReached) {
    /** One event; {@code fieldsJson} is a JSON object whose keys depend on {@code type}. */
    public record Event(EventId eventId, long timestamp, String type, String fieldsJson) {}
}
