package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** Replays a history as one site applied it: each event of another site follows the IMPORTED event that covers it. */
final class SiteReplay {
    /** Receives the events in that order. */
    interface Listener {
        void onEvent(HistoryEvent event);
    }

    private SiteReplay() {}

    static void replayHistory(List<HistoryEvent> history, int site, List<Listener> listeners) {
        List<Queue<HistoryEvent>> unimportedEventsByOrigin = Stream.<Queue<HistoryEvent>>generate(ArrayDeque::new)
                .limit(Protocol.MAX_SITE_COUNT)
                .toList();
        for (HistoryEvent event : history) {
            if (event.eventId().origin() != site) {
                unimportedEventsByOrigin.get(event.eventId().origin()).add(event);
                continue;
            }
            listeners.forEach(listener -> listener.onEvent(event));
            if (event.type().equals("IMPORTED")) {
                for (HistoryEvent imported : removeImportedEvents(event, unimportedEventsByOrigin)) {
                    listeners.forEach(listener -> listener.onEvent(imported));
                }
            }
        }
    }

    private static List<HistoryEvent> removeImportedEvents(HistoryEvent imported, List<Queue<HistoryEvent>> logs) {
        List<HistoryEvent> events = new ArrayList<>();
        for (int origin = 0; origin < logs.size(); origin++) {
            Queue<HistoryEvent> log = logs.get(origin);
            long lastIndex = imported.book().getImportedIndex(origin);
            while (!log.isEmpty()
                    && LogPosition.getIndex(log.element().eventId().position()) <= lastIndex) {
                events.add(log.remove());
            }
        }
        events.sort(Comparator.comparingLong(HistoryEvent::timestamp));
        return events;
    }
}
