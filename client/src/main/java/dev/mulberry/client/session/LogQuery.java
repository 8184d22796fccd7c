package dev.mulberry.client.session;

import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.LogPageDecoder;
import dev.mulberry.protocol.LogQueryEncoder;
import dev.mulberry.protocol.RawLogPage;
import org.agrona.concurrent.UnsafeBuffer;

/** An operator's read of one page of an origin log, from {@code fromIndex} through at most {@code toIndex}. */
public final class LogQuery extends Query<RawLogPage> {
    private static final int FIRST_SCHEMA_VERSION = 5;

    private final int shard;
    private final int origin;
    private final long fromIndex;
    private final long toIndex;

    public LogQuery(int shard, int origin, long fromIndex, long toIndex) {
        this.shard = shard;
        this.origin = origin;
        this.fromIndex = fromIndex;
        this.toIndex = toIndex;
    }

    @Override
    void encodeQuery(long queryId, Cursors cursors, FrameWriter writer) {
        writer.endFrame(writer.beginFrame(new LogQueryEncoder())
                .queryId(queryId)
                .shard((short) shard)
                .origin((short) origin)
                .fromIndex(fromIndex)
                .toIndex(toIndex));
    }

    @Override
    void onAnswer(Frame frame, Cursors cursors) {
        LogPageDecoder page = frame.decode(new LogPageDecoder());
        byte[] events = new byte[page.eventsLength()];
        page.getEvents(events, 0, events.length);
        getResult().complete(new RawLogPage(new UnsafeBuffer(events), page.lastHash()));
    }

    @Override
    int getMinSchemaVersion() {
        return FIRST_SCHEMA_VERSION;
    }
}
