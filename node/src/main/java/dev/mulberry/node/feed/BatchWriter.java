package dev.mulberry.node.feed;

import dev.mulberry.node.feed.codec.MessageHeaderEncoder;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Concatenates SBE messages, each with its header, into one transport message. */
public final class BatchWriter {
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private int length;

    /** Points {@code encoder} at a new message, which counts only after {@link #endMessage}. */
    public <T extends MessageEncoderFlyweight> T beginMessage(T encoder) {
        header.wrap(buffer, length)
                .blockLength(encoder.sbeBlockLength())
                .templateId(encoder.sbeTemplateId())
                .schemaId(MessageHeaderEncoder.SCHEMA_ID)
                .version(MessageHeaderEncoder.SCHEMA_VERSION);
        encoder.wrap(buffer, length + MessageHeaderEncoder.ENCODED_LENGTH);
        return encoder;
    }

    public void endMessage(MessageEncoderFlyweight encoder) {
        length += MessageHeaderEncoder.ENCODED_LENGTH + encoder.encodedLength();
    }

    public MutableDirectBuffer getBuffer() {
        return buffer;
    }

    public int getLength() {
        return length;
    }

    public BatchWriter clear() {
        length = 0;
        return this;
    }

    public static short encodeFlag(boolean value) {
        return (short) (value ? 1 : 0);
    }
}
