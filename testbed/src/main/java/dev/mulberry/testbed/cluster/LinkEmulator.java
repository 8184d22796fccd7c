package dev.mulberry.testbed.cluster;

import dev.mulberry.server.os.Posix;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * A TCP proxy, on one thread, that delays the traffic of a link between sites and can cut either direction.
 *
 * <p>A cut is silent, as on a real network: bytes and closes are held, and arrive after the heal unless the nodes have
 * abandoned the connection. While traffic flows the thread polls at a fixed interval instead of blocking on its
 * sockets, so that a node's write does not pay for waking it. That adds up to two intervals to the delay.
 */
final class LinkEmulator implements AutoCloseable {
    private static final long POLL_INTERVAL_NANOS = 800_000;
    private static final int READ_BUFFER_BYTES = 256 << 10;

    /** Connections to {@code listenAddress} travel in {@code direction} to {@code destination}. */
    record Route(LinkDirection direction, InetSocketAddress listenAddress, InetSocketAddress destination) {}

    private final long delayNanos;
    private final long startNanos = System.nanoTime();
    private final Selector selector = Selector.open();
    private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(READ_BUFFER_BYTES);
    private final List<RelayedConnection> connections = new ArrayList<>();
    private final LongAdder relayedBytes = new LongAdder();
    private final Thread thread;
    private volatile Set<LinkDirection> cutDirections = Set.of();
    private volatile boolean closed;

    LinkEmulator(List<Route> routes, Duration oneWayDelay) throws IOException {
        delayNanos = oneWayDelay.toNanos();
        for (Route route : routes) {
            ServerSocketChannel listener = ServerSocketChannel.open();
            listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT, route);
            try {
                listener.bind(route.listenAddress(), 1024);
            } catch (IOException e) {
                closeChannels();
                throw new IOException("cannot listen on " + route.listenAddress() + ": " + e.getMessage(), e);
            }
        }
        thread = Thread.ofPlatform().daemon().name("link-emulator").start(this::relayTraffic);
    }

    long getRelayedByteCount() {
        return relayedBytes.sum();
    }

    void setCutDirections(Set<LinkDirection> directions) {
        cutDirections = Set.copyOf(directions);
        selector.wakeup();
    }

    @Override
    public void close() {
        closed = true;
        selector.wakeup();
        try {
            thread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void relayTraffic() {
        Posix.requestShortTimeSlice();
        try {
            while (!closed) {
                int readyCount = selector.selectNow(this::handleKey);
                long idleMillis = TimeUnit.NANOSECONDS.toMillis(deliverDueBytes() - getElapsedNanos());
                if (readyCount == 0 && idleMillis > 0 && !closed) {
                    selector.select(this::handleKey, idleMillis);
                } else {
                    LockSupport.parkNanos(POLL_INTERVAL_NANOS);
                }
            }
            closeChannels();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void handleKey(SelectionKey key) {
        if (key.attachment() instanceof RelayedConnection.Side side) {
            relayedBytes.add(side.readChunk(readBuffer, getElapsedNanos() + delayNanos));
            return;
        }
        try {
            SocketChannel accepted = ((ServerSocketChannel) key.channel()).accept();
            if (accepted != null) {
                connections.add(new RelayedConnection(selector, (Route) key.attachment(), accepted));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long deliverDueBytes() throws IOException {
        long nowNanos = getElapsedNanos();
        long nextDueNanos = Long.MAX_VALUE;
        for (RelayedConnection connection : connections) {
            nextDueNanos = Math.min(nextDueNanos, connection.deliverDueBytes(nowNanos, cutDirections));
        }
        connections.removeIf(RelayedConnection::isClosed);
        return nextDueNanos;
    }

    private long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    private void closeChannels() throws IOException {
        for (SelectionKey key : selector.keys()) {
            key.channel().close();
        }
        for (RelayedConnection connection : connections) {
            connection.closeChannels();
        }
        selector.close();
    }
}
