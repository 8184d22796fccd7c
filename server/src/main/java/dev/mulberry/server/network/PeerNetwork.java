package dev.mulberry.server.network;

import dev.mulberry.node.identity.SiteIdentity;
import dev.mulberry.node.identity.SiteIdentityGuard;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Counters;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.server.loop.LoopCounts;
import dev.mulberry.server.loop.LoopGroup;
import dev.mulberry.server.loop.LoopThread;
import dev.mulberry.server.tls.CertificateAuthority;
import dev.mulberry.server.tls.NodeTls;
import dev.mulberry.server.tls.RevokedKeys;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import javax.net.ssl.SSLSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Opens and authenticates a node's peer connections. Thread-safe.
 *
 * <p>A connection reaches a loop only if the other side has a certificate of the cluster's authority, the node that
 * the certificate names is in the {@link PeerDirectory}, its key is not revoked, and both agree on the number of sites
 * and shards. Until then the accepting side sends nothing. Removing a node from the cluster file therefore revokes its certificate. Two nodes of
 * one site must also pass the {@link SiteIdentityGuard}, after both have sent their hello.
 */
public final class PeerNetwork {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerNetwork.class);

    private final LoopGroup loops;
    private final HandshakeGroup handshakes;
    private final NodeTls tls;
    private final PeerDirectory directory;
    private final SiteIdentityGuard identityGuard;
    private final LongAdder rejectedConnections;
    private final Map<Integer, PeerTransport> transportsByAddress = new HashMap<>();

    /** Gives each thread of {@code loops}, which have not started yet, its transport to other nodes. */
    public PeerNetwork(
            LoopGroup loops,
            HandshakeGroup handshakes,
            NodeTls tls,
            PeerDirectory directory,
            SiteIdentityGuard identityGuard,
            Counters counters) {
        this.loops = loops;
        this.handshakes = handshakes;
        this.tls = tls;
        this.directory = directory;
        this.identityGuard = identityGuard;
        rejectedConnections = counters.getCounter("peer_connections_rejected");
        for (LoopThread thread : loops.getThreads()) {
            PeerTransport transport = new PeerTransport(this, thread, counters);
            transportsByAddress.put(thread.getAddress(), transport);
            thread.setRemoteTransport(transport);
        }
    }

    /** Returns the bound address. */
    public InetSocketAddress listen(InetSocketAddress address) throws IOException {
        return handshakes.listen(address, tls.inboundPeerContext(), _ -> new InboundHandshake());
    }

    Topology getTopology() {
        return directory.getTopology();
    }

    boolean isKeyRevoked(String keyHash) {
        return directory.isKeyRevoked(keyHash);
    }

    /** Ends, on the link's thread, in {@link PeerLink#addConnection} or {@link PeerLink#onConnectFailed}. */
    void openConnection(PeerTransport transport, PeerLink link) {
        OutboundHandshake handshake = new OutboundHandshake(transport, link);
        // A slow name lookup must not delay other handshakes.
        handshakes.startBlockingTask(() -> {
            Optional<InetSocketAddress> address = directory.findPeerAddress(Address.getNodeId(link.getRemoteAddress()));
            if (address.isPresent() && !address.get().isUnresolved()) {
                handshakes.connect(address.get(), tls.outboundPeerContext(), handshake);
            } else {
                handshake.reportFailure(new UnknownHostException(
                        address.map(InetSocketAddress::getHostString).orElse("not in the cluster file")));
            }
        });
    }

    private void sendHello(Channel channel, int source, int destination) {
        Topology topology = getTopology();
        PeerHello hello = new PeerHello(
                topology.getSiteCount(),
                topology.getShardCount(),
                Address.getEndpoint(source),
                Address.getEndpoint(destination),
                loops.getLoopCounts(),
                Address.getSite(source) == Address.getSite(destination) ? identityGuard.getIdentity() : null);
        var _ = channel.writeAndFlush(hello.encode(channel.alloc().buffer()), channel.voidPromise());
    }

    private PeerHello readHello(ByteBuf input) throws ProtocolException {
        PeerHello hello = PeerHello.decode(input);
        Topology topology = getTopology();
        if (hello.siteCount() != topology.getSiteCount() || hello.shardCount() != topology.getShardCount()) {
            throw new ProtocolException("the peer's cluster file has " + hello.siteCount() + " sites and "
                    + hello.shardCount() + " shards, not " + topology.getSiteCount() + " and "
                    + topology.getShardCount());
        }
        return hello;
    }

    private static X509Certificate getPeerCertificate(Channel channel) throws IOException {
        SSLSession session = channel.pipeline().get(SslHandler.class).engine().getSession();
        return (X509Certificate) session.getPeerCertificates()[0];
    }

    private static String hashPeerKey(Channel channel) throws IOException {
        return RevokedKeys.hashKey(getPeerCertificate(channel));
    }

    private int authenticatePeer(Channel channel) throws IOException {
        int nodeId = CertificateAuthority.getNodeId(getPeerCertificate(channel));
        if (isKeyRevoked(hashPeerKey(channel))) {
            throw new ProtocolException("the certificate of " + NodeId.formatName(nodeId) + " has a revoked key");
        }
        if (nodeId == loops.getNodeId() || !getTopology().getNodeIds().contains(nodeId)) {
            throw new ProtocolException(
                    "the certificate names " + NodeId.formatName(nodeId) + ", which is not a peer in the cluster file");
        }
        return nodeId;
    }

    private boolean admitPeer(int nodeId, PeerHello hello) throws IOException {
        SiteIdentity identity = hello.identity();
        if (identity == null && NodeId.getSite(nodeId) == NodeId.getSite(loops.getNodeId())) {
            throw new ProtocolException(
                    NodeId.formatName(nodeId)
                            + " runs release 0.1.0, which cannot apply this release's log entries; upgrade all nodes of the site together");
        }
        return identity == null || identityGuard.admitPeer(nodeId, identity);
    }

    /** A peer that restarted with fewer loops may be asked for one that is gone. Its hello corrects the caller. */
    private static void requireLoop(LoopCounts loopCounts, int address) throws ProtocolException {
        if (loopCounts.getLoopNumber(address) != Address.getIndex(address)) {
            throw new ProtocolException("loop " + Address.formatAddress(address) + " does not exist");
        }
    }

    private final class InboundHandshake extends Handshake {
        @Override
        void onTlsEstablished(Channel channel) throws IOException {
            authenticatePeer(channel);
        }

        @Override
        void onInput(Channel channel, ByteBuf input) throws IOException {
            if (!PeerHello.isReadable(input)) {
                return;
            }
            PeerHello hello = readHello(input);
            int remoteAddress = Address.ofEndpoint(authenticatePeer(channel), hello.sourceEndpoint());
            int localAddress = Address.ofEndpoint(loops.getNodeId(), hello.destinationEndpoint());
            boolean isAdmitted = admitPeer(Address.getNodeId(remoteAddress), hello);
            sendHello(channel, localAddress, remoteAddress);
            if (!isAdmitted) {
                // This is routine while a new node adopts its identity, and the guard reports real conflicts.
                var _ = channel.close();
                return;
            }
            requireLoop(loops.getLoopCounts(), localAddress);
            PeerTransport transport = Objects.requireNonNull(
                    transportsByAddress.get(loops.getThread(localAddress).getAddress()));
            handOver(
                    channel,
                    new PeerConnection(transport, remoteAddress, hashPeerKey(channel), hello.loopCounts(), false));
        }

        @Override
        void onFailure(Channel channel, Throwable cause) {
            if (cause instanceof ClosedChannelException) {
                return;
            }
            rejectedConnections.increment();
            // Anyone who reaches the port can cause this, so the warnings become exponentially rarer.
            LOGGER.atLevel(Long.bitCount(rejectedConnections.sum()) == 1 ? Level.WARN : Level.DEBUG)
                    .log("rejected a peer connection from {}: {}", channel.remoteAddress(), cause.toString());
        }
    }

    private final class OutboundHandshake extends Handshake {
        private final PeerTransport transport;
        private final PeerLink link;
        private final int remoteAddress;

        OutboundHandshake(PeerTransport transport, PeerLink link) {
            this.transport = transport;
            this.link = link;
            this.remoteAddress = link.getRemoteAddress();
        }

        @Override
        void onTlsEstablished(Channel channel) throws IOException {
            int nodeId = authenticatePeer(channel);
            if (nodeId != Address.getNodeId(remoteAddress)) {
                throw new ProtocolException(
                        "the certificate at " + channel.remoteAddress() + " names " + NodeId.formatName(nodeId));
            }
            int localAddress = transport.getThread().getAddress();
            sendHello(
                    channel,
                    Address.isBulk(remoteAddress) ? Address.toBulk(localAddress) : localAddress,
                    remoteAddress);
        }

        @Override
        void onInput(Channel channel, ByteBuf input) throws IOException {
            if (!PeerHello.isReadable(input)) {
                return;
            }
            PeerHello hello = readHello(input);
            if (!admitPeer(Address.getNodeId(remoteAddress), hello)) {
                throw new ProtocolException(
                        "the site identities of the two data directories differ or are not known yet");
            }
            LoopCounts loopCounts = hello.loopCounts();
            transport.getThread().execute(() -> transport.setLoopCounts(Address.getNodeId(remoteAddress), loopCounts));
            requireLoop(loopCounts, remoteAddress);
            handOver(channel, new PeerConnection(transport, remoteAddress, hashPeerKey(channel), loopCounts, true));
        }

        @Override
        void onFailure(Channel channel, Throwable cause) {
            reportFailure(cause);
        }

        void reportFailure(Throwable cause) {
            transport.getThread().execute(() -> link.onConnectFailed(cause));
        }
    }
}
