package dev.mulberry.node.replica;

import dev.mulberry.node.replica.TransferMessage.CoverageAnswer;
import dev.mulberry.node.replica.TransferMessage.CoverageRequest;
import dev.mulberry.node.replica.codec.LeaderAnnouncementEncoder;
import dev.mulberry.node.replica.codec.MessageHeaderEncoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.runtime.Transport;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Addresses and sends the messages of one replica. */
final class ReplicaSender {
    private final int group;
    private final NodeContext node;
    private final Transport transport;
    private final MutableDirectBuffer sendBuffer;
    private final int address;

    ReplicaSender(int group, ReplicaHost host) {
        this.group = group;
        this.node = host.getNodeContext();
        this.transport = host.getLoopContext().getTransport();
        this.sendBuffer = host.getSendBuffer();
        this.address = getAddressOn(node.getNodeId());
    }

    boolean send(int destination, DirectBuffer buffer, int offset, int length) {
        return transport.send(address, destination, buffer, offset, length);
    }

    void sendToReplica(int nodeId, DirectBuffer buffer, int offset, int length) {
        send(getAddressOn(nodeId), buffer, offset, length);
    }

    void sendTransferMessage(int nodeId, TransferMessage message) {
        // Readiness waits for a survey, so it must not queue behind pages.
        boolean isSurvey = message instanceof CoverageRequest || message instanceof CoverageAnswer;
        int destination = isSurvey ? getAddressOn(nodeId) : Address.toBulk(getAddressOn(nodeId));
        send(destination, sendBuffer, 0, TransferCodec.encode(message, sendBuffer));
    }

    /** Tells every gateway loop of the site that this replica leads in {@code term}. */
    void announceLeadership(long term) {
        int length = new LeaderAnnouncementEncoder()
                .wrapAndApplyHeader(sendBuffer, 0, new MessageHeaderEncoder())
                .group(group)
                .term(term)
                .limit();
        for (int nodeId : node.getTopology().getNodeIds(node.getSite())) {
            send(Address.ofGateway(nodeId, Address.ALL), sendBuffer, 0, length);
        }
    }

    private int getAddressOn(int nodeId) {
        return group == Topology.CONTROL_GROUP ? Address.ofControl(nodeId) : Address.ofShard(nodeId, group);
    }
}
