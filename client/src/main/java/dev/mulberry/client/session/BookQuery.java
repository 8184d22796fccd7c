package dev.mulberry.client.session;

import dev.mulberry.client.model.Book;
import dev.mulberry.client.model.Cursor;
import dev.mulberry.protocol.BookDecoder;
import dev.mulberry.protocol.BookQueryEncoder;
import dev.mulberry.protocol.BooleanType;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.Instrument;
import dev.mulberry.protocol.Side;
import java.util.ArrayList;
import java.util.List;
import org.agrona.sbe.MessageEncoderFlyweight;

/** A single read of a book or, with a positive update interval, a subscription to it. */
abstract class BookQuery<T> extends ShardQuery<T> {
    private final Instrument instrument;
    private final int depth;
    private final int updateIntervalMillis;

    BookQuery(Instrument instrument, int depth, int updateIntervalMillis) {
        super(instrument.shard());
        if (depth < 1 || depth > BookQueryEncoder.depthMaxValue()) {
            throw new IllegalArgumentException("depth must be 1 to " + BookQueryEncoder.depthMaxValue() + ": " + depth);
        }
        this.instrument = instrument;
        this.depth = depth;
        this.updateIntervalMillis = updateIntervalMillis;
    }

    abstract void onBook(Book book);

    @Override
    final boolean isSubscription() {
        return updateIntervalMillis > 0;
    }

    @Override
    final MessageEncoderFlyweight encodeMessage(long queryId, Cursor seen, FrameWriter writer) {
        return writer.beginFrame(new BookQueryEncoder())
                .queryId(queryId)
                .instrumentId(instrument.id())
                .putCursor(seen.a(), seen.b(), seen.c())
                .depth(depth)
                .updateIntervalMillis(updateIntervalMillis);
    }

    @Override
    final void onAnswer(Frame frame, Cursors cursors) {
        BookDecoder book = frame.decode(new BookDecoder());
        List<Book.Level> bids = new ArrayList<>();
        List<Book.Level> offers = new ArrayList<>();
        for (BookDecoder.LevelsDecoder row : book.levels()) {
            List<Book.Level> levels = row.side() == Side.BUY ? bids : offers;
            levels.add(new Book.Level(row.price(), row.localQuantity(), row.venueQuantity(), row.postingCount()));
        }
        Cursor cursor = observeCursor(cursors, book::cursor);
        onBook(new Book(instrument, cursor, book.halted() == BooleanType.TRUE, List.copyOf(bids), List.copyOf(offers)));
    }
}
