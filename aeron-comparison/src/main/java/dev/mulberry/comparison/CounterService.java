package dev.mulberry.comparison;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NoOpIdleStrategy;

/** The cheapest possible stand-in for an order book: it decrements one counter and echoes the command. */
final class CounterService implements ClusteredService {
    static final int COMMAND_BYTES = 64;
    static final int INTENDED_NANOS_OFFSET = 0;
    static final int KEY_OFFSET = Long.BYTES;
    static final int KEY_COUNT = 60_000;

    private final long[] counters = new long[KEY_COUNT];
    private IdleStrategy idleStrategy = NoOpIdleStrategy.INSTANCE;

    @Override
    public void onStart(Cluster cluster, Image snapshot) {
        idleStrategy = cluster.idleStrategy();
    }

    @Override
    public void onSessionMessage(
            ClientSession session, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        counters[buffer.getInt(offset + KEY_OFFSET)]--;
        idleStrategy.reset();
        long result = session.offer(buffer, offset, length);
        while (result == Publication.BACK_PRESSURED || result == Publication.ADMIN_ACTION) {
            idleStrategy.idle();
            result = session.offer(buffer, offset, length);
        }
    }

    @Override
    public void onSessionOpen(ClientSession session, long timestamp) {}

    @Override
    public void onSessionClose(ClientSession session, long timestamp, CloseReason reason) {}

    @Override
    public void onTimerEvent(long correlationId, long timestamp) {}

    @Override
    public void onTakeSnapshot(ExclusivePublication publication) {}

    @Override
    public void onRoleChange(Cluster.Role role) {}

    @Override
    public void onTerminate(Cluster cluster) {}
}
