package dev.mulberry.audit.recorder;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relays the connections of one session over loopback, and stalls the busiest in one or both directions, as repeated
 * packet loss does. The node stays healthy, and so does the session's standby connection. Thread-safe.
 */
final class StallingProxy {
    private static final Logger LOG = LoggerFactory.getLogger(StallingProxy.class);
    private static final int BUFFER_BYTES = 64 * 1024;

    /** Exceeds the delay that the checks allow a cancel, so a session passes only if it leaves the connection. */
    private static final Duration STALL_DURATION = Duration.ofSeconds(9);

    private enum Direction {
        TO_NODE,
        TO_CLIENT,
        BOTH
    }

    private record Stall(Direction direction, Instant end) {}

    private static final class Connection {
        final AtomicLong recentByteCount = new AtomicLong();
        volatile Stall stall = new Stall(Direction.BOTH, Instant.EPOCH);
    }

    private final ExecutorService executor;
    private final Map<InetSocketAddress, InetSocketAddress> proxyAddressesByNode = new ConcurrentHashMap<>();
    private final Set<Connection> connections = ConcurrentHashMap.newKeySet();

    /** {@code executor} must run virtual threads, whose interruption closes their sockets. */
    StallingProxy(ExecutorService executor) {
        this.executor = executor;
    }

    List<InetSocketAddress> getProxyAddresses(List<InetSocketAddress> nodeAddresses) {
        return nodeAddresses.stream()
                .map(node -> proxyAddressesByNode.computeIfAbsent(node, this::startListener))
                .toList();
    }

    /** Starts stalls for {@code duration}, in each direction in turn. */
    void injectStalls(Duration duration, RandomGenerator random) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        for (int index = 0; System.nanoTime() - deadlineNanos < 0; index++) {
            connections.forEach(connection -> connection.recentByteCount.set(0));
            Thread.sleep(random.nextLong(2000, 5000));
            Stall stall = new Stall(
                    Direction.values()[index % Direction.values().length],
                    Instant.now().plus(STALL_DURATION));
            LOG.info("Fault: stall a client's connection in direction {}", stall.direction());
            connections.stream()
                    .max(Comparator.comparingLong(connection -> connection.recentByteCount.get()))
                    .ifPresent(connection -> connection.stall = stall);
            Thread.sleep(STALL_DURATION);
        }
    }

    private InetSocketAddress startListener(InetSocketAddress node) {
        try {
            ServerSocket listener = new ServerSocket(/* port= */ 0, /* backlog= */ 0, InetAddress.getLoopbackAddress());
            executor.execute(() -> acceptConnections(listener, node));
            return new InetSocketAddress(node.getHostString(), listener.getLocalPort());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot listen on a loopback port for " + node, e);
        }
    }

    private void acceptConnections(ServerSocket listener, InetSocketAddress node) {
        try (listener) {
            while (true) {
                Socket client = listener.accept();
                executor.execute(() -> relayConnection(client, node));
            }
        } catch (IOException e) {
            LOG.debug("The listener for {} closed", node, e);
        }
    }

    private void relayConnection(Socket client, InetSocketAddress nodeAddress) {
        Connection connection = new Connection();
        try (client;
                Socket node = new Socket(nodeAddress.getHostString(), nodeAddress.getPort())) {
            connections.add(connection);
            executor.execute(() -> copyBytes(node, client, connection, Direction.TO_CLIENT));
            copyBytes(client, node, connection, Direction.TO_NODE);
        } catch (IOException e) {
            LOG.debug("Cannot connect to {}", nodeAddress, e);
        } finally {
            connections.remove(connection);
        }
    }

    private static void copyBytes(Socket source, Socket target, Connection connection, Direction direction) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (target) {
            target.setTcpNoDelay(true);
            for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
                Stall stall = connection.stall;
                if (stall.direction() == direction || stall.direction() == Direction.BOTH) {
                    Thread.sleep(Duration.between(Instant.now(), stall.end()));
                }
                target.getOutputStream().write(buffer, 0, length);
                connection.recentByteCount.addAndGet(length);
            }
        } catch (IOException | InterruptedException e) {
            LOG.debug("A relayed connection closed", e);
        }
    }
}
