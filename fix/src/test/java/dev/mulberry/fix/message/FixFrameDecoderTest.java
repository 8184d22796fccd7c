package dev.mulberry.fix.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FixFrameDecoderTest {
    private static final String MESSAGE = FixText.frameBody("35=0|");

    private EmbeddedChannel channel = new EmbeddedChannel(new FixFrameDecoder());

    @Test
    void reassemblesMessagesFromSingleBytes() {
        MESSAGE.repeat(2).chars().forEach(character -> writeText(Character.toString(character)));

        assertThat(channel.inboundMessages()).containsExactly(MESSAGE, MESSAGE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET /", "8=FOX", "8=FIX.4.4|9=-1|", "8=FIX.4.4|9=10000|35=", "8=FIX.4.4|9=0000000000000"})
    void refusesABadFirstHeaderWithoutWaitingForABody(String header) {
        assertThatThrownBy(() -> writeText(header.replace('|', '\u0001'))).isInstanceOf(CorruptedFrameException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 6, 7, 8, 1_000_000})
    void truncatesOnlyAMessageAboveTheLimit(int excessByteCount) {
        int paddingLength = Framing.MAX_MESSAGE_BYTES - "8=FIX.4.4|9=99999|35=0|112=|10=000|".length();
        String large = FixText.frameBody("35=0|112=" + "x".repeat(paddingLength + excessByteCount) + "|");
        String stream = MESSAGE + large + MESSAGE;

        for (int offset = 0; offset < stream.length(); offset += 1000) {
            writeText(stream.substring(offset, Math.min(stream.length(), offset + 1000)));
        }

        assertThat(channel.inboundMessages())
                .containsExactly(
                        MESSAGE,
                        excessByteCount == 0 ? large : large.substring(0, Framing.MAX_MESSAGE_BYTES + 1),
                        MESSAGE);
    }

    @Test
    void ignoresAnOversizedMessageWithAWrongChecksum() {
        String large = FixText.frameBody("35=0|112=" + "x".repeat(100_000) + "|");

        writeText(MESSAGE + large.replace("35=0", "35=1") + MESSAGE);

        assertThat(channel.inboundMessages()).containsExactly(MESSAGE, MESSAGE);
    }

    @Test
    void refusesAConnectionWhoseChecksumsAreAlwaysWrong() {
        assertThatThrownBy(() ->
                        writeText(MESSAGE + MESSAGE.replace("35=0", "35=1").repeat(1001)))
                .hasMessageContaining("wrong CheckSum");
    }

    @Test
    void keepsAMessageWholeThatHoldsAnotherAsData() {
        String outer = FixText.frameBody("35=A|95=" + MESSAGE.length() + "|96=" + MESSAGE + "|");

        writeText(outer);

        assertThat(channel.inboundMessages()).containsExactly(outer);
    }

    @Test
    void everyCorruptionOfOneByteLosesOnlyItsMessage() {
        for (int index = 0; index < MESSAGE.length(); index++) {
            for (int difference = 1; difference < 256; difference++) {
                char[] characters = MESSAGE.toCharArray();
                characters[index] = (char) ((characters[index] + difference) % 256);

                writeText(MESSAGE + new String(characters) + MESSAGE);

                assertThat(channel.inboundMessages()).containsExactly(MESSAGE, MESSAGE);
                channel = new EmbeddedChannel(new FixFrameDecoder());
            }
        }
    }

    private void writeText(String text) {
        channel.writeInbound(Unpooled.copiedBuffer(text, ISO_8859_1));
    }
}
