package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.Report;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The closes and the halts of the whole venue in each site's log. */
final class Closes {
    /** One incarnation of a site. */
    private record Log(int origin, int incarnation) {
        static Log of(EventId eventId) {
            return new Log(eventId.origin(), LogPosition.getIncarnation(eventId.position()));
        }
    }

    private final Map<Log, NavigableMap<Long, HistoryEvent>> closesByLog = new HashMap<>();
    private final Map<Log, NavigableMap<Long, Boolean>> haltStatesByLog = new HashMap<>();
    private long firstHaltWallNanos = Long.MAX_VALUE;

    Closes(List<HistoryEvent> history) {
        for (HistoryEvent event : history) {
            boolean isHalt = event.type().equals("TRADING_HALTED");
            if (event.type().equals("VENUE_CLOSED")) {
                closesByLog
                        .computeIfAbsent(Log.of(event.eventId()), _ -> new TreeMap<>())
                        .put(event.timestamp(), event);
            } else if ((isHalt || event.type().equals("TRADING_RESUMED"))
                    && event.book().instrumentId() == Protocol.ALL_INSTRUMENTS) {
                haltStatesByLog
                        .computeIfAbsent(Log.of(event.eventId()), _ -> new TreeMap<>())
                        .put(event.timestamp(), isHalt);
                firstHaltWallNanos = Math.min(firstHaltWallNanos, event.wallNanos());
            }
        }
    }

    /** Returns the VENUE_CLOSED events, in one collection for each log. */
    List<Collection<HistoryEvent>> listClosesByLog() {
        return closesByLog.values().stream().map(Map::values).toList();
    }

    /** Returns the first close that the site of {@code report} logged after it. */
    Optional<HistoryEvent> findNextClose(Report report) {
        return Optional.ofNullable(closesByLog.get(Log.of(report.eventId())))
                .map(closes -> closes.higherEntry(report.timestamp()))
                .map(Map.Entry::getValue);
    }

    boolean isVenueHaltedAt(Report report) {
        return Optional.ofNullable(haltStatesByLog.get(Log.of(report.eventId())))
                .map(states -> states.floorEntry(report.timestamp()))
                .map(Map.Entry::getValue)
                .orElse(false);
    }

    /** Returns whether any site may have halted the venue by {@code wallNanos} on the recorder's clock. */
    boolean mayHaveHaltedBy(long wallNanos) {
        return firstHaltWallNanos - HistoryCheck.CLOCK_BOUND_NANOS <= wallNanos;
    }
}
