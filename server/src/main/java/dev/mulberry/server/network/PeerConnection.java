package dev.mulberry.server.network;

import dev.mulberry.node.runtime.Address;
import dev.mulberry.server.loop.LoopCounts;
import io.netty.channel.Channel;
import java.net.ProtocolException;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection between one loop of this node and one loop of another, used in both directions. */
final class PeerConnection extends LoopConnection implements PeerFrames.Handler {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerConnection.class);

    /** The largest TLS record. */
    private static final int INITIAL_OUTPUT_BYTES = 16 << 10;

    // Counted in checks instead of time, so that a node that was itself paused does not blame its peers.
    private static final int KEEPALIVE_CHECK_COUNT = 4;
    private static final int TIMEOUT_CHECK_COUNT = 20;

    private final PeerTransport transport;
    private final int remoteAddress;
    private final LoopCounts remoteLoopCounts;
    private final boolean outbound;
    private final LongAdder sentBytes;
    private int checksSinceRead;
    private int checksSinceWrite;

    PeerConnection(
            Channel channel,
            PeerTransport transport,
            int remoteAddress,
            LoopCounts remoteLoopCounts,
            boolean outbound) {
        super(channel, transport.getThread(), INITIAL_OUTPUT_BYTES);
        this.transport = transport;
        this.remoteAddress = remoteAddress;
        this.remoteLoopCounts = remoteLoopCounts;
        this.outbound = outbound;
        boolean sameSite = Address.getSite(remoteAddress) == Address.getSite(thread.getAddress());
        sentBytes = transport.getCounters().getCounter(sameSite ? "site_bytes_sent" : "wan_bytes_sent");
    }

    /** Returns whether this node opened the connection. */
    boolean isOutbound() {
        return outbound;
    }

    void sendMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        MutableDirectBuffer frame = claimOutput(PeerFrames.HEADER_BYTES + length);
        PeerFrames.writeHeader(frame, 0, source, destination, length);
        frame.putBytes(PeerFrames.HEADER_BYTES, buffer, offset, length);
        sentBytes.add(frame.capacity());
    }

    /** Sends a keepalive if the connection is idle, and closes it if nothing arrives, as on a link that is cut. */
    void checkLiveness() {
        if (++checksSinceRead == TIMEOUT_CHECK_COUNT) {
            transport.getCounters().getCounter("peer_connections_timed_out").increment();
            close();
        } else if (++checksSinceWrite >= KEEPALIVE_CHECK_COUNT && isOpen()) {
            PeerFrames.writeHeader(claimOutput(PeerFrames.HEADER_BYTES), 0, 0, 0, 0);
        }
    }

    @Override
    public void onFrame(int sourceEndpoint, int destinationEndpoint, DirectBuffer buffer, int offset, int length) {
        thread.receiveMessage(
                Address.ofEndpoint(Address.getNodeId(remoteAddress), sourceEndpoint),
                Address.ofEndpoint(Address.getNodeId(thread.getAddress()), destinationEndpoint),
                buffer,
                offset,
                length);
    }

    @Override
    void onOpened() {
        transport.setLoopCounts(Address.getNodeId(remoteAddress), remoteLoopCounts);
        transport.getLink(remoteAddress).addConnection(this);
    }

    @Override
    int onInput(DirectBuffer input) {
        checksSinceRead = 0;
        try {
            return PeerFrames.readFrames(input, this);
        } catch (ProtocolException e) {
            LOGGER.warn("closing the connection with {}: {}", Address.formatAddress(remoteAddress), e.getMessage());
            close();
            return input.capacity();
        }
    }

    @Override
    void onClosed() {
        transport.getLink(remoteAddress).removeConnection(this);
    }

    @Override
    void scheduleFlush() {
        checksSinceWrite = 0;
        thread.schedulePeerFlush(this);
    }
}
