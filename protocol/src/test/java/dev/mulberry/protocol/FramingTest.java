package dev.mulberry.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FramingTest {
    private final FrameWriter writer = new FrameWriter();
    private final FrameReader reader = new FrameReader();

    @Test
    void deliversTheSameMessagesWhereverReadsEnd() {
        List<String> expected = List.of("", "x", "y".repeat(300), "z");
        expected.forEach(this::writeLogout);

        for (int readSize = 1; readSize <= writer.getLength(); readSize++) {
            List<String> details = new ArrayList<>();
            for (int offset = 0; offset < writer.getLength(); offset += readSize) {
                reader.read(
                        writer.getBuffer(),
                        offset,
                        Math.min(readSize, writer.getLength() - offset),
                        frame -> details.add(readDetail(frame)));
            }
            assertThat(details).as("reads of %d bytes", readSize).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {Integer.MIN_VALUE, -1, 0, 7, Protocol.MAX_MESSAGE_BYTES + 1, Integer.MAX_VALUE})
    void refusesAnInvalidLengthBeforeItsBodyArrives(int messageLength) {
        UnsafeBuffer prefix = new UnsafeBuffer(new byte[Protocol.LENGTH_PREFIX_BYTES]);
        prefix.putInt(0, messageLength);

        assertThatThrownBy(() -> reader.read(prefix, 0, prefix.capacity(), frame -> {}))
                .isInstanceOf(MalformedFrameException.class)
                .hasMessageContaining("length " + messageLength);
    }

    @Test
    void refusesAMessageShorterThanItsFixedFields() {
        writeLogout("");

        assertThatThrownBy(() -> readFrames(frame -> frame.decode(new OrderDecoder())))
                .isInstanceOf(MalformedFrameException.class);
    }

    @Test
    void unsetFieldsDoNotExposeEarlierFrames() {
        writeLogout("confidential");
        writer.clear();
        writer.endFrame(writer.beginFrame(new HeartbeatEncoder()));

        List<Long> sequences = new ArrayList<>();
        readFrames(frame -> sequences.add(frame.decode(new HeartbeatDecoder()).sequence()));

        assertThat(sequences).containsExactly(0L);
    }

    @Test
    void aCorruptedMessageNeverReadsIntoTheNext() {
        writeLogout("first");
        int firstFrameLength = writer.getLength();
        writeLogout("second".repeat(50));
        Random random = new Random(1);
        int refusalCount = 0;

        for (int trial = 0; trial < 20_000; trial++) {
            byte[] bytes = Arrays.copyOf(writer.getBuffer().byteArray(), writer.getLength());
            bytes[random.nextInt(Protocol.LENGTH_PREFIX_BYTES, firstFrameLength)] = (byte) random.nextInt();
            List<String> details = new ArrayList<>();
            try {
                new FrameReader()
                        .read(new UnsafeBuffer(bytes), 0, bytes.length, frame -> details.add(readDetail(frame)));
            } catch (MalformedFrameException | IndexOutOfBoundsException e) {
                refusalCount++;
                continue;
            }
            assertThat(details.get(0)).doesNotContain("second");
        }
        assertThat(refusalCount).isPositive();
    }

    private void writeLogout(String detail) {
        writer.endFrame(
                writer.beginFrame(new LogoutEncoder()).reason(Reason.NONE).detail(detail));
    }

    private void readFrames(FrameReader.Handler handler) {
        reader.read(writer.getBuffer(), 0, writer.getLength(), handler);
    }

    private static String readDetail(Frame frame) {
        return frame.decode(new LogoutDecoder()).detail();
    }
}
