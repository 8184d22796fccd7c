package dev.mulberry.simulator.runtime;

import dev.mulberry.node.recovery.PeerIdentity;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.replica.codec.HistoryDataDecoder;
import dev.mulberry.node.replica.codec.SnapshotDataDecoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.MessageHeaders;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A message between two loops, whose {@link Address}es are {@code source} and {@code destination}.
 *
 * @param identity what the sender would have presented in the handshake of the message's connection
 * @param sender the sending process, or null for a connection reset
 */
public record Message(
        int source,
        int destination,
        PeerIdentity identity,
        @Nullable NodeProcess sender,
        DirectBuffer bytes) {
    public SiteIdentity senderIdentity() {
        return identity.site();
    }

    /** Returns whether the sender runs on a host that {@link SimulatedNode#replaceHost} has replaced. */
    public boolean isFromReplacedHost() {
        return sender != null && sender.isHostReplaced();
    }

    public int getSourceNodeId() {
        return Address.getNodeId(source);
    }

    public int getDestinationNodeId() {
        return Address.getNodeId(destination);
    }

    /** Returns whether it is a page of history that a replica has requested. */
    public boolean isHistoryPage() {
        return getSchemaId() == HistoryDataDecoder.SCHEMA_ID
                && MessageHeaders.getTemplateId(bytes, 0) == HistoryDataDecoder.TEMPLATE_ID;
    }

    public boolean isSnapshotChunk() {
        return getSchemaId() == SnapshotDataDecoder.SCHEMA_ID
                && MessageHeaders.getTemplateId(bytes, 0) == SnapshotDataDecoder.TEMPLATE_ID;
    }

    public int getSchemaId() {
        return MessageHeaders.getSchemaId(bytes, 0, bytes.capacity());
    }

    static DirectBuffer copyBytes(DirectBuffer buffer, int offset, int length) {
        byte[] copy = new byte[length];
        buffer.getBytes(offset, copy);
        return new UnsafeBuffer(copy);
    }
}
