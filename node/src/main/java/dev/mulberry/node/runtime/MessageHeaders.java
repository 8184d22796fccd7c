package dev.mulberry.node.runtime;

import dev.mulberry.node.replica.codec.MessageHeaderDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/** Reads the SBE header that starts every message between loops, whichever schema the message belongs to. */
public final class MessageHeaders {
    /** The schema id of a message that is too short to have a header, and of a service that takes no messages. */
    public static final int NO_SCHEMA = -1;

    private MessageHeaders() {}

    /** Returns the template id of a message that has a schema. */
    public static int getTemplateId(DirectBuffer buffer, int offset) {
        return Short.toUnsignedInt(
                buffer.getShort(offset + MessageHeaderDecoder.templateIdEncodingOffset(), ByteOrder.LITTLE_ENDIAN));
    }

    public static int getSchemaId(DirectBuffer buffer, int offset, int length) {
        return length < MessageHeaderDecoder.ENCODED_LENGTH
                ? NO_SCHEMA
                : Short.toUnsignedInt(buffer.getShort(
                        offset + MessageHeaderDecoder.schemaIdEncodingOffset(), ByteOrder.LITTLE_ENDIAN));
    }
}
