package dev.mulberry.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import javax.xml.parsers.DocumentBuilderFactory;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Element;

class OlderSchemaTest {
    @Test
    void requestsOfRelease050DecodeWithoutTheFieldsAppendedSince() {
        assertThat(decodeMessage(new RequestStatusQueryDecoder(), 44, 3).minTimestamp())
                .isNotPositive();
        assertThat(decodeMessage(new PostDecoder(), 65, 3).replacedRequestId()).isNotPositive();
        assertThat(decodeMessage(new OrderDecoder(), 70, 3).replacedTimestamp()).isNotPositive();
    }

    @Test
    void messagesOfRelease060DecodeWithoutTheFieldsAppendedSince() {
        assertThat(decodeMessage(new PostDecoder(), 73, 4).senderTag()).isZero();
        assertThat(decodeMessage(new AmendDecoder(), 60, 4).expiryTimestamp()).isZero();
        assertThat(decodeMessage(new OrderDecoder(), 78, 4).resend()).isEqualTo(BooleanType.NULL_VAL);
        assertThat(decodeMessage(new MassCancelDecoder(), 20, 4).senderId()).isZero();
        assertThat(decodeMessage(new SubscribeReportsDecoder(), 5, 4).startTimestamp())
                .isZero();
        assertThat(decodeMessage(new HeartbeatDecoder(), 8, 4).referenceTimestamp())
                .isZero();
        assertThat(decodeMessage(new LogonAcceptedDecoder(), 12, 4).referenceTimestamp())
                .isZero();
        assertThat(decodeMessage(new ExecutionReportDecoder(), 90, 4).senderTag())
                .isZero();
        assertThat(decodeMessage(new MassCancelAcceptedDecoder(), 8, 4).repeated())
                .isEqualTo(BooleanType.NULL_VAL);
    }

    @Test
    void everyMessageOfRelease060Decodes() throws Exception {
        Element schema = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(new File("src/main/sbe/protocol.xml"))
                .getDocumentElement();
        for (Element message : SchemaReference.listChildren(schema, "sbe:message")) {
            Class<?> type = Class.forName(getClass().getPackageName() + "." + message.getAttribute("name") + "Decoder");
            MessageDecoderFlyweight decoder =
                    (MessageDecoderFlyweight) type.getConstructor().newInstance();
            int blockLength = decoder.sbeBlockLength();
            for (Element field : SchemaReference.listChildren(message, "field")) {
                String name = field.getAttribute("name");
                if ((int) type.getMethod(name + "SinceVersion").invoke(null) > 4
                        && !message.getAttribute("sinceVersion").equals("5")) {
                    blockLength = Math.min(blockLength, (int)
                            type.getMethod(name + "EncodingOffset").invoke(null));
                }
            }
            assertThat(decodeMessage(decoder, blockLength, 4)).isSameAs(decoder);
        }
    }

    /** Decodes a block of zeros that is followed by empty texts and groups. */
    private static <T extends MessageDecoderFlyweight> T decodeMessage(T decoder, int blockLength, int version) {
        UnsafeBuffer message =
                new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + blockLength + 2 * Long.BYTES]);
        new MessageHeaderEncoder()
                .wrap(message, 0)
                .blockLength(blockLength)
                .templateId(decoder.sbeTemplateId())
                .schemaId(decoder.sbeSchemaId())
                .version(version);
        Frame frame = new Frame();
        frame.wrap(message, 0, message.capacity());
        return frame.decode(decoder);
    }
}
