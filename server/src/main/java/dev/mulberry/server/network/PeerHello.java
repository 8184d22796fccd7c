package dev.mulberry.server.network;

import dev.mulberry.node.identity.SiteIdentity;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.server.loop.LoopCounts;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/**
 * The first message in each direction of a peer connection. The side that connects sends first.
 *
 * @param sourceEndpoint the sender's loop
 * @param destinationEndpoint the receiver's loop; both endpoints carry the bulk flag on a bulk connection
 * @param loopCounts the sender's
 * @param identity the sender's between nodes of one site, and otherwise null
 */
record PeerHello(
        int siteCount,
        int shardCount,
        int sourceEndpoint,
        int destinationEndpoint,
        LoopCounts loopCounts,
        @Nullable SiteIdentity identity) {
    static final int BASE_BYTES = 14;
    private static final int IDENTITY_BYTES = Integer.BYTES + Long.BYTES;

    private static final int MAGIC = 0x4D425052;

    /** Used within a site. It covers this message, {@link PeerFrames} and the snapshots that nodes send each other. */
    private static final int VERSION = 3;

    /** Used between sites, which are upgraded one at a time. */
    private static final int VERSION_WITHOUT_IDENTITY = 1;

    ByteBuf encode(ByteBuf output) {
        output.writeInt(MAGIC)
                .writeShortLE(identity != null ? VERSION : VERSION_WITHOUT_IDENTITY)
                .writeByte(siteCount)
                .writeByte(shardCount)
                .writeShortLE(sourceEndpoint)
                .writeShortLE(destinationEndpoint)
                .writeByte(loopCounts.shardLoopCount())
                .writeByte(loopCounts.gatewayLoopCount());
        return identity != null
                ? output.writeIntLE(identity.incarnation()).writeLongLE(identity.bootstrapId())
                : output;
    }

    /** Returns whether {@code input} has enough bytes for {@link #decode}. */
    static boolean isReadable(ByteBuf input) {
        return input.isReadable(BASE_BYTES)
                && (input.getUnsignedShortLE(input.readerIndex() + Integer.BYTES) != VERSION
                        || input.isReadable(BASE_BYTES + IDENTITY_BYTES));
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
                version == VERSION ? new SiteIdentity(input.readIntLE(), input.readLongLE()) : null);
        if (!Address.isValidEndpoint(hello.sourceEndpoint)
                || !Address.isValidEndpoint(hello.destinationEndpoint)
                || hello.loopCounts.shardLoopCount() == 0
                || hello.loopCounts.gatewayLoopCount() == 0) {
            throw new ProtocolException("invalid " + hello);
        }
        return hello;
    }
}
