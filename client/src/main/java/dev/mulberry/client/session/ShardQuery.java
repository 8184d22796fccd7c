package dev.mulberry.client.session;

import dev.mulberry.client.model.Cursor;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.LogPosition;
import dev.mulberry.protocol.Protocol;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.agrona.sbe.MessageEncoderFlyweight;

/** A read of one shard. It carries the session's cursor and advances it, which keeps reads from going backwards. */
abstract class ShardQuery<T> extends Query<T> {
    private final int shard;
    private boolean awaitsStream;

    ShardQuery(int shard) {
        this.shard = Objects.checkIndex(shard, Protocol.MAX_SHARD_COUNT);
    }

    /** Begins and fills the query's frame, and returns its encoder. */
    abstract MessageEncoderFlyweight encodeMessage(long queryId, Cursor seen, FrameWriter writer);

    @Override
    final void encodeQuery(long queryId, Cursors cursors, FrameWriter writer) {
        Cursor required = readCursor(origin -> Math.max(
                cursors.getSeen(shard, origin),
                awaitsStream ? cursors.getDelivered(shard, origin) : LogPosition.START));
        writer.endFrame(encodeMessage(queryId, required, writer));
    }

    /**
     * Makes the site also wait for the events that the report stream has passed, which a token of another site can
     * exceed.
     */
    final void awaitStream() {
        awaitsStream = true;
    }

    /** Records that the application is about to see the state at {@code positions}, and returns that cursor. */
    final Cursor observeCursor(Cursors cursors, IntToLongFunction positions) {
        for (int origin = 0; origin < Protocol.MAX_SITE_COUNT; origin++) {
            cursors.advanceSeen(shard, origin, positions.applyAsLong(origin));
        }
        return readCursor(positions);
    }

    static Cursor readCursor(IntToLongFunction positions) {
        return new Cursor(positions.applyAsLong(0), positions.applyAsLong(1), positions.applyAsLong(2));
    }
}
