package dev.mulberry.node.control;

import dev.mulberry.node.control.codec.MessageHeaderDecoder;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** One received message of the control schema. Its decoders cannot read beyond it. */
final class ControlMessage {
    static final int SCHEMA_ID = MessageHeaderDecoder.SCHEMA_ID;

    private final DirectBuffer message;
    private final MessageHeaderDecoder header;

    ControlMessage(DirectBuffer buffer, int offset, int length) {
        this.message = new UnsafeBuffer(buffer, offset, length);
        this.header = new MessageHeaderDecoder().wrap(message, 0);
    }

    int getTemplateId() {
        return header.templateId();
    }

    <T extends MessageDecoderFlyweight> T decode(T decoder) {
        decoder.wrap(message, MessageHeaderDecoder.ENCODED_LENGTH, header.blockLength(), header.version());
        return decoder;
    }

    /** Copies the variable-length field that {@code fieldWrapper}, a decoder's {@code wrap} method, selects. */
    static byte[] copyField(Consumer<DirectBuffer> fieldWrapper) {
        DirectBuffer field = new UnsafeBuffer();
        fieldWrapper.accept(field);
        byte[] bytes = new byte[field.capacity()];
        field.getBytes(0, bytes);
        return bytes;
    }
}
