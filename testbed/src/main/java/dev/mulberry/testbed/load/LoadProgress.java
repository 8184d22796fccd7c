package dev.mulberry.testbed.load;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.testbed.record.RequestIndex;
import dev.mulberry.testbed.record.RequestTable;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.record.ResponseLog;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Counts that decide when a phase is over. The report and the checker use none of them. Each reader first counts what
 * the event loops have logged since the last one, so the loops spend no time on it.
 */
public final class LoadProgress {
    private static final byte SENT = 1;
    private static final byte ANSWERED = 2;
    private static final byte ENDED = 3;

    private record SiteCounts(LongAdder withoutAnswer, LongAdder withoutOutcome, LongAdder fillReports) {
        SiteCounts() {
            this(new LongAdder(), new LongAdder(), new LongAdder());
        }
    }

    private final RequestTable requests;
    private final RequestIndex requestIndex;
    private final GeneratedIdTable generatedIds;
    private final byte[] states;
    private final List<LoopLog> logs = new CopyOnWriteArrayList<>();
    private final List<SiteCounts> sites =
            Stream.generate(SiteCounts::new).limit(Protocol.MAX_SITE_COUNT).toList();
    private final LongAdder responseCount = new LongAdder();

    private volatile List<Cursor> historyEnds = List.of();

    LoadProgress(RequestTable requests, RequestIndex requestIndex, GeneratedIdTable generatedIds) {
        this.requests = requests;
        this.requestIndex = requestIndex;
        this.generatedIds = generatedIds;
        states = new byte[requests.getCount()];
    }

    public long countWithoutOutcome(IntPredicate includedSites) {
        return sumSites(includedSites, SiteCounts::withoutOutcome);
    }

    /** Stops counting fills beyond each shard's cursor, so that late ones cannot make up for undelivered ones. */
    public void limitFillReports(List<Cursor> ends) {
        historyEnds = ends;
    }

    /** Returns the number of fill reports received on the connection that sent the order or posting. */
    public long countFillReports(IntPredicate includedSites) {
        return sumSites(includedSites, SiteCounts::fillReports);
    }

    /** Returns the value that {@link #countFillReports} has once every fill in {@code history} is delivered. */
    public long countExpectedFillReports(ResponseLog history, IntPredicate includedSites) {
        IntPredicate isExpected = index -> index != RequestIndex.NOT_FOUND
                && requests.isSent(index)
                && includedSites.test(requests.getSite(index));
        Response fill = new Response();
        long count = 0;
        for (int row = 0; row < history.getCount(); row++) {
            history.readResponse(row, fill);
            count += isExpected.test(findRequest(fill)) ? 1 : 0;
            count += isExpected.test(requestIndex.findRequest(fill.counterpartyAccount, fill.otherRequestId)) ? 1 : 0;
        }
        return count;
    }

    long countWithoutAnswer(IntPredicate includedSites) {
        return sumSites(includedSites, SiteCounts::withoutAnswer);
    }

    long getResponseCount() {
        countNewEntries();
        return responseCount.sum();
    }

    private int findRequest(Response response) {
        return requestIndex.findRequest(response.account, response.requestId);
    }

    void addLog(LoopLog log) {
        logs.add(log);
    }

    synchronized void countNewEntries() {
        logs.parallelStream().forEach(log -> log.replayNewEntries(this, generatedIds));
    }

    ProgressDisplay startDisplay() {
        return new ProgressDisplay(requests, requestIndex, generatedIds, logs);
    }

    void countSentRequest(int index, long lagNanos) {
        requests.markSent(index, lagNanos);
        SiteCounts site = sites.get(requests.getSite(index));
        states[index] = SENT;
        site.withoutAnswer().increment();
        site.withoutOutcome().increment();
    }

    void countResponse(Response response) {
        responseCount.increment();
        if (response.kind == Response.Kind.CONFIRMATION) {
            return;
        }
        if (response.type == ReportType.CANCELLED) {
            int target = requestIndex.findRequest(response.account, response.otherRequestId);
            if (isSentOnConnection(target, response)) {
                countOutcome(target, response);
            }
        }
        int index = findRequest(response);
        if (!isSentOnConnection(index, response)) {
            return;
        }
        if (response.type == ReportType.FILL) {
            if (historyEnds.isEmpty()
                    || response.position <= historyEnds.get(response.shard).getPosition(response.origin)) {
                sites.get(response.site).fillReports().increment();
            }
        }
        countFirstAnswer(index, response);
        if (response.isOutcome()) {
            countOutcome(index, response);
        }
    }

    private boolean isSentOnConnection(int index, Response response) {
        return index != RequestIndex.NOT_FOUND && requests.getSite(index) == response.site;
    }

    private void countFirstAnswer(int index, Response response) {
        if (states[index] == SENT) {
            states[index] = ANSWERED;
            sites.get(response.site).withoutAnswer().decrement();
        }
    }

    private void countOutcome(int index, Response response) {
        if (states[index] == ANSWERED) {
            states[index] = ENDED;
            sites.get(response.site).withoutOutcome().decrement();
        }
    }

    private long sumSites(IntPredicate includedSites, Function<SiteCounts, LongAdder> counter) {
        countNewEntries();
        return IntStream.range(0, sites.size())
                .filter(includedSites)
                .mapToLong(site -> counter.apply(sites.get(site)).sum())
                .sum();
    }
}
