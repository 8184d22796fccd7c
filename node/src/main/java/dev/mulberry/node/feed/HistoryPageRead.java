package dev.mulberry.node.feed;

import dev.mulberry.node.feed.codec.HistoryEventsEncoder;
import dev.mulberry.protocol.HistoryQueryDecoder;
import dev.mulberry.protocol.HistoryView;
import dev.mulberry.protocol.Reason;
import dev.mulberry.storage.history.HistoryQuery;
import java.util.function.Consumer;

/** Reads one page of the stable or the live history. */
final class HistoryPageRead {

    private final MergedHistory history;
    private final QueryStep step;
    private final long queryId;
    private final int instrumentId;
    private final int maxEventCount;
    private final Cursor after;
    private final boolean stable;
    private long frontier;

    HistoryPageRead(MergedHistory history, QueryStep step, HistoryQueryDecoder query) {
        this.history = history;
        this.step = step;
        queryId = query.queryId();
        instrumentId = query.instrumentId();
        maxEventCount = Math.max(1, query.maxEventCount());
        after = Cursor.of(query::after);
        stable = query.view() == HistoryView.STABLE;
    }

    void start() {
        history.getStableFrontier()
                .findFrontier(
                        found -> {
                            frontier = found;
                            findStart();
                        },
                        failure -> step.sendReadFailure(queryId, failure));
    }

    private void findStart() {
        if (after.countEvents() == 0 && history.getStart().countEvents() > 0) {
            // Retention may advance during the search, which then has to be repeated.
            Cursor retainedStart = history.getStart();
            Consumer<Cursor> cutHandler = cut -> {
                if (retainedStart.covers(history.getStart())) {
                    readPage(cut);
                } else {
                    findStart();
                }
            };
            new CutSearch(history, cutHandler, failure -> step.sendReadFailure(queryId, failure)).findCompleteSuffix();
        } else {
            readPage(after);
        }
    }

    private void readPage(Cursor start) {
        PageReader pageReader = history.getPageReader();
        HistoryQuery filter =
                pageReader.createFilter().withAccount(step.accountId()).withInstrument(instrumentId);
        pageReader.readPage(start, filter, stable ? frontier : Long.MAX_VALUE, page -> {
            if (page.failure() == Reason.NONE) {
                sendPage(step, queryId, frontier, page.truncate(maxEventCount));
            } else {
                step.sendReadFailure(queryId, page.failure());
            }
        });
    }

    static void sendPage(QueryStep step, long queryId, long frontier, MergedPage page) {
        BatchWriter message = new BatchWriter();
        HistoryEventsEncoder encoder = message.beginMessage(new HistoryEventsEncoder())
                .queryId(queryId)
                .shard(step.getShardId())
                .frontier(frontier)
                .endReached(BatchWriter.encodeFlag(page.endReached()));
        page.next().writeTo(encoder::putNext);
        HistoryEventsEncoder.EventsEncoder rows =
                encoder.eventsCount(page.events().size());
        page.events()
                .forEach(event -> rows.next()
                        .origin((short) event.origin())
                        .position(event.position())
                        .putEvent(event.bytes(), 0, event.bytes().capacity()));
        message.endMessage(encoder);
        step.sendHistoryEvents(message);
    }
}
