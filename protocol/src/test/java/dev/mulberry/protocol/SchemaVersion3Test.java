package dev.mulberry.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.junit.jupiter.api.Test;

class SchemaVersion3Test {
    @Test
    void messagesOfRelease050DecodeWithoutTheFieldsAppendedSince() {
        assertThat(decodeMessage(new LogonAcceptedDecoder(), 11).requestIdSlot())
                .isEqualTo(LogonAcceptedDecoder.requestIdSlotNullValue());
        assertThat(decodeMessage(new RequestStatusQueryDecoder(), 44).minTimestamp())
                .isNotPositive();
        assertThat(decodeMessage(new RequestStatusDecoder(), 33).archivedThroughTimestamp())
                .isNotPositive();
        assertThat(decodeMessage(new PostDecoder(), 65).replacedRequestId()).isNotPositive();
        assertThat(decodeMessage(new OrderDecoder(), 70).replacedTimestamp()).isNotPositive();
        assertThat(decodeMessage(new RequestRejectedDecoder(), 9).earlierCopy()).isEqualTo(EarlierCopy.NULL_VAL);
    }

    /** Decodes a block of zeros that is followed by the length of an empty text. */
    private static <T extends MessageDecoderFlyweight> T decodeMessage(T decoder, int blockLength) {
        UnsafeBuffer message =
                new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + blockLength + Short.BYTES]);
        new MessageHeaderEncoder()
                .wrap(message, 0)
                .blockLength(blockLength)
                .templateId(decoder.sbeTemplateId())
                .schemaId(decoder.sbeSchemaId())
                .version(3);
        Frame frame = new Frame();
        frame.wrap(message, 0, message.capacity());
        return frame.decode(decoder);
    }
}
