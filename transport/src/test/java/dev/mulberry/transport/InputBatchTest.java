package dev.mulberry.transport;

import static dev.mulberry.transport.TlsSocketPair.createBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.transport.TlsSocketPair.Transport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Streams of one event loop, which is blocked while their peers write, so that one call of epoll finds all of them. */
@Timeout(60)
class InputBatchTest {
    private final List<TlsSocketPair> pairs = new ArrayList<>();
    private final Semaphore loopGate = new Semaphore(0);

    @AfterEach
    void closeSockets() throws Exception {
        for (TlsSocketPair pair : pairs) {
            pair.closeSockets();
        }
    }

    @Test
    void givesEachStreamItsOwnInputWhateverTheLengthsAndRecordLayers() throws Exception {
        connectPairs(InputBatch.MAX_STREAM_COUNT + 2);
        List<byte[]> recordEnds = new ArrayList<>();
        blockLoop();
        for (int index = 0; index < pairs.size(); index++) {
            TlsSocketPair pair = pairs.get(index);
            pair.peer.getOutputStream().write(createInput(index));
            byte[] record = pair.encryptAtPeer(createBytes(index + 1));
            pair.plainPeer.getOutputStream().write(record, 0, index);
            recordEnds.add(Arrays.copyOfRange(record, index, record.length));
        }
        loopGate.release();
        for (int index = 0; index < pairs.size(); index++) {
            assertThat(pairs.get(index).takeBytes(createInput(index).length)).isEqualTo(createInput(index));
        }

        blockLoop();
        for (int index = 0; index < pairs.size(); index++) {
            pairs.get(index).plainPeer.getOutputStream().write(recordEnds.get(index));
        }
        loopGate.release();
        for (int index = 0; index < pairs.size(); index++) {
            assertThat(pairs.get(index).takeBytes(index + 1)).isEqualTo(createBytes(index + 1));
        }
    }

    @Test
    void aStreamThatFailsOrThatAnEarlierReceiverClosesGetsNoInputAndAffectsNoOther() throws Exception {
        connectPairs(4);
        blockLoop();
        pairs.get(0).inputAction = pairs.get(1).stream::close;
        for (int index = 0; index < pairs.size(); index++) {
            byte[] record = pairs.get(index).encryptAtPeer(new byte[] {7});
            record[record.length - 1] ^= (byte) (index == 2 ? 1 : 0);
            pairs.get(index).plainPeer.getOutputStream().write(record);
        }
        loopGate.release();

        assertThat(pairs.get(0).takeBytes(1)).containsExactly(7);
        assertThat(pairs.get(3).takeBytes(1)).containsExactly(7);
        assertThat(pairs.get(1).closeCause.get()).isEmpty();
        assertThat(pairs.get(2).closeCause.get()).isPresent();
        assertThat(pairs.get(1).received).isEmpty();
        assertThat(pairs.get(2).received).isEmpty();
    }

    private void connectPairs(int count) throws Exception {
        pairs.add(new TlsSocketPair(Transport.NATIVE));
        while (pairs.size() < count) {
            Transport transport = pairs.size() % 3 == 0 ? Transport.NATIVE_WITH_AES_256 : Transport.NATIVE;
            pairs.add(new TlsSocketPair(transport, pairs.get(0).streamLoop));
        }
    }

    private void blockLoop() throws InterruptedException {
        Semaphore blocked = new Semaphore(0);
        pairs.get(0).streamLoop.execute(() -> {
            blocked.release();
            loopGate.acquireUninterruptibly();
        });
        blocked.acquire();
    }

    /** Every fifth stream alone fills the buffer of a batch. */
    private static byte[] createInput(int index) {
        return createBytes(100 + index + (index % 5 == 2 ? RecordBuffers.MAX_READ_OFFSET : 0));
    }
}
