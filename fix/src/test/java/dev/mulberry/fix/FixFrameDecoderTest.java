package dev.mulberry.fix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FixFrameDecoderTest {
    private static final String MESSAGE = "8=FIX.4.4|9=5|35=0|10=163|".replace('|', '\u0001');

    @Test
    void reassemblesMessagesFromSingleBytes() {
        EmbeddedChannel channel = new EmbeddedChannel(new FixFrameDecoder());

        MESSAGE.repeat(2)
                .chars()
                .forEach(character -> channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {(byte) character})));

        assertThat(channel.inboundMessages()).containsExactly(MESSAGE, MESSAGE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET /", "8=FIX.4.2|", "8=FIX.4.4|9=-1|", "8=FIX.4.4|9=10000", "8=FIX.4.4|9=0000000000000"})
    void refusesABadHeaderWithoutWaitingForABody(String header) {
        EmbeddedChannel channel = new EmbeddedChannel(new FixFrameDecoder());

        assertThatThrownBy(() -> channel.writeInbound(Unpooled.copiedBuffer(header.replace('|', '\u0001'), UTF_8)))
                .isInstanceOf(CorruptedFrameException.class);
    }

    @Test
    void corruptedInputIsFramedOrRefused() {
        Random random = new Random(1);
        int refusalCount = 0;
        for (int trial = 0; trial < 5000; trial++) {
            byte[] bytes = MESSAGE.repeat(3).getBytes(UTF_8);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                new EmbeddedChannel(new FixFrameDecoder()).writeInbound(Unpooled.wrappedBuffer(bytes));
            } catch (CorruptedFrameException e) {
                refusalCount++;
            }
        }
        assertThat(refusalCount).isPositive();
    }
}
