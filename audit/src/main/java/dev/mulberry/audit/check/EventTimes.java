package dev.mulberry.audit.check;

import dev.mulberry.audit.record.HistoryEvent;
import dev.mulberry.audit.record.Observation.Received;
import dev.mulberry.client.model.EventId;
import dev.mulberry.protocol.Protocol;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Bounds the moment at which each event was stamped, on the recorder's clock. An event follows the sending of every
 * request that its log had answered by then, and precedes the receipt of every report from there on. Those bounds have
 * no clock error. Where they are wider than the event's own wall time with the clock bound, that counts instead.
 */
final class EventTimes {
    /** One origin log. The three arrays have one element for each event. */
    private static final class Log {
        final long[] positions;
        final long[] earliestNanos;
        final long[] latestNanos;

        Log(long[] positions) {
            this.positions = positions;
            earliestNanos = new long[positions.length];
            latestNanos = new long[positions.length];
            Arrays.fill(latestNanos, Long.MAX_VALUE);
        }

        int findIndex(EventId eventId) {
            return Arrays.binarySearch(positions, eventId.position());
        }
    }

    private final List<Log> logsByOrigin;

    EventTimes(List<HistoryEvent> history, Collection<RequestTrace> traces) {
        logsByOrigin = IntStream.range(0, Protocol.MAX_SITE_COUNT)
                .mapToObj(origin -> createLog(history, origin))
                .toList();
        traces.forEach(trace -> trace.reports().forEach(received -> addReport(trace, received)));
        for (Log log : logsByOrigin) {
            Arrays.parallelPrefix(log.earliestNanos, Math::max);
            for (int index = log.latestNanos.length - 2; index >= 0; index--) {
                log.latestNanos[index] = Math.min(log.latestNanos[index], log.latestNanos[index + 1]);
            }
        }
    }

    /**
     * Returns when the recorder first received a report of {@code event} or of a later event in its log, or
     * {@code Long.MAX_VALUE} if it received none.
     */
    long getFirstReceiptNanos(HistoryEvent event) {
        Log log = logsByOrigin.get(event.eventId().origin());
        return log.latestNanos[log.findIndex(event.eventId())];
    }

    long getEarliestNanos(HistoryEvent event) {
        Log log = logsByOrigin.get(event.eventId().origin());
        return Math.max(
                log.earliestNanos[log.findIndex(event.eventId())], event.wallNanos() - HistoryCheck.CLOCK_BOUND_NANOS);
    }

    long getLatestNanos(HistoryEvent event) {
        return Math.min(getFirstReceiptNanos(event), event.wallNanos() + HistoryCheck.CLOCK_BOUND_NANOS);
    }

    private void addReport(RequestTrace trace, Received received) {
        EventId eventId = received.report().eventId();
        Log log = logsByOrigin.get(eventId.origin());
        int index = received.isLogged() ? log.findIndex(eventId) : -1;
        if (index >= 0) {
            log.latestNanos[index] = Math.min(log.latestNanos[index], received.wallNanos());
            // A cancel can be logged before its target is sent.
            if (received.report().requestId() == trace.getRequest().requestId()) {
                log.earliestNanos[index] =
                        Math.max(log.earliestNanos[index], trace.getFirstCopy().wallNanos());
            }
        }
    }

    private static Log createLog(List<HistoryEvent> history, int origin) {
        long[] positions = history.stream()
                .map(HistoryEvent::eventId)
                .filter(eventId -> eventId.origin() == origin)
                .mapToLong(EventId::position)
                .sorted()
                .toArray();
        return new Log(positions);
    }
}
