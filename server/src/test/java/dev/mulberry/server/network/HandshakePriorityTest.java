package dev.mulberry.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HandshakePriorityTest {
    private static final Path THREAD_STAT_FILE = Path.of("/proc/thread-self/stat");
    private static final int NICE_INDEX_AFTER_THREAD_NAME = 16;
    private static final int MAX_NICE_VALUE = 19;

    @Test
    void handshakeRunsAtThePriorityOfTheProcess() throws Exception {
        assumeTrue(Files.exists(THREAD_STAT_FILE) && readNiceValue() < MAX_NICE_VALUE);
        CompletableFuture<Integer> handshakeNiceValue = new CompletableFuture<>();
        try (HandshakeGroup handshakes = new HandshakeGroup(1);
                Socket client = new Socket()) {
            client.connect(handshakes.listen(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    SslContextBuilder.forClient().build(),
                    _ -> {
                        handshakeNiceValue.complete(readNiceValue());
                        throw new UnsupportedOperationException("the test completes no handshake");
                    }));

            assertThat(handshakeNiceValue.get(1, TimeUnit.MINUTES)).isEqualTo(readNiceValue());
        }
    }

    private static int readNiceValue() {
        try {
            String stat = Files.readString(THREAD_STAT_FILE);
            return Integer.parseInt(
                    stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_INDEX_AFTER_THREAD_NAME]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
