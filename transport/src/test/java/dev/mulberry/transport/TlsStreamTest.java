package dev.mulberry.transport;

import static dev.mulberry.transport.TlsSocketPair.createBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mulberry.transport.TlsSocketPair.Transport;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(30)
@ParameterizedClass
@EnumSource(Transport.class)
class TlsStreamTest {
    @Parameter
    private Transport transport;

    private TlsSocketPair sockets;

    @BeforeEach
    void connectPeer() throws Exception {
        sockets = new TlsSocketPair(transport);
    }

    @AfterEach
    void closeSockets() throws Exception {
        sockets.closeSockets();
    }

    @Test
    void usesTheCompactRecordLayerWhereItCan() throws Exception {
        boolean isExpected = transport == Transport.NATIVE || transport == Transport.NATIVE_CLIENT;

        assertThat(sockets.hasCompactRecordLayer()).isEqualTo(isExpected && HandshakeHandler.hasCompactRecordLayer());
    }

    @Test
    void joinsRecordsThatArriveInPieces() throws Exception {
        byte[] bytes = createBytes(40_000);
        byte[] records = sockets.encryptAtPeer(bytes);

        for (int offset = 0, length = 1; offset < records.length; offset += length, length += length / 2 + 1) {
            sockets.plainPeer.getOutputStream().write(records, offset, Math.min(length, records.length - offset));
            // The first task ends after the write, and the second follows a read.
            sockets.streamLoop.submit(() -> {}).get();
            sockets.streamLoop.schedule(() -> {}, 1, TimeUnit.MILLISECONDS).get();
        }

        assertThat(sockets.takeBytes(bytes.length)).isEqualTo(bytes);
    }

    @Test
    void continuesInBothDirectionsAcrossKeyUpdates() throws Exception {
        for (int length : new int[] {1, 16_384, 16_385, 300_000}) {
            // In TLS 1.3 this sends a KeyUpdate that requests one in return.
            sockets.peer.startHandshake();
            byte[] bytes = createBytes(length);

            sockets.peer.getOutputStream().write(bytes);
            assertThat(sockets.takeBytes(length)).isEqualTo(bytes);
            sockets.writeToStream(bytes);
            assertThat(sockets.peer.getInputStream().readNBytes(length)).isEqualTo(bytes);
        }
    }

    @Test
    void closesInsteadOfExceedingItsKeysUsageLimit() throws Exception {
        sockets.streamLoop
                .submit(() -> ((KeyLimitedStream) sockets.stream).setRemainingKeyBytes(1500))
                .get();

        sockets.writeToStream(createBytes(1000));
        sockets.writeToStream(createBytes(1000));

        assertThat(sockets.peer.getInputStream().readAllBytes()).hasSize(1000);
        assertThat(sockets.closeCause.get()).isEmpty();
    }

    @Test
    void queuesOutputInOrderUntilThePeerReads() throws Exception {
        byte[] bytes = createBytes(32 << 20);

        sockets.writeToStream(bytes);
        sockets.writeToStream(new byte[] {7});

        assertThat(sockets.streamLoop.submit(sockets.stream::getQueuedBytes).get())
                .isPositive();
        assertThat(Arrays.mismatch(sockets.peer.getInputStream().readNBytes(bytes.length), bytes))
                .isEqualTo(-1);
        assertThat(sockets.peer.getInputStream().read()).isEqualTo(7);
        assertThat(sockets.streamLoop.submit(sockets.stream::getQueuedBytes).get())
                .isZero();
    }

    @Test
    void closesWithACauseOnACorruptRecord() throws Exception {
        byte[] applicationDataHeader = {23, 3, 3, 0, 32};

        sockets.plainPeer
                .getOutputStream()
                .write(Arrays.copyOf(applicationDataHeader, applicationDataHeader.length + 32));
        // Netty's OpenSSL engine reports the failure only at its next use.
        while (!sockets.closeCause.isDone()) {
            sockets.writeToStream(new byte[1]);
        }

        assertThat(sockets.closeCause.get()).isPresent();
        assertThat(sockets.received).isEmpty();
    }

