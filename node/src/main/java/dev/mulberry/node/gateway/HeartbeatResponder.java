package dev.mulberry.node.gateway;

import dev.mulberry.node.runtime.Loop;
import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.HeartbeatDecoder;
import dev.mulberry.protocol.HeartbeatEncoder;
import dev.mulberry.protocol.Protocol;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/**
 * Echoes the heartbeats of one loop's sessions. An echo would keep a client waiting at a node that is partitioned from
 * its site, so a session gets it only once another node has answered. Without it, the client moves.
 *
 * <p>A session without unanswered requests gets its echo late in any case, so that it stays if no other node is better.
 */
final class HeartbeatResponder {
    /** Several probe intervals, each of which a reachable leader answers. */
    private static final long ISOLATION_TIMEOUT_NANOS = 5 * ShardChannel.PROBE_INTERVAL_NANOS;

    /** Exceeds the client library's longest failover timeout. */
    private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Below the client library's default failover timeout. */
    private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record DelayedEcho(Session session, long dueNanos) {}

    private final Map<Session, Long> withheldSequences = new LinkedHashMap<>();
    private final PriorityQueue<DelayedEcho> delayedEchoes =
            new PriorityQueue<>(Comparator.comparingLong(DelayedEcho::dueNanos));
    private final GatewayContext context;
    private final List<ShardChannel> channels;
    private long lastPeerMessageNanos;

    HeartbeatResponder(GatewayContext context, List<ShardChannel> channels) {
        this.context = context;
        this.channels = channels;
    }

    void onHeartbeat(Session session, Frame frame) {
        long sequence = frame.decode(new HeartbeatDecoder()).sequence();
        // A trading client replaces a standby that echoes sooner than a silent one, if both of its nodes are
        // partitioned.
        boolean standby = !session.isSubscribed() && !session.readsAllAccounts();
        if (standby || !mayBeIsolated()) {
            sendEcho(session, sequence);
        } else {
            // A quiet loop hears nobody either, until it asks.
            if (withheldSequences.put(session, sequence) == null) {
                delayedEchoes.add(new DelayedEcho(
                        session,
                        context.getNowNanos() + Math.min(MAX_DELAY_NANOS, session.getHeartbeatIntervalNanos())));
            }
            channels.forEach(ShardChannel::requestProbe);
        }
    }

    /**
     * Answers in advance for a session whose heartbeat may be waiting behind its requests. The client would otherwise
     * reconnect and send them all again.
     */
    void sendKeepaliveIfDue(Session session) {
        if (session.tryStartKeepalive(context.getNowNanos(), KEEPALIVE_INTERVAL_NANOS) && !mayBeIsolated()) {
            FrameWriter output = session.getOutput();
            output.endFrame(
                    output.beginFrame(new HeartbeatEncoder()).sequence(0).referenceTimestamp(Protocol.NO_TIMESTAMP));
        }
    }

    void onPeerMessage() {
        lastPeerMessageNanos = context.getNowNanos();
        if (!withheldSequences.isEmpty()) {
            withheldSequences.forEach(this::sendEcho);
            withheldSequences.clear();
            delayedEchoes.clear();
        }
    }

    /** Sends the delayed echoes that are due, and returns the next deadline. */
    long poll(long nowNanos) {
        while (!delayedEchoes.isEmpty() && delayedEchoes.element().dueNanos() <= nowNanos) {
            Session session = delayedEchoes.remove().session();
            Long sequence = session.getPendingCommandCount() == 0 ? withheldSequences.remove(session) : null;
            if (sequence != null) {
                sendEcho(session, sequence);
            }
        }
        return delayedEchoes.isEmpty()
                ? Loop.NO_DEADLINE
                : delayedEchoes.element().dueNanos();
    }

    void removeSession(Session session) {
        withheldSequences.remove(session);
    }

    /** A node that leads every shard hears no other leader. If it is partitioned, it stops leading. */
    private boolean mayBeIsolated() {
        return context.getNode().getTopology().getReplicaCount() > 1
                && context.getNowNanos() - lastPeerMessageNanos > ISOLATION_TIMEOUT_NANOS
                && !channels.stream().allMatch(ShardChannel::isLedLocally);
    }

    private void sendEcho(Session session, long sequence) {
        FrameWriter output = session.getOutput();
        output.endFrame(output.beginFrame(new HeartbeatEncoder())
                .sequence(sequence)
                .referenceTimestamp(context.getNode().getClockGuard().readReferenceNanos()));
    }
}
