package dev.mulberry.node.control;

import dev.mulberry.node.control.codec.CompleteCommandDecoder;
import dev.mulberry.node.control.codec.MessageHeaderDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One immutable, encoded change to reference data: a random id that is unique in the cluster, and one SBE message. */
final class Change {
    static final int MESSAGE_OFFSET = Long.BYTES;

    private final DirectBuffer buffer;

    Change(byte[] bytes) {
        this.buffer = new UnsafeBuffer(bytes);
        buffer.boundsCheck(MESSAGE_OFFSET, MessageHeaderDecoder.ENCODED_LENGTH);
    }

    long getId() {
        return buffer.getLong(0, ByteOrder.LITTLE_ENDIAN);
    }

    ControlMessage getMessage() {
        return new ControlMessage(buffer, MESSAGE_OFFSET, buffer.capacity() - MESSAGE_OFFSET);
    }

    /** Returns false for a kind of change that only a newer release knows. Kinds are numbered consecutively. */
    boolean isSupported() {
        return getMessage().getTemplateId() <= CompleteCommandDecoder.TEMPLATE_ID;
    }

    /** Returns the encoding, which fills the buffer's capacity and its byte array. */
    DirectBuffer getBuffer() {
        return buffer;
    }
}
