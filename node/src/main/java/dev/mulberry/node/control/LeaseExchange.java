package dev.mulberry.node.control;

import dev.mulberry.node.control.ChangeLog.Prefix;
import dev.mulberry.node.control.codec.LeaseGrantDecoder;
import dev.mulberry.node.control.codec.LeaseGrantEncoder;
import dev.mulberry.node.control.codec.LeaseRequestDecoder;
import dev.mulberry.node.control.codec.LeaseRequestEncoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Loop;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Renews the node's {@link ControlLease}. The control leader renews its own with each announcement, and every node
 * passes on what remains of its lease to a peer that has the same changes. A grant counts from the time of its request,
 * so no delay of a message extends a lease.
 */
final class LeaseExchange {
    private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A lease until {@code expiryNanos}, for a node that has published {@code head}. */
    record Grant(Prefix head, long expiryNanos) {}

    private final NodeContext node;
    private final ControlSender sender;
    private final ReferenceState state;
    private final ChangeExchange exchange;
    private final ControlLease lease;

    /** Tells the answers to this process from those to an earlier one, whose monotonic clock was different. */
    private final long processId;

    private @Nullable Grant heldGrant;
    private @Nullable Grant pendingGrant;
    private long nextRequestNanos = Long.MIN_VALUE;
    private int requestCount;

    LeaseExchange(
            NodeContext node, LoopContext loop, ReferenceState state, ChangeExchange exchange, ControlLease lease) {
        this.node = node;
        this.sender = new ControlSender(loop);
        this.state = state;
        this.exchange = exchange;
        this.lease = lease;
        this.processId = loop.getRandom().nextLong();
    }

    void onRequest(int senderId, LeaseRequestDecoder request, long nowNanos) {
        if (heldGrant != null && nowNanos < heldGrant.expiryNanos()) {
            sender.sendMessage(
                    Address.ofControl(senderId),
                    sender.beginMessage(new LeaseGrantEncoder())
                            .processId(request.processId())
                            .expiryNanos(request.sentNanos() + heldGrant.expiryNanos() - nowNanos)
                            .count(heldGrant.head().count())
                            .digest(heldGrant.head().digest()));
        }
    }

    void onGrant(LeaseGrantDecoder message, long nowNanos) {
        Grant grant = new Grant(new Prefix(message.count(), message.digest()), message.expiryNanos());
        // The oldest one waits, because a node that follows a long load never has the changes of the newest.
        if (message.processId() == processId
                && !tryRenew(grant)
                && (pendingGrant == null || nowNanos >= pendingGrant.expiryNanos())) {
            pendingGrant = grant;
        }
    }

    /** Call it after reference data has been published. */
    long poll(long nowNanos) {
        exchange.findOwnGrant().ifPresent(this::tryRenew);
        if (pendingGrant != null && tryRenew(pendingGrant)) {
            pendingGrant = null;
        }
        if (nowNanos >= nextRequestNanos) {
            nextRequestNanos = Loop.computeNextTick(nowNanos, REQUEST_INTERVAL_NANOS);
            int leaderId = exchange.getLeaderId(node.getSite());
            sendRequest(leaderId, nowNanos);
            List<Integer> nodeIds = node.getTopology().getNodeIds(node.getSite());
            int peerId = nodeIds.get(Math.floorMod(requestCount++, nodeIds.size()));
            if (peerId != leaderId) {
                sendRequest(peerId, nowNanos);
            }
        }
        return nextRequestNanos;
    }

    private boolean tryRenew(Grant grant) {
        if (!hasPublished(grant.head())) {
            return false;
        }
        if (heldGrant == null || grant.expiryNanos() > heldGrant.expiryNanos()) {
            heldGrant = grant;
            lease.extendTo(grant.expiryNanos());
        }
        return true;
    }

    private boolean hasPublished(Prefix head) {
        return state.getLog().startsWith(head)
                && !state.isBlocked()
                && node.getReferenceData().getVersion() == state.getData().getVersion();
    }

    private void sendRequest(int nodeId, long nowNanos) {
        if (nodeId != NodeId.NONE && nodeId != node.getNodeId()) {
            sender.sendMessage(
                    Address.ofControl(nodeId),
                    sender.beginMessage(new LeaseRequestEncoder())
                            .processId(processId)
                            .sentNanos(nowNanos));
        }
    }
}
