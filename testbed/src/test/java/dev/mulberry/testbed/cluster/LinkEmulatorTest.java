package dev.mulberry.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LinkEmulatorTest {
    private static final Duration DELAY = Duration.ofMillis(20);
    private static final LinkDirection CLIENT_TO_SERVER = new LinkDirection(0, 1);

    private final PortReservation ports = new PortReservation();
    private ServerSocket listener;
    private LinkEmulator emulator;
    private Socket client;
    private Socket server;

    @BeforeEach
    void connectThroughEmulator() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        listener = new ServerSocket(0, 1, loopback);
        int port = ports.reserveFreeRange(1);
        LinkEmulator.Route route = new LinkEmulator.Route(
                CLIENT_TO_SERVER,
                new InetSocketAddress(loopback, port),
                new InetSocketAddress(loopback, listener.getLocalPort()));
        emulator = new LinkEmulator(List.of(route), DELAY);
        client = new Socket(loopback, port);
        client.getOutputStream().write(1);
        server = listener.accept();
        assertThat(server.getInputStream().read()).isEqualTo(1);
    }

    @AfterEach
    void closeSockets() throws IOException {
        emulator.close();
        client.close();
        server.close();
        listener.close();
        ports.close();
    }

    @Test
    void neverDeliversBeforeTheDelay() throws IOException {
        long startNanos = System.nanoTime();
        server.getOutputStream().write(2);

        assertThat(client.getInputStream().read()).isEqualTo(2);
        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(DELAY.toNanos());
    }

    @Test
    void deliversAStreamLargerThanItsWindowAndThenTheClose() throws Exception {
        byte[] bytes = new byte[30 << 20];
        new Random(1).nextBytes(bytes);
        FutureTask<Void> writer = new FutureTask<>(() -> {
            client.getOutputStream().write(bytes);
            client.close();
            return null;
        });
        Thread.startVirtualThread(writer);

        assertThat(server.getInputStream().readAllBytes()).isEqualTo(bytes);
        writer.get();
        assertThat(emulator.getRelayedByteCount()).isEqualTo(bytes.length + 1L);
    }

    @Test
    void holdsOnlyTheDirectionThatIsCutUntilItHeals() throws IOException {
        emulator.setCutDirections(Set.of(CLIENT_TO_SERVER));
        client.getOutputStream().write(2);
        server.getOutputStream().write(3);
        assertThat(client.getInputStream().read()).isEqualTo(3);
        client.close();

        server.setSoTimeout((int) DELAY.toMillis() * 5);
        assertThatThrownBy(() -> server.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

        emulator.setCutDirections(Set.of());
        server.setSoTimeout(0);
        assertThat(server.getInputStream().readAllBytes()).containsExactly(2);
    }

    @Test
    void closesAConnectionWhoseDestinationIsDown() throws IOException {
        listener.close();
        try (Socket refused = new Socket(client.getInetAddress(), client.getPort())) {
            refused.getOutputStream().write(1);

            assertThat(refused.getInputStream().read()).isEqualTo(-1);
        }
    }
}
