package dev.mulberry.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SntpCodecTest {
    private static final long NONCE = 0x0102030405060708L;

    @Test
    void requestIsAVersion4ClientPacketThatCarriesOnlyTheNonce() {
        assertThat(HexFormat.of().formatHex(SntpCodec.encodeRequest(NONCE)))
                .isEqualTo("23" + "00".repeat(39) + "0102030405060708");
    }

    @ParameterizedTest
    @CsvSource({"bc17c20080000000, 2000-01-01T00:00:00.5Z", "0000000140000000, 2036-02-07T06:28:17.25Z"})
    void decodesTimeOnBothSidesOfTheEraRollover(String transmitTimestamp, Instant expectedTime) {
        long expectedNanos = expectedTime.toEpochMilli() * 1_000_000;

        assertThat(SntpCodec.decodeReply(createReply(transmitTimestamp), 48, NONCE))
                .isEqualTo(new SntpCodec.ServerTime(expectedNanos, 187_500_000));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "client mode, 0, 0x23",
        "version 2, 0, 0x14",
        "leap indicator 3, 0, 0xe4",
        "stratum 0, 1, 0",
        "stratum 16, 1, 16",
        "another request, 24, 9"
    })
    void rejectsAnUnusableReply(String description, int offset, int value) {
        byte[] reply = createReply("bc17c20080000000");
        reply[offset] = (byte) value;

        assertThat(SntpCodec.decodeReply(reply, 48, NONCE)).as(description).isInstanceOf(SntpCodec.Invalid.class);
    }

    @Test
    void randomPacketsNeverThrowOrGiveNegativeValues() {
        SplittableRandom random = new SplittableRandom(1);
        for (int iteration = 0; iteration < 200_000; iteration++) {
            byte[] packet = new byte[random.nextInt(100)];
            random.nextBytes(packet);
            long nonce = packet.length < 32 ? 0 : ByteBuffer.wrap(packet).getLong(24);
            if (SntpCodec.decodeReply(packet, packet.length, nonce) instanceof SntpCodec.ServerTime time) {
                assertThat(time.timeNanos()).isNotNegative();
                assertThat(time.uncertaintyNanos()).isNotNegative();
            }
        }
    }

    /** Returns a stratum 2 reply with a root delay of 250 ms and a root dispersion of 62.5 ms. */
    private static byte[] createReply(String transmitTimestamp) {
        return HexFormat.of()
                .parseHex("24020000" + "00004000" + "00001000" + "00".repeat(12) + "0102030405060708"
                        + transmitTimestamp.repeat(2));
    }
}
