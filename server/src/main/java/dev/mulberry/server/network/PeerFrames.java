package dev.mulberry.server.network;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.mulberry.node.recovery.GenerationTable;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Transport;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The framing of a peer connection after its {@link PeerHello}: a 32-bit message length, the 16-bit source and
 * destination endpoints, and the message. A length of 0 is a keepalive. Frames carry no node id, so a peer can only
 * speak as the node that its certificate names. If the length's highest bit is set, the frame holds the sender's
 * generation table instead of a message.
 */
final class PeerFrames {
    static final int HEADER_BYTES = 8;
    static final int GENERATION_TABLE_FLAG = Integer.MIN_VALUE;

    private static final int SOURCE_OFFSET = 4;
    private static final int DESTINATION_OFFSET = 6;

    /** Receives each message. */
    @FunctionalInterface
    interface Handler {
        void onFrame(int sourceEndpoint, int destinationEndpoint, DirectBuffer buffer, int offset, int length);

        default void onGenerationTable(GenerationTable table) {}
    }

    private PeerFrames() {}

    static void writeHeader(MutableDirectBuffer target, int offset, int source, int destination, int length) {
        target.putInt(offset, length, LITTLE_ENDIAN);
        target.putShort(offset + SOURCE_OFFSET, (short) Address.getEndpoint(source), LITTLE_ENDIAN);
        target.putShort(offset + DESTINATION_OFFSET, (short) Address.getEndpoint(destination), LITTLE_ENDIAN);
    }

    /** Handles the complete frames from {@code start} to {@code end}, and returns the offset after the last. */
    static int readFrames(DirectBuffer input, int start, int end, Handler handler) throws ProtocolException {
        int offset = start;
        while (end - offset >= HEADER_BYTES) {
            int lengthAndFlag = input.getInt(offset, LITTLE_ENDIAN);
            int length = lengthAndFlag & ~GENERATION_TABLE_FLAG;
            int source = Short.toUnsignedInt(input.getShort(offset + SOURCE_OFFSET, LITTLE_ENDIAN));
            int destination = Short.toUnsignedInt(input.getShort(offset + DESTINATION_OFFSET, LITTLE_ENDIAN));
            if (length > Transport.MAX_MESSAGE_BYTES
                    || !Address.isValidEndpoint(source)
                    || !Address.isValidEndpoint(destination)) {
                throw new ProtocolException(
                        "invalid frame header: length=" + length + " source=" + source + " destination=" + destination);
            }
            if (length > end - offset - HEADER_BYTES) {
                break;
            }
            if (length != lengthAndFlag) {
                byte[] bytes = new byte[length];
                input.getBytes(offset + HEADER_BYTES, bytes);
                handler.onGenerationTable(GenerationTableCodec.decodeTable(Unpooled.wrappedBuffer(bytes)));
            } else if (length > 0) {
                handler.onFrame(source, destination, input, offset + HEADER_BYTES, length);
            }
            offset += HEADER_BYTES + length;
        }
        return offset;
    }
}
