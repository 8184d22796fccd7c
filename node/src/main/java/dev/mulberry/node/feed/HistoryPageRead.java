package dev.mulberry.node.feed;

import dev.mulberry.engine.event.Event;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.HistoryPageEncoder;
import dev.mulberry.protocol.HistoryQueryDecoder;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.BackgroundExecutor;
import dev.mulberry.storage.history.HistoryQuery;
import java.io.IOException;
import java.util.function.Consumer;

/** Reads one page of the stable or the live history, and formats it in the background. */
final class HistoryPageRead {
    /** Leaves room in a frame for one more event of the largest kind, a transfer with all its items. */
    private static final int MAX_PAGE_BYTES = Protocol.MAX_MESSAGE_BYTES - 16 * 1024;

    private final MergedHistory history;
    private final QueryStep step;
    private final long queryId;
    private final int instrumentId;
    private final int maxEventCount;
    private final Cursor after;
    private final long frontier;
    private final long maxTimestamp;

    HistoryPageRead(MergedHistory history, QueryStep step, HistoryQueryDecoder query) {
        this.history = history;
        this.step = step;
        queryId = query.queryId();
        instrumentId = query.instrumentId();
        maxEventCount = Math.max(1, query.maxEventCount());
        after = Cursor.of(query::after);
        frontier = step.shard().getEngine().getFrontier();
        maxTimestamp = query.view() == HistoryView.STABLE ? frontier : Long.MAX_VALUE;
    }

    void start() {
        if (after.countEvents() == 0 && history.getStart().countEvents() > 0) {
            // Retention may advance during the search, which then has to be repeated.
            Cursor retainedStart = history.getStart();
            Consumer<Cursor> cutHandler = cut -> {
                if (retainedStart.covers(history.getStart())) {
                    readPage(cut);
                } else {
                    start();
                }
            };
            new CutSearch(history, cutHandler, failure -> step.sendReadFailure(queryId, failure)).findCompleteSuffix();
        } else {
            readPage(after);
        }
    }

    private void readPage(Cursor start) {
        HistoryQuery filter =
                history.createFilter().withAccount(step.accountId()).withInstrument(instrumentId);
        history.readPage(start, filter, maxTimestamp, page -> {
            if (page.failure() == Reason.NONE) {
                BackgroundExecutor executor = step.shard().getLoopContext().getBackgroundExecutor();
                executor.submit(() -> formatPage(page.truncate(maxEventCount)), step::sendLast);
            } else {
                step.sendReadFailure(queryId, page.failure());
            }
        });
    }

    private FrameWriter formatPage(MergedPage page) throws IOException {
        FrameWriter frames = new FrameWriter();
        HistoryPageEncoder encoder = frames.beginFrame(new HistoryPageEncoder());
        HistoryPageEncoder.EventsEncoder events =
                encoder.eventsCount(page.events().size());
        Event event = new Event();
        EventJsonWriter json = new EventJsonWriter();
        for (int row = 0; row < page.events().size() && encoder.encodedLength() < MAX_PAGE_BYTES; row++) {
            LoggedEvent logged = page.events().get(row);
            logged.decodeInto(event);
            int length = json.writeFields(event, step.maySeeAccount(event.getAccountId()));
            events.next()
                    .origin((short) logged.origin())
                    .position(logged.position())
                    .timestamp(logged.timestamp())
                    .eventType(event.getType().name())
                    .putFields(json.getBuffer(), 0, length);
        }
        MergedPage formatted = page.truncate(events.resetCountToIndex());
        formatted.next().writeTo(encoder::putNextCursor);
        frames.endFrame(encoder.queryId(queryId)
                .shard(step.getShardId())
                .frontier(frontier)
                .endReached(Protocol.encodeBoolean(formatted.endReached())));
        return frames;
    }
}
