package dev.mulberry.testbed.workload;

import dev.mulberry.testbed.market.CentralBook;
import dev.mulberry.testbed.market.Request;
import dev.mulberry.testbed.market.Terms;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.PriorityQueue;

/**
 * A discrete-event loop that runs a market's events on demand and yields the requests that they emit.
 *
 * <p>Open-loop load cannot depend on the venue's answers, yet dealers should update postings that are still open. The
 * stream therefore applies every request to a central book, which markets consult instead.
 */
final class RequestStream implements Iterator<Request> {
    private static final long SET_UP_TIME_NANOS = -1_000_000_000;

    private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private final Population population;
    private final long durationNanos;
    private final long[] lastRequestIds;
    private final CentralBook book = new CentralBook((_, _, _) -> {});
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final ArrayDeque<Request> emittedRequests = new ArrayDeque<>();
    private long eventCount;
    private long nowNanos = SET_UP_TIME_NANOS;

    RequestStream(Workload workload) {
        population = workload.population();
        durationNanos = workload.duration().toNanos();
        lastRequestIds = new long[population.getAccountCount()];
    }

    @Override
    public boolean hasNext() {
        while (emittedRequests.isEmpty() && !events.isEmpty()) {
            Event event = events.remove();
            nowNanos = event.timeNanos();
            event.action().run();
        }
        return !emittedRequests.isEmpty();
    }

    @Override
    public Request next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return emittedRequests.remove();
    }

    long getNowNanos() {
        return nowNanos;
    }

    long getOpenQuantity(Request posting) {
        return book.getOpenQuantity(posting.account(), posting.requestId());
    }

    /** Runs {@code action} at {@code timeNanos}, unless the workload has ended by then. */
    void scheduleAt(long timeNanos, Runnable action) {
        if (timeNanos < durationNanos) {
            events.add(new Event(timeNanos, eventCount++, action));
        }
    }

    void scheduleRepeatedly(ArrivalProcess arrivals, Runnable action) {
        scheduleAt(arrivals.drawNextTimeNanos(), () -> {
            action.run();
            scheduleRepeatedly(arrivals, action);
        });
    }

    /** Emits a request at the current time and at the account's own site. */
    Request emitRequest(int account, int instrument, Terms terms) {
        return emitRequestAtSite(population.getSite(account), account, instrument, terms);
    }

    Request emitRequestAtSite(int site, int account, int instrument, Terms terms) {
        Request request = new Request(nowNanos, site, account, ++lastRequestIds[account], instrument, terms);
        book.applyRequest(0, request);
        emittedRequests.add(request);
        return request;
    }
}
