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

    /** Returns false if the sender has omitted an appended field of {@code decoder}'s message. */
    public boolean hasAllFields(MessageDecoderFlyweight decoder) {
        return header.blockLength() >= decoder.sbeBlockLength();
    }

    /**
     * Points {@code decoder} at this message and returns it.
     *
     * @throws MalformedFrameException if the message is shorter than its fields, groups and strings
     */
    public <T extends MessageDecoderFlyweight> T decode(T decoder) {
        int blockLength = header.blockLength();
        int bodyLength = message.capacity() - MessageHeaderDecoder.ENCODED_LENGTH;
        int minBlockLength = getMinBlockLength(decoder);
        if (blockLength < minBlockLength || blockLength > bodyLength) {
            throw new MalformedFrameException("message " + header.templateId() + " has blockLength " + blockLength
                    + " and " + bodyLength + " body bytes, expected at least " + minBlockLength);
        }
        decoder.wrap(message, MessageHeaderDecoder.ENCODED_LENGTH, blockLength, header.version());
        MessageBounds.checkLength(decoder);
        return decoder;
    }

    /** A sender of an older schema version omits the fields that were appended since. */
    private int getMinBlockLength(MessageDecoderFlyweight decoder) {
        if (decoder instanceof OrderDecoder && header.version() < OrderDecoder.priceProtectionBpsSinceVersion()) {
            return OrderDecoder.priceProtectionBpsEncodingOffset();
        }
        if (decoder instanceof OrderDecoder) {
            return OrderDecoder.replacedTimestampEncodingOffset();
        }
        if (decoder instanceof PostDecoder) {
            return PostDecoder.replacedRequestIdEncodingOffset();
        }
        if (decoder instanceof MassCancelDecoder && header.version() < MassCancelDecoder.ageMillisSinceVersion()) {
            return MassCancelDecoder.ageMillisEncodingOffset();
        }
        if (decoder instanceof LogonAcceptedDecoder
                && header.version() < LogonAcceptedDecoder.requestIdSlotSinceVersion()) {
            return LogonAcceptedDecoder.requestIdSlotEncodingOffset();
        }
        if (decoder instanceof RequestStatusQueryDecoder
                && header.version() < RequestStatusQueryDecoder.minTimestampSinceVersion()) {
            return RequestStatusQueryDecoder.minTimestampEncodingOffset();
        }
        if (decoder instanceof RequestStatusDecoder
                && header.version() < RequestStatusDecoder.archivedThroughTimestampSinceVersion()) {
            return RequestStatusDecoder.archivedThroughTimestampEncodingOffset();
        }
        if (decoder instanceof RequestRejectedDecoder
                && header.version() < RequestRejectedDecoder.earlierCopySinceVersion()) {
            return RequestRejectedDecoder.earlierCopyEncodingOffset();
        }
        return decoder.sbeBlockLength();
    }
}
