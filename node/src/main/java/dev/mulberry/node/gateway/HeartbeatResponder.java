package dev.mulberry.node.gateway;

import dev.mulberry.protocol.Frame;
import dev.mulberry.protocol.FrameWriter;
import dev.mulberry.protocol.HeartbeatDecoder;
import dev.mulberry.protocol.HeartbeatEncoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Echoes the heartbeats of one loop's sessions. An echo would keep a client waiting at a node that is cut off from its site,
 * so a session with unanswered requests gets it only once another node has answered. Without it, the client moves.
 */
final class HeartbeatResponder {
    /** Several probe intervals, each of which a reachable leader answers. */
    private static final long ISOLATION_TIMEOUT_NANOS = 5 * ShardChannel.PROBE_INTERVAL_NANOS;

    private final Map<Session, Long> withheldSequences = new LinkedHashMap<>();
    private final GatewayContext context;
    private final List<ShardChannel> channels;
    private long lastPeerMessageNanos;

    HeartbeatResponder(GatewayContext context, List<ShardChannel> channels) {
        this.context = context;
        this.channels = channels;
    }

    void onHeartbeat(Session session, Frame frame) {
        long sequence = frame.decode(new HeartbeatDecoder()).sequence();
        if (session.getPendingCommandCount() == 0 || !mayBeIsolated()) {
            sendEcho(session, sequence);
        } else {
            // A quiet loop hears nobody either, until it asks.
            withheldSequences.put(session, sequence);
            channels.forEach(ShardChannel::requestProbe);
        }
    }

    void onPeerMessage() {
        lastPeerMessageNanos = context.getNowNanos();
        if (!withheldSequences.isEmpty()) {
            withheldSequences.forEach(HeartbeatResponder::sendEcho);
            withheldSequences.clear();
        }
    }

    void removeSession(Session session) {
        withheldSequences.remove(session);
    }

    /** A node that leads every shard hears no other leader. If it is cut off, it stops leading. */
    private boolean mayBeIsolated() {
        return context.getNode().getTopology().getReplicaCount() > 1
                && context.getNowNanos() - lastPeerMessageNanos > ISOLATION_TIMEOUT_NANOS
                && !channels.stream().allMatch(ShardChannel::isLedLocally);
    }

    private static void sendEcho(Session session, long sequence) {
        FrameWriter output = session.getOutput();
        output.endFrame(output.beginFrame(new HeartbeatEncoder()).sequence(sequence));
    }
}
