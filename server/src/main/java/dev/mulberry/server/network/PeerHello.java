package dev.mulberry.server.network;

import dev.mulberry.node.identity.PeerIdentity;
import dev.mulberry.node.identity.SiteIdentity;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.server.loop.LoopCounts;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first message in each direction of a peer connection. The side that connects sends first.
 *
 * @param sourceEndpoint the sender's loop
 * @param destinationEndpoint the receiver's loop; both endpoints carry the bulk flag on a bulk connection
 * @param loopCounts the sender's
 * @param sender null if one of the two nodes runs release 0.5.0 or earlier
 */
record PeerHello(
        int siteCount,
        int shardCount,
        int sourceEndpoint,
        int destinationEndpoint,
        LoopCounts loopCounts,
        @Nullable Sender sender) {
    /** What the sender of a hello does with the connection. */
    enum Purpose {
        CONNECT,
        /** Only asks which process listens at the address. */
        PROBE,
        /** Refuses the receiver, because another process answers at the receiver's address. */
        REFUSE_DUPLICATE
    }

    /**
     * The process that sends a hello.
     *
     * @param processId a random number, drawn at each start
     */
    record Sender(Purpose purpose, long processId, PeerIdentity identity) {}

    static final int BASE_BYTES = 14;
    private static final int SENDER_BYTES = 3 + 2 * Integer.BYTES + 2 * Long.BYTES;
    private static final List<Purpose> PURPOSES = List.of(Purpose.values());

    private static final int MAGIC = 0x4D425052;

    /** Covers this message, {@link PeerFrames} and the snapshots that the nodes of a site send each other. */
    private static final int VERSION = 4;

    /** Used with another site that has not been upgraded. */
    private static final int VERSION_WITHOUT_IDENTITY = 1;

    ByteBuf encode(ByteBuf output) {
        output.writeInt(MAGIC)
                .writeShortLE(sender != null ? VERSION : VERSION_WITHOUT_IDENTITY)
                .writeByte(siteCount)
                .writeByte(shardCount)
                .writeShortLE(sourceEndpoint)
                .writeShortLE(destinationEndpoint)
                .writeByte(loopCounts.shardLoopCount())
                .writeByte(loopCounts.gatewayLoopCount());
        if (sender == null) {
            return output;
        }
        PeerIdentity identity = sender.identity;
        output.writeByte(PURPOSES.indexOf(sender.purpose))
                .writeLongLE(sender.processId)
                .writeIntLE(identity.site().incarnation())
                .writeLongLE(identity.site().bootstrapId())
                .writeByte(identity.replicaCount())
                .writeIntLE(identity.receiverIncarnation())
                .writeBoolean(identity.replacementSeen());
        return GenerationTableCodec.encodeTable(identity.generations(), output);
    }

    /** Returns the generation of the sender, which is {@code nodeId}, or 0 if it is of another site. */
    long getGeneration(int nodeId) {
        return sender == null ? 0 : sender.identity.generations().getGeneration(nodeId);
    }

    /** Returns whether {@code input} has enough bytes for {@link #decode}. */
    static boolean isReadable(ByteBuf input) {
        return input.isReadable(BASE_BYTES)
                && (input.getUnsignedShortLE(input.readerIndex() + Integer.BYTES) != VERSION
                        || GenerationTableCodec.isReadable(input, BASE_BYTES + SENDER_BYTES));
    }

    static PeerHello decode(ByteBuf input) throws ProtocolException {
        if (input.readInt() != MAGIC) {
            throw new ProtocolException("the first message is not a peer hello");
        }
        int version = input.readUnsignedShortLE();
        if (version != VERSION && version != VERSION_WITHOUT_IDENTITY) {
            throw new ProtocolException("the peer uses transport version " + version + ", not " + VERSION
                    + ", so it runs another release. Upgrade all nodes of a site together");
        }
        PeerHello hello = new PeerHello(
                input.readUnsignedByte(),
                input.readUnsignedByte(),
                input.readUnsignedShortLE(),
                input.readUnsignedShortLE(),
                new LoopCounts(input.readUnsignedByte(), input.readUnsignedByte()),
                version == VERSION ? decodeSender(input) : null);
        if (!Address.isValidEndpoint(hello.sourceEndpoint)
                || !Address.isValidEndpoint(hello.destinationEndpoint)
                || hello.loopCounts.shardLoopCount() == 0
                || hello.loopCounts.gatewayLoopCount() == 0) {
            throw new ProtocolException("invalid " + hello);
        }
        return hello;
    }

    private static Sender decodeSender(ByteBuf input) throws ProtocolException {
        int purposeIndex = input.readUnsignedByte();
        if (purposeIndex >= PURPOSES.size()) {
            throw new ProtocolException("the peer hello has the unknown purpose " + purposeIndex);
        }
        return new Sender(
                PURPOSES.get(purposeIndex),
                input.readLongLE(),
                new PeerIdentity(
                        new SiteIdentity(input.readIntLE(), input.readLongLE()),
                        input.readUnsignedByte(),
                        input.readIntLE(),
                        input.readBoolean(),
                        GenerationTableCodec.decodeTable(input)));
    }
}
