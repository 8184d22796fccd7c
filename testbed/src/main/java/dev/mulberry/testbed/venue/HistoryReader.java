package dev.mulberry.testbed.venue;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.mulberry.client.Session;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.client.model.HistoryQuery;
import dev.mulberry.clock.HybridTimestamp;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.ReportType;
import dev.mulberry.testbed.record.Response;
import dev.mulberry.testbed.record.ResponseLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Reads a run's events from the history, keeping the fills and counting the transfers. Each origin log is cut into
 * ranges that workers read from different sites, so that the hot shard does not serialize the work.
 */
public final class HistoryReader {
    private static final int EVENTS_PER_RANGE = 50_000;
    private static final int MAX_WORKER_COUNT = 24;
    private static final JsonFactory JSON = new JsonFactory();

    /** The events of one origin log after {@code after} and up to {@code last}. */
    private record Range(int shard, int origin, long after, long last) {}

    private final Operator operator;
    private final VenueMapping mapping;
    private final Consumer<Response> idTranslator;
    private final int hotInstrument;
    private final LongAdder transferCount = new LongAdder();
    private final LongAdder hotTransferCount = new LongAdder();
    private final LongAccumulator maxLogicalCounter = new LongAccumulator(Math::max, 0);

    public HistoryReader(Operator operator, VenueMapping mapping, Consumer<Response> idTranslator, int hotInstrument) {
        this.idTranslator = idTranslator;
        this.operator = operator;
        this.mapping = mapping;
        this.hotInstrument = hotInstrument;
    }

    /** Returns the fills between each shard's start and end cursor, which all of {@code sites} must hold. */
    public List<ResponseLog> readFills(List<Integer> sites, List<Cursor> starts, List<Cursor> ends) {
        Queue<Range> ranges = splitRanges(starts, ends);
        int workerCount = Math.min(
                ranges.size(),
                Math.min(MAX_WORKER_COUNT, 2 * Runtime.getRuntime().availableProcessors()));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<ResponseLog>> workers = IntStream.range(0, workerCount)
                    .mapToObj(worker -> CompletableFuture.supplyAsync(
                            () -> readRanges(sites.get(worker % sites.size()), ranges, ends), executor))
                    .toList();
            return workers.stream().map(CompletableFuture::join).toList();
        }
    }

    public long getTransferCount() {
        return transferCount.sum();
    }

    public long getHotTransferCount() {
        return hotTransferCount.sum();
    }

    public int getMaxLogicalCounter() {
        return maxLogicalCounter.intValue();
    }

    private static Queue<Range> splitRanges(List<Cursor> starts, List<Cursor> ends) {
        Queue<Range> ranges = new ConcurrentLinkedQueue<>();
        for (int shard = 0; shard < ends.size(); shard++) {
            for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
                long after = starts.get(shard).getPosition(origin);
                long end = ends.get(shard).getPosition(origin);
                boolean isContiguous = LogPosition.getIncarnation(after) == LogPosition.getIncarnation(end);
                while (after < end) {
                    long last = isContiguous ? Math.min(end, after + EVENTS_PER_RANGE) : end;
                    ranges.add(new Range(shard, origin, after, last));
                    after = last;
                }
            }
        }
        return ranges;
    }

    private ResponseLog readRanges(int site, Queue<Range> ranges, List<Cursor> ends) {
        ResponseLog fills = new ResponseLog();
        try (Session session = operator.openSession(site)) {
            for (Range range = ranges.poll(); range != null; range = ranges.poll()) {
                readRange(session, range, ends.get(range.shard()), fills);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("a history event is not valid JSON: " + e.getMessage(), e);
        }
        return fills;
    }

    private void readRange(Session session, Range range, Cursor end, ResponseLog fills) throws IOException {
        // Starting the other two logs at their ends selects this one alone.
        long[] positions = {end.a(), end.b(), end.c()};
        positions[range.origin()] = range.after();
        Cursor cursor = new Cursor(positions[0], positions[1], positions[2]);
        HistoryPage page;
        do {
            page = session.getHistory(HistoryQuery.ofShard(range.shard(), HistoryView.LIVE)
                            .withAfter(cursor))
                    .join();
            for (HistoryPage.Event event : page.events()) {
                if (event.eventId().origin() == range.origin()
                        && event.eventId().position() <= range.last()) {
                    readEvent(event, fills);
                }
            }
            cursor = page.nextCursor();
        } while (!page.endReached() && cursor.getPosition(range.origin()) < range.last());
    }

    private void readEvent(HistoryPage.Event event, ResponseLog fills) throws IOException {
        maxLogicalCounter.accumulate(HybridTimestamp.getLogicalCounter(event.timestamp()));
        if (event.type().equals("FILL")) {
            Response fill = parseEvent(event);
            idTranslator.accept(fill);
            fills.appendResponse(fill);
        } else if (event.type().equals("TRANSFER") || event.type().equals("RELEASE")) {
            Response movement = parseEvent(event);
            // A release from the reserve is a transfer only if its recipient is another site.
            if (movement.site != movement.origin) {
                transferCount.increment();
                hotTransferCount.add(movement.instrument == hotInstrument ? 1 : 0);
            }
        }
    }

    private Response parseEvent(HistoryPage.Event event) throws IOException {
        Response fill = new Response();
        fill.kind = Response.Kind.HISTORY_FILL;
        fill.type = ReportType.FILL;
        fill.shard = event.eventId().shard();
        fill.origin = event.eventId().origin();
        fill.position = event.eventId().position();
        fill.timestamp = event.timestamp();
        try (JsonParser parser = JSON.createParser(event.fieldsJson())) {
            parser.nextToken();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                parser.nextToken();
                switch (name) {
                    case "account_id" -> fill.account = mapping.getAccountIndex(parser.getLongValue());
                    case "request_id" -> fill.requestId = mapping.toScheduleId(parser.getLongValue());
                    case "instrument_id" -> fill.instrument = mapping.getInstrumentIndex(parser.getLongValue());
                    case "posting_account_id" ->
                        fill.counterpartyAccount = mapping.getAccountIndex(parser.getLongValue());
                    case "posting_request_id" -> fill.otherRequestId = mapping.toScheduleId(parser.getLongValue());
                    case "site" -> fill.site = parser.getIntValue();
                    case "price" -> fill.price = parser.getLongValue();
                    case "quantity" -> fill.quantity = parser.getLongValue();
                    default -> parser.skipChildren();
                }
            }
        }
        return fill;
    }
}
