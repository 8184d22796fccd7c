package dev.mulberry.server.ntp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mulberry.clock.NtpSamples;
import dev.mulberry.clock.TimeEstimate;
import dev.mulberry.clock.TimeSource;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs against a mock server on a loopback port. */
class NtpPollerTest {
    private static final long SERVER_EPOCH_SECONDS = 1_800_000_000L;

    private final NtpSamples samples = new NtpSamples(1);
    private long nowNanos = 7;
    private DatagramSocket serverSocket;
    private NtpPoller poller;

    private final class VirtualClocks implements TimeSource {
        @Override
        public long getWallNanos() {
            return 0;
        }

        @Override
        public long getMonotonicNanos() {
            return nowNanos;
        }
    }

    @BeforeEach
    void openServer() throws IOException {
        serverSocket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        serverSocket.setSoTimeout(30_000);
        poller = createPoller(serverSocket.getLocalAddress());
    }

    @AfterEach
    void closeServer() {
        serverSocket.close();
    }

    @Test
    void recordsTheServerTime() throws IOException {
        assertThat(answerOnePoll(_ -> {})).isEqualTo(NtpPoller.POLL_INTERVAL);
        assertThat(samples.getFreshSamples(nowNanos))
                .containsExactly(new TimeEstimate(7, SERVER_EPOCH_SECONDS * 1_000_000_000L, 0));
    }

    @Test
    void ignoresAReplyToAnotherRequest() throws IOException {
        assertThat(answerOnePoll(reply -> reply.putLong(24, ~reply.getLong(24))))
                .isEqualTo(NtpPoller.POLL_INTERVAL);
        assertThat(samples.getFreshSamples(nowNanos)).isEmpty();
    }

    @Test
    void doublesTheIntervalWhenTheServerLimitsTheRate() throws IOException {
        assertThat(answerOnePoll(reply -> putKissCode(reply, "RATE"))).isEqualTo(Duration.ofSeconds(32));
        assertThat(samples.getFreshSamples(nowNanos)).isEmpty();
    }

    @Test
    void keepsItsSampleThroughTheLongestIntervalAndReturnsToTheShortest() throws IOException {
        advanceToNextPoll(false);
        for (int expectedSeconds = 32; expectedSeconds <= 1024; expectedSeconds *= 2) {
            assertThat(advanceToNextPoll(true)).hasSeconds(expectedSeconds);
        }
        for (int i = 0; i < 23; i++) {
            assertThat(advanceToNextPoll(false)).isGreaterThan(NtpPoller.POLL_INTERVAL);
        }

        assertThat(advanceToNextPoll(false)).isEqualTo(NtpPoller.POLL_INTERVAL);
        assertThat(samples.getFreshSamples(nowNanos + Duration.ofSeconds(150).toNanos()))
                .isEmpty();
    }

    @Test
    void alwaysHasASampleOfAServerThatLimitsTwoPercentOfPolls() throws IOException {
        Random random = new Random(1);
        while (nowNanos < Duration.ofHours(36).toNanos()) {
            advanceToNextPoll(random.nextInt(50) == 0);
        }
    }