    @Test
    void answersAnOversizedRecordHeaderWithRecordOverflow() throws Exception {
        assumeTrue(sockets.stream instanceof NativeTlsStream);
        boolean isCompact = sockets.hasCompactRecordLayer();

        sockets.plainPeer.getOutputStream().write(new byte[] {23, 3, 3, 0x41, 1});

        assertThat(sockets.closeCause.get()).isPresent();
        if (isCompact) {
            assertThatThrownBy(sockets.peer.getInputStream()::read).hasMessageContaining("record_overflow");
        } else {
            assertThat(sockets.plainPeer.getInputStream().readAllBytes()).isEmpty();
        }
    }

    @Test
    void deliversTheInputThatPrecedesCloseNotify() throws Exception {
        sockets.peer.getOutputStream().write(7);
        sockets.peer.shutdownOutput();

        assertThat(sockets.closeCause.get()).isEmpty();
        assertThat(sockets.received).containsExactly((byte) 7);
    }

    @Test
    void closesWhenTheLastRecordAndTheEndOfTheStreamArriveTogether() throws Exception {
        Semaphore peerClosed = new Semaphore(0);
        sockets.streamLoop.execute(peerClosed::acquireUninterruptibly);
        sockets.peer.getOutputStream().write(7);
        sockets.plainPeer.shutdownOutput();
        peerClosed.release();

        assertThat(sockets.takeBytes(1)).containsExactly(7);
        sockets.closeCause.get();
    }

    @Test
    void readsABacklogOfSeveralPiecesWithoutFurtherInput() throws Exception {
        byte[] bytes = createBytes(4 * RecordBuffers.MAX_PIECE_BYTES);
        Semaphore written = new Semaphore(0);
        // The first transfer grows the socket's buffers.
        sockets.peer.getOutputStream().write(bytes);
        assertThat(sockets.takeBytes(bytes.length)).isEqualTo(bytes);

        var unused = sockets.streamLoop.submit(() -> written.tryAcquire(200, TimeUnit.MILLISECONDS));
        sockets.peer.getOutputStream().write(bytes);
        written.release();

        assertThat(sockets.takeBytes(bytes.length)).isEqualTo(bytes);
    }

    @Test
    void endsItsOutputWithCloseNotify() throws Exception {
        sockets.writeToStream(new byte[] {7});
        assertThat(sockets.peer.getInputStream().read()).isEqualTo(7);

        sockets.streamLoop.submit(sockets.stream::close).get();

        int alertRecordBytes = 24;
        assertThat(sockets.plainPeer.getInputStream().readAllBytes().length).isGreaterThanOrEqualTo(alertRecordBytes);
        assertThat(sockets.closeCause.get()).isEmpty();
    }

    @Test
    void noticesAResetWhileOutputIsQueued() throws Exception {
        sockets.writeToStream(createBytes(32 << 20));

        sockets.plainPeer.setSoLinger(true, 0);
        sockets.plainPeer.close();

        var unused = sockets.closeCause.get();
        assertThat(sockets.streamLoop.submit(sockets.stream::isOpen).get()).isFalse();
    }

    @Test
    void writesWhileItsInputIsPausedAndReadsAllOfItAfterwards() throws Exception {
        sockets.streamLoop.submit(() -> sockets.stream.setInputPaused(true)).get();
        sockets.peer.getOutputStream().write(createBytes(1000));
        sockets.writeToStream(createBytes(8 << 20));
        assertThat(sockets.peer.getInputStream().readNBytes(8 << 20)).hasSize(8 << 20);
        assertThat(sockets.received).isEmpty();

        sockets.streamLoop.submit(() -> sockets.stream.setInputPaused(false)).get();

        assertThat(sockets.takeBytes(1000)).isEqualTo(createBytes(1000));
    }
}
