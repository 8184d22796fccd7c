package dev.mulberry.server.network;

import dev.mulberry.node.recovery.GenerationTable;
import dev.mulberry.node.recovery.PeerAdmission;
import dev.mulberry.node.recovery.ProcessFence;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.server.loop.LoopCounts;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.util.concurrent.atomic.LongAdder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection between one loop of this node and one loop of another, used in both directions. */
final class PeerConnection extends LoopConnection implements PeerFrames.Handler {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerConnection.class);
    private static final DirectBuffer KEEPALIVE = new UnsafeBuffer(new byte[0]);

    /** A larger batch would save no system call, so it is written before the iteration ends. */
    private static final int MAX_BATCH_BYTES = 56 << 10;

    /** A gateway's peer carries the answers to a thousand clients. With one read each, they would fall behind. */
    private static final int MAX_FEED_READ_COUNT = 64;

    // Counted in checks instead of time, so that a node that was itself paused does not blame its peers.
    private static final int KEEPALIVE_CHECK_COUNT = 4;
    private static final int WAN_TIMEOUT_CHECK_COUNT = 20;

    /** Shorter, because a gateway has no other path to a shard's leader, and cancels wait until it reconnects. */
    private static final int SITE_TIMEOUT_CHECK_COUNT = 10;

    private final PeerTransport transport;
    private final int remoteAddress;
    private final String remoteKeyHash;
    private final LoopCounts remoteLoopCounts;
    private final long remoteGeneration;
    private final SiteIdentity remoteIdentity;
    private final PeerAdmission admission;
    private final ProcessFence fence;
    private final boolean sameSite;
    private final boolean outbound;
    private final LongAdder sentBytes;
    private final int timeoutCheckCount;
    private final Runnable flush = this::flushOutput;
    private final MutableDirectBuffer output = new ExpandableArrayBuffer();
    private int outputLength;
    private GenerationTable sentTable = GenerationTable.EMPTY;

    /** The start of a frame whose end has not arrived. */
    private final MutableDirectBuffer partialInput = new ExpandableArrayBuffer();

    /** Decoders are compiled for one buffer class. A second one would discard that code at the first burst. */
    private final UnsafeBuffer partialInputView = new UnsafeBuffer();

    private int partialLength;
    private int checksSinceRead;
    private int checksSinceWrite;

    PeerConnection(
            PeerTransport transport,
            int remoteAddress,
            String remoteKeyHash,
            PeerHello hello,
            PeerAdmission admission,
            boolean outbound) {
        super(transport.getThread());
        this.transport = transport;
        this.remoteAddress = remoteAddress;
        this.remoteKeyHash = remoteKeyHash;
        this.remoteLoopCounts = hello.loopCounts();
        this.remoteGeneration = hello.getGeneration(Address.getNodeId(remoteAddress));
        this.remoteIdentity = hello.sender().identity().site();
        this.admission = admission;
        this.fence = admission.getFence();
        this.outbound = outbound;
        sameSite = Address.getSite(remoteAddress) == Address.getSite(thread.getAddress());
        sentBytes = transport.getCounters().getCounter(sameSite ? "site_bytes_sent" : "wan_bytes_sent");
        timeoutCheckCount = sameSite ? SITE_TIMEOUT_CHECK_COUNT : WAN_TIMEOUT_CHECK_COUNT;
    }

    /** Returns whether this node opened the connection. */
    boolean isOutbound() {
        return outbound;
    }

    void sendMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
        if (sameSite && !fence.isCurrent(sentTable)) {
            sentTable = fence.getTable();
            byte[] table = ByteBufUtil.getBytes(GenerationTableCodec.encodeTable(sentTable, Unpooled.buffer()));
            appendFrame(
                    source, destination, PeerFrames.GENERATION_TABLE_FLAG, new UnsafeBuffer(table), 0, table.length);
        }
        appendFrame(source, destination, 0, buffer, offset, length);
    }

    private void appendFrame(int source, int destination, int flag, DirectBuffer buffer, int offset, int length) {
        if (outputLength == 0 && sameSite) {
            thread.scheduleFlush(flush);
        } else if (outputLength == 0) {
            thread.scheduleWanFlush(flush);
        }
        PeerFrames.writeHeader(output, outputLength, source, destination, flag | length);
        output.putBytes(outputLength + PeerFrames.HEADER_BYTES, buffer, offset, length);
        outputLength += PeerFrames.HEADER_BYTES + length;
        if (outputLength >= MAX_BATCH_BYTES) {
            flushOutput();
        }
    }

    /**
     * Sends a keepalive if the connection is idle. Closes it if its key is revoked, its process or site is superseded,
     * or nothing arrives.
     */
    void checkLiveness() {
        if (transport.isKeyRevoked(remoteKeyHash) || !isProcessAdmitted()) {
            close();
        } else if (++checksSinceRead == timeoutCheckCount) {
            transport.getCounters().getCounter("peer_connections_timed_out").increment();
            close();
        } else if (++checksSinceWrite >= KEEPALIVE_CHECK_COUNT) {
            sendMessage(thread.getAddress(), remoteAddress, KEEPALIVE, 0, 0);
        }
    }

    @Override
    public void onFrame(int sourceEndpoint, int destinationEndpoint, DirectBuffer buffer, int offset, int length) {
        if (!isProcessAdmitted()) {
            return;
        }
        thread.receiveMessage(
                Address.ofEndpoint(Address.getNodeId(remoteAddress), sourceEndpoint),
                Address.ofEndpoint(Address.getNodeId(thread.getAddress()), destinationEndpoint),
                buffer,
                offset,
                length);
    }

    @Override
    public void onGenerationTable(GenerationTable table) {
        if (sameSite) {
            fence.mergeTable(table);
        }
    }

    @Override
    void attachToLoop() {
        if (!isProcessAdmitted()) {
            close();
            return;
        }
        if (Address.getRole(thread.getAddress()) == LoopRole.GATEWAY) {
            getStream().setMaxReadsPerIteration(MAX_FEED_READ_COUNT);
        }
        transport.setLoopCounts(Address.getNodeId(remoteAddress), remoteLoopCounts);
        transport.getLink(remoteAddress).addConnection(this);
    }

    @Override
    void deliverInput(DirectBuffer buffer, int offset, int length) {
        checksSinceRead = 0;
        try {
            if (partialLength == 0) {
                readFrames(buffer, offset, offset + length);
            } else {
                partialInput.putBytes(partialLength, buffer, offset, length);
                partialInputView.wrap(partialInput);
                readFrames(partialInputView, 0, partialLength + length);
            }
        } catch (ProtocolException e) {
            LOGGER.warn("closing the connection with {}: {}", Address.formatAddress(remoteAddress), e.getMessage());
            close();
        }
    }

    @Override
    void detachFromLoop() {
        transport.getLink(remoteAddress).removeConnection(this);
    }

    private boolean isProcessAdmitted() {
        return fence.admitsProcess(Address.getNodeId(remoteAddress), remoteGeneration)
                && (sameSite || !admission.isReplaced(Address.getSite(remoteAddress), remoteIdentity));
    }

    private void readFrames(DirectBuffer buffer, int start, int end) throws ProtocolException {
        int partialStart = PeerFrames.readFrames(buffer, start, end, this);
        boolean alreadyStored = partialLength > 0 && partialStart == start;
        partialLength = end - partialStart;
        if (partialLength > 0 && !alreadyStored) {
            partialInput.putBytes(0, buffer, partialStart, partialLength);
        }
    }

    private void flushOutput() {
        getStream().writeBytes(output, 0, outputLength);
        sentBytes.add(outputLength);
        outputLength = 0;
        checksSinceWrite = 0;
    }
}
