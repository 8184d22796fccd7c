package dev.mulberry.testbed.cluster;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection through the link emulator. The destination is connected when the first bytes are due, so it sees
 * nothing of an attempt that a partition blocks.
 */
final class RelayedConnection {
    /** One socket and the bytes that were read from it. */
    static final class Side {
        private final SocketChannel channel;
        private final LinkDirection direction;
        private final DelayedStream stream = new DelayedStream();
        private @Nullable SelectionKey key;

        private Side(SocketChannel channel, LinkDirection direction) {
            this.channel = channel;
            this.direction = direction;
        }

        /** Returns the number of bytes read. */
        int readChunk(ByteBuffer readBuffer, long dueNanos) {
            int length = stream.readChunk(channel, readBuffer, dueNanos);
            updateInterest();
            return length;
        }

        private void registerChannel(Selector selector) throws IOException {
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            key = channel.register(selector, SelectionKey.OP_READ, this);
        }

        private void updateInterest() {
            if (key != null) {
                key.interestOps(stream.canRead() ? SelectionKey.OP_READ : 0);
            }
        }
    }

    private final Selector selector;
    private final LinkEmulator.Route route;
    private final Side client;
    private final Side server;

    RelayedConnection(Selector selector, LinkEmulator.Route route, SocketChannel accepted) throws IOException {
        this.selector = selector;
        this.route = route;
        this.client = new Side(accepted, route.direction());
        this.server = new Side(SocketChannel.open(), route.direction().getReverse());
        client.registerChannel(selector);
    }

    boolean isClosed() {
        return !client.channel.isOpen();
    }

    /** Delivers what is due in the directions that are not cut, and returns when the next delivery is due. */
    long deliverDueBytes(long nowNanos, Set<LinkDirection> cutDirections) throws IOException {
        if (client.stream.isEnded() && (server.key == null || server.stream.isEnded())) {
            closeChannels();
        }
        return Math.min(
                deliverDueBytes(client, server, nowNanos, cutDirections),
                deliverDueBytes(server, client, nowNanos, cutDirections));
    }

    private long deliverDueBytes(Side source, Side destination, long nowNanos, Set<LinkDirection> cutDirections)
            throws IOException {
        if (isClosed() || cutDirections.contains(source.direction)) {
            return Long.MAX_VALUE;
        }
        if (source.stream.getDueNanos() <= nowNanos && writeDueChunks(source, destination, nowNanos)) {
            closeChannels();
        }
        return source.stream.getDueNanos();
    }

    void closeChannels() throws IOException {
        client.channel.close();
        server.channel.close();
    }

    private boolean writeDueChunks(Side source, Side destination, long nowNanos) {
        try {
            if (destination.key == null) {
                destination.channel.connect(route.destination());
                destination.registerChannel(selector);
            }
            return source.stream.writeDueChunks(destination.channel, nowNanos);
        } catch (IOException _) {
            // The source learns of the failure through the opposite direction, which may be cut.
            source.stream.discardChunks();
            destination.stream.endStream(nowNanos);
            return false;
        } finally {
            source.updateInterest();
        }
    }
}
