package dev.mulberry.server.network;

import dev.mulberry.node.recovery.PeerIdentity;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.server.loop.LoopCounts;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.util.List;

/**
 * The first message in each direction of a peer connection. The side that connects sends first.
 *
 * @param version {@link #SAME_SITE_VERSION} or {@link #CROSS_SITE_VERSION}
 * @param sourceEndpoint the sender's loop
 * @param destinationEndpoint the receiver's loop; both endpoints carry the bulk flag on a bulk connection
 * @param loopCounts the sender's
 */
record PeerHello(
        int version,
        int siteCount,
        int shardCount,
        int sourceEndpoint,
        int destinationEndpoint,
        LoopCounts loopCounts,
        Sender sender) {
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

    /** Covers all that the nodes of one site send each other, including log entries and snapshots. */
    static final int SAME_SITE_VERSION = 6;

    /** Covers this message, {@link PeerFrames} and the messages between sites. Release 0.6.0 has the same one. */
    static final int CROSS_SITE_VERSION = 4;

    static final int BASE_BYTES = 14;
    private static final int SENDER_BYTES = 3 + 2 * Integer.BYTES + 2 * Long.BYTES;
    private static final List<Purpose> PURPOSES = List.of(Purpose.values());

    private static final int MAGIC = 0x4D425052;

    ByteBuf encode(ByteBuf output) {
        output.writeInt(MAGIC)
                .writeShortLE(version)
                .writeByte(siteCount)
                .writeByte(shardCount)
                .writeShortLE(sourceEndpoint)
                .writeShortLE(destinationEndpoint)
                .writeByte(loopCounts.shardLoopCount())
                .writeByte(loopCounts.gatewayLoopCount());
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
        return sender.identity.generations().getGeneration(nodeId);
    }

    /**
     * Returns the version of the hello that {@code input} starts with. Every release sends {@link #BASE_BYTES} at
     * least.
     */
    static int peekVersion(ByteBuf input) throws ProtocolException {
        if (input.getInt(input.readerIndex()) != MAGIC) {
            throw new ProtocolException("the first message is not a peer hello");
        }
        return input.getUnsignedShortLE(input.readerIndex() + Integer.BYTES);
    }

    /** Returns whether {@code input} has enough bytes for {@link #decode}. */
    static boolean isReadable(ByteBuf input) {
        return GenerationTableCodec.isReadable(input, BASE_BYTES + SENDER_BYTES);
    }

    static PeerHello decode(ByteBuf input) throws ProtocolException {
        int version = peekVersion(input);
        input.skipBytes(Integer.BYTES + Short.BYTES);
        PeerHello hello = new PeerHello(
                version,
                input.readUnsignedByte(),
                input.readUnsignedByte(),
                input.readUnsignedShortLE(),
                input.readUnsignedShortLE(),
                new LoopCounts(input.readUnsignedByte(), input.readUnsignedByte()),
                decodeSender(input));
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
