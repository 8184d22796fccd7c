package dev.mulberry.node.feed;

import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.EventCodec;
import dev.mulberry.node.feed.codec.HistoryEventsDecoder;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.HistoryPageEncoder;
import dev.mulberry.protocol.MalformedFrameException;
import dev.mulberry.protocol.MessageBounds;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.protocol.Reason;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Turns a leader's {@code HistoryEvents} into a client's {@code HistoryPage}. JSON is several times the size of an
 * event, so this runs at the gateway, on its background executor, and the shard's threads handle only the compact form.
 */
public final class HistoryPageFormatter {
    /** Leaves room in a frame for one more event of the largest kind, a transfer with all its items. */
    private static final int MAX_PAGE_BYTES = Protocol.MAX_MESSAGE_BYTES - 16 * 1024;

    private final FrameWriter frames = new FrameWriter();
    private final EventJsonWriter json = new EventJsonWriter();
    private final Event event = new Event();

    /** Returns a new buffer with the frame that {@code accountId}, or an operator, may see. */
    public DirectBuffer formatPage(DirectBuffer historyEvents, int accountId) {
        BatchReader reader = new BatchReader();
        reader.openBatch(historyEvents, 0, historyEvents.capacity());
        HistoryEventsDecoder input = reader.decode(new HistoryEventsDecoder());
        MergedPage page = decodePage(input, reader);
        frames.clear();
        HistoryPageEncoder output = frames.beginFrame(new HistoryPageEncoder());
        MergedPage formatted = page.truncate(writeEvents(output, page.events(), input.shard(), accountId));
        formatted.next().writeTo(output::putNextCursor);
        frames.endFrame(output.queryId(input.queryId())
                .shard(input.shard())
                .frontier(input.frontier())
                .endReached(Protocol.encodeBoolean(formatted.endReached())));
        return BatchReader.copyBytes(frames.getBuffer(), 0, frames.getLength());
    }

    /** Returns how many of the events fit. */
    private int writeEvents(HistoryPageEncoder output, List<LoggedEvent> events, int shard, int accountId) {
        HistoryPageEncoder.EventsEncoder rows = output.eventsCount(events.size());
        for (int row = 0; row < events.size() && output.encodedLength() < MAX_PAGE_BYTES; row++) {
            LoggedEvent logged = events.get(row);
            logged.decodeInto(event);
            int length = json.writeFields(
                    event, shard, accountId != ReportWriter.ALL_ACCOUNTS && accountId != event.getAccountId());
            rows.next()
                    .origin((short) logged.origin())
                    .position(logged.position())
                    .timestamp(logged.timestamp())
                    .eventType(event.getType().name())
                    .putFields(json.getBuffer(), 0, length);
        }
        return rows.resetCountToIndex();
    }

    private MergedPage decodePage(HistoryEventsDecoder input, BatchReader reader) {
        List<LoggedEvent> events = new ArrayList<>();
        for (HistoryEventsDecoder.EventsDecoder row : input.events()) {
            UnsafeBuffer bytes = new UnsafeBuffer();
            MessageBounds.checkRowLength(row.actingBlockLength(), HistoryEventsDecoder.EventsDecoder.sbeBlockLength());
            reader.wrapNextBytes(bytes);
            if (!EventCodec.decode(bytes, 0, bytes.capacity(), event)) {
                throw new MalformedFrameException("malformed event of " + bytes.capacity() + " bytes");
            }
            events.add(new LoggedEvent(row.origin(), row.position(), event.getTimestamp(), bytes));
        }
        return new MergedPage(Reason.NONE, events, Cursor.of(input::next), input.endReached() != 0);
    }
}
