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
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The closes and the halts of the whole venue in each site's log. */
final class Closes {
    /** One incarnation of a site. */
    private record Log(int origin, int incarnation) {
        static Log of(EventId eventId) {
            return new Log(eventId.origin(), LogPosition.getIncarnation(eventId.position()));
        }
    }

    /** A numbered close also ends what is stamped up to 1 s after it, by another site's clock. */
    private static final long MAX_NUMBERED_CLOSE_LEAD_NANOS =
            TimeUnit.SECONDS.toNanos(1) + HistoryCheck.CLOCK_BOUND_NANOS;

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

    /**
     * Returns whether another site logged a numbered close after {@code start}, whose number the site of {@code start}
     * had already logged. Rules version 5 takes that close for a repeat: it ends the order, and logs no VENUE_CLOSED.
     */
    boolean precedesRepeatedNumber(Report start) {
        Log log = Log.of(start.eventId());
        Set<Long> numbers = closesByLog.getOrDefault(log, new TreeMap<>()).headMap(start.timestamp()).values().stream()
                .map(close -> close.book().epoch())
                .filter(epoch -> epoch > 0)
                .collect(Collectors.toSet());
        return closesByLog.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(log))
                .flatMap(entry ->
                        entry.getValue().tailMap(start.timestamp() - MAX_NUMBERED_CLOSE_LEAD_NANOS).values().stream())
                .anyMatch(close -> numbers.contains(close.book().epoch()));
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
