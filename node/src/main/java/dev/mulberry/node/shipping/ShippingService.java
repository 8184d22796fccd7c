package dev.mulberry.node.shipping;

import dev.mulberry.engine.CommandWriter;
import dev.mulberry.engine.PendingMassCancel;
import dev.mulberry.engine.event.Event;
import dev.mulberry.engine.event.ImportResult;
import dev.mulberry.node.intake.DiskReserveGuard;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import dev.mulberry.node.shipping.codec.EventBatchDecoder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Connects a shard of a three-site cluster to the other sites, by running a {@link LeaderSession} while it leads. */
public final class ShippingService implements ShardService {
    private final Shard shard;
    private final SiteLinkTable statusTable;
    private final MessageHandler handler = new MessageHandler();
    private final ShippingReader reader;
    private final ShippingSender sender;
    private final CommandWriter commands;
    private final DiskReserveGuard diskGuard;

    private @Nullable LeaderSession session;

    public ShippingService(Shard shard, ShippingCodecs codecs, SiteLinkTable statusTable) {
        this.shard = shard;
        this.statusTable = statusTable;
        reader = codecs.reader;
        commands = codecs.commands;
        sender = new ShippingSender(shard, codecs);
        diskGuard = new DiskReserveGuard(shard);
    }

    @Override
    public boolean listensAsFollower() {
        return false;
    }

    @Override
    public boolean pollsBeforeEachEntry() {
        return false;
    }

    @Override
    public int getSchemaId() {
        return EventBatchDecoder.SCHEMA_ID;
    }

    @Override
    public void onMessage(int source, DirectBuffer buffer, int offset, int length) {
        reader.readMessage(source, buffer, offset, length, handler);
    }

    @Override
    public void onLeadershipGained() {
        session = new LeaderSession(shard, sender, commands, diskGuard, statusTable, getMonotonicNanos());
    }

    @Override
    public void onLeadershipLost() {

        if (session != null) {
            session.close();
            session = null;
        }
    }

    @Override
    public void onEvent(int origin, long index, long runningHash, Event event) {
        if (session != null) {
            session.onEvent(origin, index, event);
        }
    }

    @Override
    public void onImport(int origin, int sourceSite, ImportResult result) {
        if (session != null) {
            session.onImport(origin, result);
        }
    }

    @Override
    public void onCancelDeferred(int accountId, long requestId, int instrumentId, long targetRequestId) {
        if (session != null) {
            session.requestExport();
        }
    }

    @Override
    public long publishResults(long nowNanos) {
        return session == null ? Loop.NO_DEADLINE : session.publishResults(nowNanos);
    }

    @Override
    public long poll(long nowNanos) {
        return session == null ? Loop.NO_DEADLINE : session.poll(nowNanos);
    }

    private long getMonotonicNanos() {
        return shard.getLoopContext().getTimeSource().getMonotonicNanos();
    }

    private final class MessageHandler implements ShippingReader.Handler {
        @Override
        public void onHeartbeat(int source, Heartbeat heartbeat) {
            if (session != null && isRemote(source)) {
                session.onHeartbeat(source, heartbeat, getMonotonicNanos());
            }
        }

        @Override
        public void onEventBatch(int source, EventBatchDecoder batch, DirectBuffer events) {
            if (session != null && isActiveRemote(source, batch.senderIncarnation())) {
                session.onEventBatch(Address.getSite(source), batch, events);
            }
        }

        @Override
        public void onEarlyCancels(int source, int senderIncarnation, EarlyCancelBatch batch) {
            if (session != null && isActiveRemote(source, senderIncarnation)) {
                session.getEarlyCancels().onCancels(source, batch);
            }
        }

        @Override
        public void onCancelAcknowledgement(int source, long sequence, boolean isFromScan) {
            if (session != null && isRemote(source)) {
                session.onCancelAcknowledgement(Address.getSite(source), sequence, isFromScan, getMonotonicNanos());
            }
        }

        @Override
        public void onEarlyMassCancel(int source, int senderIncarnation, PendingMassCancel massCancel) {
            if (session != null && isActiveRemote(source, senderIncarnation)) {
                session.getEarlyCancels().onMassCancel(massCancel);
            }
        }

        private boolean isRemote(int source) {
            return Address.getSite(source) != shard.getNodeContext().getSite();
        }

        private boolean isActiveRemote(int source, int incarnation) {
            return isRemote(source) && !shard.getEngine().getShipping().isRetired(Address.getSite(source), incarnation);
        }
    }
}