    @Test
    void stopsAndAdvisesARestartWhenTheServerDeniesAccess() throws IOException {
        answerOnePoll(reply -> putKissCode(reply, "DENY"));
        poller.pollServer();

        assertNoRequest(serverSocket);
        assertThat(poller.findProblem().orElseThrow()).contains("time.test", "denied access", "restart the node");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void triesTheNextAddressAfterATimeoutAndThenPrefersIt() throws IOException {
        try (DatagramSocket silentSocket = openSecondAddress()) {
            poller = createPoller(silentSocket.getLocalAddress(), serverSocket.getLocalAddress());
            answerOnePoll(_ -> {});
            silentSocket.receive(new DatagramPacket(new byte[48], 48));
            assertThat(samples.getFreshSamples(nowNanos)).hasSize(1);

            answerOnePoll(_ -> {});

            assertNoRequest(silentSocket);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"DENY", "INIT"})
    @EnabledOnOs(OS.LINUX)
    void triesTheNextAddressAfterAnUnusableReply(String kissCode) throws IOException {
        try (DatagramSocket firstSocket = openSecondAddress()) {
            poller = createPoller(firstSocket.getLocalAddress(), serverSocket.getLocalAddress());
            CompletableFuture<Duration> delay = CompletableFuture.supplyAsync(poller::pollServer);
            answerRequest(firstSocket, reply -> putKissCode(reply, kissCode));
            answerRequest(serverSocket, _ -> {});

            assertThat(delay.join()).isEqualTo(NtpPoller.POLL_INTERVAL);
            assertThat(samples.getFreshSamples(nowNanos)).hasSize(1);
            assertThat(poller.findProblem()).isEmpty();
        }
    }

    @Test
    void keepsPollingAfterATimeout() {
        assertThat(poller.pollServer()).isEqualTo(NtpPoller.POLL_INTERVAL);
        assertThat(samples.getFreshSamples(nowNanos)).isEmpty();
    }

    @Test
    void backsOffFromASilentServer() {
        assertThat(poller.pollServer()).isEqualTo(Duration.ofSeconds(16));
        assertThat(poller.pollServer()).isEqualTo(Duration.ofSeconds(32));
    }

    /** Answers one poll, asserts that a sample lasts until the next, and returns the interval. */
    private Duration advanceToNextPoll(boolean isRateLimited) throws IOException {
        Duration interval = answerOnePoll(isRateLimited ? reply -> putKissCode(reply, "RATE") : _ -> {});
        nowNanos += interval.toNanos();
        assertThat(samples.findMedian(nowNanos, null)).isNotNull();
        return interval;
    }

    private Duration answerOnePoll(Consumer<ByteBuffer> replyEditor) throws IOException {
        CompletableFuture<Duration> delay = CompletableFuture.supplyAsync(poller::pollServer);
        answerRequest(serverSocket, replyEditor);
        return delay.join();
    }

    private NtpPoller createPoller(InetAddress... resolvedAddresses) {
        InetSocketAddress server = InetSocketAddress.createUnresolved("time.test", serverSocket.getLocalPort());
        return new NtpPoller(
                new NtpAddresses(List.of(server), samples, _ -> resolvedAddresses), new VirtualClocks(), samples, 0);
    }

    private DatagramSocket openSecondAddress() throws IOException {
        DatagramSocket socket = new DatagramSocket(serverSocket.getLocalPort(), InetAddress.ofLiteral("127.0.0.2"));
        socket.setSoTimeout(30_000);
        return socket;
    }

    private static void assertNoRequest(DatagramSocket socket) throws IOException {
        socket.setSoTimeout(1);
        assertThatThrownBy(() -> socket.receive(new DatagramPacket(new byte[48], 48)))
                .isInstanceOf(SocketTimeoutException.class);
    }

    private static void answerRequest(DatagramSocket socket, Consumer<ByteBuffer> replyEditor) throws IOException {
        DatagramPacket request = new DatagramPacket(new byte[48], 48);
        socket.receive(request);
        ByteBuffer reply = ByteBuffer.allocate(48)
                .put(0, (byte) 0x24)
                .put(1, (byte) 2)
                .putLong(24, ByteBuffer.wrap(request.getData()).getLong(40))
                .putLong(40, (SERVER_EPOCH_SECONDS + 2_208_988_800L) << 32);
        replyEditor.accept(reply);
        socket.send(new DatagramPacket(reply.array(), 48, request.getSocketAddress()));
    }

    private static void putKissCode(ByteBuffer reply, String code) {
        reply.put(1, (byte) 0).put(12, code.getBytes(StandardCharsets.US_ASCII));
    }
}
