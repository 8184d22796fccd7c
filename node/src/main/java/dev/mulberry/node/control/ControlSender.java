package dev.mulberry.node.control;

import dev.mulberry.node.control.codec.MessageHeaderEncoder;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopContext;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Encodes control messages and sends them from one loop. */
final class ControlSender {
    private static final int MIN_BULK_BYTES = 16 * 1024;

    private final LoopContext loop;
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();

    ControlSender(LoopContext loop) {
        this.loop = loop;
    }

    static <T extends MessageEncoderFlyweight> T beginMessage(T encoder, MutableDirectBuffer target, int offset) {
        new MessageHeaderEncoder()
                .wrap(target, offset)
                .blockLength(encoder.sbeBlockLength())
                .templateId(encoder.sbeTemplateId())
                .schemaId(ControlMessage.SCHEMA_ID)
                .version(MessageHeaderEncoder.SCHEMA_VERSION);
        encoder.wrap(target, offset + MessageHeaderEncoder.ENCODED_LENGTH);
        return encoder;
    }

    <T extends MessageEncoderFlyweight> T beginMessage(T encoder) {
        return beginMessage(encoder, buffer, 0);
    }

    /** Sends the message that {@code encoder} has written. It stays valid for further destinations. */
    void sendMessage(int destination, MessageEncoderFlyweight encoder) {
        int length = MessageHeaderEncoder.ENCODED_LENGTH + encoder.encodedLength();
        loop.getTransport()
                .send(
                        loop.getAddress(),
                        length < MIN_BULK_BYTES ? destination : Address.toBulk(destination),
                        buffer,
                        0,
                        length);
    }
}
