package dev.mulberry.transport;

import static dev.mulberry.transport.TlsSocketPair.createBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.mulberry.transport.TlsSocketPair.Transport;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test's thread is the sender, so each test chooses how submissions, sends and reaps interleave. */
@Timeout(30)
class SendQueueTest {
    private static final int WRITE_BYTES = 1000;
    private static final int READ_TIMEOUT_MILLIS = 20_000;

    /** More than the socket buffers hold. */
    private static final byte[] PLAINTEXT = createBytes(64 << 20);

    private final SendQueue queue = new SendQueue(() -> {});
    private TlsSocketPair sockets;
    private int writtenBytes;
    private int readBytes;

    @BeforeEach
    void connectPeer() throws Exception {
        sockets = new TlsSocketPair(Transport.NATIVE);
        assumeTrue(sockets.stream instanceof NativeTlsStream, "only the native stream uses a SendQueue");
        sockets.peer.setSoTimeout(READ_TIMEOUT_MILLIS);
    }

    @AfterEach
    void closeSockets() throws Exception {
        sockets.closeSockets();
    }

    @Test
    void sendsOnlyWhatHasBeenPublished() throws Exception {
        submitWrites(3);
        queue.completeSends();
        assertThat(queue.countUnfinishedSends()).isEqualTo(3);
        assertThat(reapSends()).isTrue();

        completeSends();

        assertThat(queue.countUnfinishedSends()).isZero();
        assertThat(reapSends()).isFalse();
        assertPeerReads(writtenBytes);
    }

    @Test
    void holdsBackSendsUntilAPartialSendIsReaped() throws Exception {
        // The loop is occupied throughout, so the stream cannot transmit the remainder when the peer makes room.
        sockets.streamLoop
                .submit(() -> {
                    while (sockets.stream.getQueuedBytes() == 0) {
                        queue.publishSends();
                        queue.completeSends();
                        writeThroughQueue(WRITE_BYTES);
                        queue.reapSends();
                    }
                    assertPeerReads(writtenBytes - 2 * WRITE_BYTES);
                    queue.publishSends();
                    queue.completeSends();
                    return queue.reapSends();
                })
                .get();
        assertPeerReads(writtenBytes);

        // The next send follows no unreaped one, so it reaches the peer without a reap.
        submitWrites(1);
        completeSends();
        assertPeerReads(writtenBytes);
    }

    @Test
    void bypassesTheQueueWhileTheStreamHasQueuedOutput() throws Exception {
        runOnLoop(() -> writeThroughQueue(32 << 20));
        assertThat(getQueuedBytes()).isPositive();

        submitWrites(1);

        assertThat(queue.countUnfinishedSends()).isZero();
        assertPeerReads(writtenBytes);
    }

    @Test
    void keepsLargeAndDirectWritesBehindASubmittedSend() throws Exception {
        submitWrites(1);
        runOnLoop(() -> writeThroughQueue(300_000));
        runOnLoop(() -> writeDirectly(WRITE_BYTES));

        completeSends();
        reapSends();

        assertPeerReads(writtenBytes);
    }

    @Test
    void sendsOnTheLoopWhenTheQueueIsFull() throws Exception {
        submitWrites(2500);
        assertThat(queue.countUnfinishedSends()).isLessThan(2500);
        runOnLoop(() -> writeThroughQueue(16 << 20));

        completeSends();
        reapSends();

        assertPeerReads(writtenBytes);
    }

    @Test
    void keepsTheOrderWithAConcurrentSenderAndASlowReader() throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        while (writtenBytes < PLAINTEXT.length / 2) {
            var iterations = sockets.streamLoop.submit(() -> {
                for (int index = 0; index < 200; index++) {
                    writeThroughQueue(random.nextInt(1, 2 * SendQueue.SLOT_BYTES));
                    queue.publishSends();
                    queue.reapSends();
                }
            });
            while (!iterations.isDone()) {
                queue.completeSends();
            }
            iterations.get();
            if (getQueuedBytes() > 0) {
                assertPeerReads((readBytes + writtenBytes) / 2);
            }
        }
        assertThat(readBytes).as("bytes read because the socket was full").isPositive();

        completeSends();
        reapSends();

        assertPeerReads(writtenBytes);
    }

    @Test
    void keepsTheDescriptorOfAClosedStreamUntilItsSendsAreReaped() throws Exception {
        submitWrites(3);
        runOnLoop(sockets.stream::close);
        assertThat(sockets.closeCause.get()).isEmpty();

        completeSends();
        assertThat(isDescriptorOpen()).isTrue();
        reapSends();

        assertThat(isDescriptorOpen()).isFalse();
        assertPeerReads(writtenBytes);
        assertThat(sockets.peer.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void closesTheDescriptorAfterAResetWithSendsOutstanding() throws Exception {
        submitWrites(3);
        sockets.plainPeer.setSoLinger(true, 0);
        sockets.plainPeer.close();
        assertThat(sockets.closeCause.get()).isPresent();
        assertThat(isDescriptorOpen()).isTrue();

        completeSends();

        assertThat(reapSends()).isFalse();
        assertThat(isDescriptorOpen()).isFalse();
        assertThat(getQueuedBytes()).isZero();
    }

    private void submitWrites(int writeCount) throws Exception {
        runOnLoop(() -> IntStream.range(0, writeCount).forEach(index -> writeThroughQueue(WRITE_BYTES)));
    }

    private void writeThroughQueue(int length) {
        sockets.stream.useSendQueue(queue);
        writeDirectly(length);
    }

    private void writeDirectly(int length) {
        sockets.stream.writeBytes(new UnsafeBuffer(PLAINTEXT), writtenBytes, length);
        writtenBytes += length;
    }

    private void completeSends() throws Exception {
        runOnLoop(queue::publishSends);
        queue.completeSends();
    }

    private boolean reapSends() throws Exception {
        return sockets.streamLoop.submit(queue::reapSends).get();
    }

    private long getQueuedBytes() throws Exception {
        return sockets.streamLoop.submit(sockets.stream::getQueuedBytes).get();
    }

    private boolean isDescriptorOpen() {
        return ((NativeTlsStream) sockets.stream).fd().isOpen();
    }

    private void runOnLoop(Runnable task) throws Exception {
        sockets.streamLoop.submit(task).get();
    }

    private void assertPeerReads(int endOffset) throws Exception {
        byte[] actual = sockets.peer.getInputStream().readNBytes(endOffset - readBytes);
        assertThat(Arrays.mismatch(actual, 0, actual.length, PLAINTEXT, readBytes, endOffset))
                .isEqualTo(-1);
        readBytes = endOffset;
    }
}
