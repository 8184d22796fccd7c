package dev.mulberry.raft;

import dev.mulberry.raft.codec.BlockLengths;
import dev.mulberry.raft.codec.MessageHeaderDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Checks the bounds of a message or record, which the generated decoders do not. Each consists of a header, a block of
 * fixed fields and at most one variable-length payload.
 */
final class MessageBounds {
    static final int SCHEMA_ID = MessageHeaderDecoder.SCHEMA_ID;
    static final int MALFORMED = -1;

    final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final UnsafeBuffer payload = new UnsafeBuffer();

    /** Returns the template id if all of that template's fields are within {@code length}, or {@link #MALFORMED}. */
    int readTemplateId(DirectBuffer buffer, int offset, int length) {
        if (length < MessageHeaderDecoder.ENCODED_LENGTH) {
            return MALFORMED;
        }
        header.wrap(buffer, offset);
        if (header.schemaId() != SCHEMA_ID
                || header.blockLength()
                        < BlockLengths.getMinimum(header.templateId(), MessageHeaderDecoder.SCHEMA_VERSION)) {
            return MALFORMED;
        }
        int blockEnd = MessageHeaderDecoder.ENCODED_LENGTH + header.blockLength();
        int payloadLength = length - blockEnd - Integer.BYTES;
        if (length == blockEnd) {
            payload.wrap(buffer, offset, 0);
        } else if (payloadLength >= 0 && buffer.getInt(offset + blockEnd, ByteOrder.LITTLE_ENDIAN) == payloadLength) {
            payload.wrap(buffer, offset + blockEnd + Integer.BYTES, payloadLength);
        } else {
            return MALFORMED;
        }
        return header.templateId();
    }

    /** Returns the payload of the frame that was read last. */
    DirectBuffer getPayload() {
        return payload;
    }
}
