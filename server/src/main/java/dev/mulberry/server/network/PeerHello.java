package dev.mulberry.server.network;

import dev.mulberry.node.runtime.Address;
import dev.mulberry.server.loop.LoopCounts;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;

/**
 * The first message in each direction of a peer connection. The side that connects sends first.
 *
 * @param sourceEndpoint the sender's loop
 * @param destinationEndpoint the receiver's loop; both endpoints carry the bulk flag on a bulk connection
 * @param loopCounts the sender's
 */
record PeerHello(int siteCount, int shardCount, int sourceEndpoint, int destinationEndpoint, LoopCounts loopCounts) {
    static final int ENCODED_BYTES = 14;

    private static final int MAGIC = 0x4D425052;

    /** The version of this message and of {@link PeerFrames}. Messages between loops have their own. */
    private static final int VERSION = 1;

    ByteBuf encode(ByteBuf output) {
        return output.writeInt(MAGIC)
                .writeShortLE(VERSION)
                .writeByte(siteCount)
                .writeByte(shardCount)
                .writeShortLE(sourceEndpoint)
                .writeShortLE(destinationEndpoint)
                .writeByte(loopCounts.shardLoopCount())
                .writeByte(loopCounts.gatewayLoopCount());
    }

    /** Consumes {@link #ENCODED_BYTES} of {@code input}. */
    static PeerHello decode(ByteBuf input) throws ProtocolException {
        if (input.readInt() != MAGIC) {
            throw new ProtocolException("the first message is not a peer hello");
        }
        int version = input.readUnsignedShortLE();
        if (version != VERSION) {
            throw new ProtocolException("the peer uses transport version " + version + ", not " + VERSION);
        }
        PeerHello hello = new PeerHello(
                input.readUnsignedByte(),
                input.readUnsignedByte(),
                input.readUnsignedShortLE(),
                input.readUnsignedShortLE(),
                new LoopCounts(input.readUnsignedByte(), input.readUnsignedByte()));
        if (!Address.isValidEndpoint(hello.sourceEndpoint)
                || !Address.isValidEndpoint(hello.destinationEndpoint)
                || hello.loopCounts.shardLoopCount() == 0
                || hello.loopCounts.gatewayLoopCount() == 0) {
            throw new ProtocolException("invalid " + hello);
        }
        return hello;
    }
}
