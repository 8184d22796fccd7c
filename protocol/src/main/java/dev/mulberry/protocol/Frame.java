package dev.mulberry.protocol;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * A reusable view of one received message.
 *
 * <p>Decoders see only the bytes of this message. An unknown enum value is read as {@code SBE_UNKNOWN}.
 */
public final class Frame {
    private final UnsafeBuffer message = new UnsafeBuffer();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    void wrap(DirectBuffer buffer, int offset, int length) {
        message.wrap(buffer, offset, length);
        header.wrap(message, 0);
        if (header.schemaId() != MessageHeaderDecoder.SCHEMA_ID) {
            throw new MalformedFrameException(
                    "schemaId is " + header.schemaId() + ", expected " + MessageHeaderDecoder.SCHEMA_ID);
        }
    }

    public int getTemplateId() {
        return header.templateId();
    }

    public int getSchemaVersion() {
        return header.version();
    }

    /** Returns false if the sender has omitted an appended field that ends at {@code endOffset} of the block. */
    public boolean hasFieldsUpTo(int endOffset) {
        return header.blockLength() >= endOffset;
    }

    /**
     * Points {@code decoder} at this message and returns it.
     *
     * @throws MalformedFrameException if the message is shorter than its fields, groups and strings
     */
    public <T extends MessageDecoderFlyweight> T decode(T decoder) {
        int blockLength = header.blockLength();
        int bodyLength = message.capacity() - MessageHeaderDecoder.ENCODED_LENGTH;
        int minBlockLength = header.version() >= MessageHeaderDecoder.SCHEMA_VERSION
                ? decoder.sbeBlockLength()
                : BlockLengths.getMinimum(decoder.sbeTemplateId(), header.version());
        if (blockLength < minBlockLength || blockLength > bodyLength) {
            throw new MalformedFrameException("message " + header.templateId() + " has blockLength " + blockLength
                    + " and " + bodyLength + " body bytes, expected at least " + minBlockLength);
        }
        decoder.wrap(message, MessageHeaderDecoder.ENCODED_LENGTH, blockLength, header.version());
        MessageBounds.checkLength(decoder);
        return decoder;
    }
}
