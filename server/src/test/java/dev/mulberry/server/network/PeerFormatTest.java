package dev.mulberry.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.node.recovery.GenerationTable;
import dev.mulberry.node.recovery.PeerIdentity;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Transport;
import dev.mulberry.server.loop.LoopCounts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class PeerFormatTest {
    private static final int FUZZ_CASE_COUNT = 20_000;
    private static final PeerHello HELLO = new PeerHello(
            PeerHello.CROSS_SITE_VERSION,
            3,
            64,
            1,
            2,
            new LoopCounts(4, 2),
            new PeerHello.Sender(
                    PeerHello.Purpose.PROBE,
                    9,
                    new PeerIdentity(
                            new SiteIdentity(1, 7),
                            3,
                            2,
                            true,
                            new GenerationTable(5, List.of(new GenerationTable.Row(1, 8, 4))))));

    @Test
    void readsTheSameMessagesWhereverTheStreamIsSplit() throws ProtocolException {
        byte[] stream = encodeFrames();
        for (int split = 0; split <= stream.length; split++) {
            List<Integer> lengths = new ArrayList<>();
            PeerFrames.Handler handler = (_, _, _, _, length) -> lengths.add(length);

            int consumed = PeerFrames.readFrames(new UnsafeBuffer(stream), 0, split, handler);
            consumed = PeerFrames.readFrames(new UnsafeBuffer(stream), consumed, stream.length, handler);

            assertThat(consumed).isEqualTo(stream.length);
            assertThat(lengths).containsExactly(5, 20, 7);
        }
    }

    @Test
    void rejectsAnOversizedFrameFromItsHeaderAlone() {
        UnsafeBuffer header = new UnsafeBuffer(new byte[PeerFrames.HEADER_BYTES]);
        PeerFrames.writeHeader(header, 0, 0, 0, Transport.MAX_MESSAGE_BYTES + 1);

        assertThatThrownBy(() -> PeerFrames.readFrames(header, 0, header.capacity(), (_, _, _, _, _) -> {}))
                .isInstanceOf(ProtocolException.class);
    }

    @Test
    void rejectsDamagedFramesOrDeliversRoutableMessagesWithinBounds() {
        Random random = new Random(1);
        int rejectedCount = 0;
        for (int i = 0; i < FUZZ_CASE_COUNT; i++) {
            byte[] stream = encodeFrames();
            random.ints(2, 0, stream.length).forEach(index -> stream[index] = (byte) random.nextInt());
            try {
                PeerFrames.readFrames(
                        new UnsafeBuffer(stream), 0, stream.length, (source, destination, _, offset, length) -> {
                            assertThat(Address.getRole(source)).isNotNull();
                            assertThat(Address.getRole(destination)).isNotNull();
                            assertThat(length).isBetween(1, stream.length - offset);
                        });
            } catch (ProtocolException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1, FUZZ_CASE_COUNT - 1);
    }

    @Test
    void decodesTheHelloThatWasEncoded() throws ProtocolException {
        ByteBuf bytes = HELLO.encode(Unpooled.buffer());

        assertThat(PeerHello.isReadable(bytes.slice(0, bytes.readableBytes() - 1)))
                .isFalse();
        assertThat(PeerHello.isReadable(bytes)).isTrue();
        assertThat(PeerHello.decode(bytes)).isEqualTo(HELLO);
    }

    @Test
    void helloBetweenSitesIsThatOfThePreviousRelease() {
        assertThat(ByteBufUtil.hexDump(HELLO.encode(Unpooled.buffer())))
                .isEqualTo("4d4250520400034001000200040201090000000000000001000000070000000000000003"
                        + "0200000001010500000000000000010008000000000000000400000000000000");
    }

    @Test
    void rejectsADamagedHelloOrReturnsOneThatRoutes() {
        Random random = new Random(2);
        int rejectedCount = 0;
        for (int i = 0; i < FUZZ_CASE_COUNT; i++) {
            ByteBuf bytes = HELLO.encode(Unpooled.buffer());
            bytes.setByte(random.nextInt(bytes.readableBytes()), random.nextInt());
            try {
                PeerHello hello = PeerHello.decode(bytes);
                assertThat(hello.loopCounts().getLoopNumber(hello.sourceEndpoint()))
                        .isNotNegative();
                assertThat(hello.loopCounts().getLoopNumber(hello.destinationEndpoint()))
                        .isNotNegative();
            } catch (ProtocolException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1, FUZZ_CASE_COUNT - 1);
    }

    /** Returns messages of 5, 20 and 7 bytes, with a keepalive after the first. */
    private static byte[] encodeFrames() {
        byte[] stream = new byte[64];
        int offset = 0;
        for (int length : new int[] {5, 0, 20, 7}) {
            PeerFrames.writeHeader(
                    new UnsafeBuffer(stream), offset, Address.ofControl(1), Address.ofShard(2, 63), length);
            offset += PeerFrames.HEADER_BYTES + length;
        }
        return stream;
    }
}
