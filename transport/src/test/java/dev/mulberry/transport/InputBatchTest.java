package dev.mulberry.transport;

import static dev.mulberry.transport.TlsSocketPair.createBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.transport.TlsSocketPair.Transport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void streamWithSeveralReadsPerIterationGetsItsExactInput() throws Exception {
        connectPairs(1);
        TlsSocketPair pair = pairs.get(0);
        pair.streamLoop.submit(() -> pair.stream.setMaxReadsPerIteration(4)).get();
        byte[] input = createBytes(16 * RecordBuffers.MAX_PIECE_BYTES);

        pair.peer.getOutputStream().write(input);

        assertThat(pair.takeBytes(input.length)).isEqualTo(input);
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

    /** Each receiver also writes to its neighbour, whose input then lies in the shared buffers. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void randomCutsKeyUpdatesAndFailuresLeaveEveryOtherStreamExact(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        connectPairs(InputBatch.MAX_STREAM_COUNT + 4);
        List<TlsSocketPair> openPairs = new ArrayList<>(pairs);
        for (int index = 0; index < pairs.size(); index++) {
            int neighbourIndex = (index + 1) % pairs.size();
            UnsafeBuffer marker = new UnsafeBuffer(new byte[] {(byte) neighbourIndex});
            pairs.get(index).inputAction =
                    () -> pairs.get(neighbourIndex).stream.writeBytes(marker, 0, 1);
        }
        while (openPairs.size() > 2) {
            TlsSocketPair failingPair = openPairs.remove(random.nextInt(openPairs.size()));
            List<byte[]> inputs = new ArrayList<>();
            List<byte[]> recordEnds = new ArrayList<>();
            blockLoop();
            for (TlsSocketPair pair : openPairs) {
                if (random.nextInt(8) == 0) {
                    pair.peer.startHandshake();
                }
                byte[] input = new byte[1 + random.nextInt(random.nextInt(6) == 0 ? 20_000 : 200)];
                random.nextBytes(input);
                byte[] records = pair.encryptAtPeer(input);
                int cutOffset = random.nextBoolean() ? records.length : random.nextInt(records.length);
                pair.plainPeer.getOutputStream().write(records, 0, cutOffset);
                inputs.add(input);
                recordEnds.add(Arrays.copyOfRange(records, cutOffset, records.length));
            }
            byte[] damagedRecord = failingPair.encryptAtPeer(createBytes(1 + random.nextInt(300)));
            if (random.nextBoolean()) {
                damagedRecord[random.nextInt(RecordCipher.HEADER_BYTES, damagedRecord.length)] ^= 1;
                failingPair.plainPeer.getOutputStream().write(damagedRecord);
            } else {
                failingPair.plainPeer.getOutputStream().write(damagedRecord, 0, damagedRecord.length - 1);
                failingPair.plainPeer.shutdownOutput();
            }
            loopGate.release();

            var unused = failingPair.closeCause.get();
            assertThat(failingPair.received).isEmpty();
            for (int index = 0; index < openPairs.size(); index++) {
                TlsSocketPair pair = openPairs.get(index);
                pair.plainPeer.getOutputStream().write(recordEnds.get(index));
                assertThat(pair.takeBytes(inputs.get(index).length)).isEqualTo(inputs.get(index));
            }
        }
        for (TlsSocketPair pair : openPairs) {
            pair.streamLoop.submit(pair.stream::close).get();
            assertThat(pair.peer.getInputStream().readAllBytes()).containsOnly((byte) pairs.indexOf(pair));
        }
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
