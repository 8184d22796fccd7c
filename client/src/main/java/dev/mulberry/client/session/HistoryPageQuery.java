package dev.mulberry.client.session;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.client.model.EventId;
import dev.mulberry.client.model.HistoryPage;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.HistoryPageDecoder;
import java.util.ArrayList;
import java.util.List;

/** A query whose answer is one page of a shard's events. */
abstract class HistoryPageQuery extends ShardQuery<HistoryPage> {
    private final int shardId;

    HistoryPageQuery(int shard) {
        super(shard);
        shardId = shard;
    }

    @Override
    final void onAnswer(Frame frame, Cursors cursors) {
        HistoryPageDecoder page = frame.decode(new HistoryPageDecoder());
        List<HistoryPage.Event> events = new ArrayList<>();
        for (HistoryPageDecoder.EventsDecoder row : page.events()) {
            EventId eventId = new EventId(shardId, row.origin(), row.position());
            events.add(new HistoryPage.Event(eventId, row.timestamp(), row.eventType(), row.fields()));
        }
        Cursor nextCursor = observeCursor(cursors, page::nextCursor);
        getResult()
                .complete(new HistoryPage(
                        List.copyOf(events), nextCursor, page.frontier(), page.endReached() == BooleanType.TRUE));
    }
}
