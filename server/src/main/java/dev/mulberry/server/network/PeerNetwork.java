package dev.mulberry.server.network;

import dev.mulberry.node.recovery.PeerAdmission;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Counters;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.server.loop.LoopCounts;
import dev.mulberry.server.loop.LoopGroup;
import dev.mulberry.server.loop.LoopThread;
import dev.mulberry.server.tls.CertificateAuthority;
import dev.mulberry.server.tls.CertificateExpiry;
import dev.mulberry.server.tls.NodeTls;
import dev.mulberry.transport.RevokedKeysFile;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.UnknownHostException;
import java.nio.channels.ClosedChannelException;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import javax.net.ssl.SSLSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Opens and authenticates a node's peer connections. Thread-safe.
 *
 * <p>A connection reaches a loop only if the other side has a certificate of the cluster's authority, the node that the
 * certificate names is in the {@link PeerDirectory}, its key is not revoked, and both agree on the number of sites and
 * shards. Until then the accepting side sends nothing. Removing a node from the cluster file therefore revokes its
 * certificate. Both sides must also pass the {@link PeerAdmission} and, within a site, the {@link DuplicateDetector}.
 * The hello tells a refused peer why.
 */
public final class PeerNetwork {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerNetwork.class);

    /** A refused duplicate exits at once, so {@code status} would otherwise never show it. */
    private static final Duration DUPLICATE_REPORT_DURATION = Duration.ofSeconds(60);

    /** Covers several attempts of a {@link PeerLink}. */
    private static final Duration RETRY_REPORT_DURATION = Duration.ofSeconds(5);

    private final long processId = new SecureRandom().nextLong();
    private final DuplicateDetector duplicates = new DuplicateDetector(this::probeAddress);
    private final LoopGroup loops;
    private final HandshakeGroup handshakes;
    private final NodeTls tls;
    private final PeerDirectory directory;
    private final PeerAdmission admission;
    private final LongAdder rejectedConnections;
    private final Map<Integer, PeerTransport> transportsByAddress = new HashMap<>();
    private volatile int duplicateReporterId = NodeId.NONE;

    /** Gives each thread of {@code loops}, which have not started yet, its transport to other nodes. */
    public PeerNetwork(
            LoopGroup loops,
            HandshakeGroup handshakes,
            NodeTls tls,
            PeerDirectory directory,
            PeerAdmission admission,
            Counters counters) {
        this.loops = loops;
        this.handshakes = handshakes;
        this.tls = tls;
        this.directory = directory;
        this.admission = admission;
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

    /** Returns a peer that has refused this process because another one answers at this node's address. */
    public OptionalInt findDuplicateReporter() {
        return duplicateReporterId == NodeId.NONE ? OptionalInt.empty() : OptionalInt.of(duplicateReporterId);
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
        connectToNode(Address.getNodeId(link.getRemoteAddress()), handshake, handshake::reportFailure);
    }

    private CompletableFuture<Long> probeAddress(int nodeId) {
        ProbeHandshake handshake = new ProbeHandshake(nodeId);
        connectToNode(nodeId, handshake, handshake.listenerId::completeExceptionally);
        return handshake.listenerId;
    }

    private void connectToNode(int nodeId, Handshake handshake, Consumer<Throwable> onLookupFailure) {
        // A slow name lookup must not delay other handshakes.
        handshakes.startBlockingTask(() -> {
            Optional<InetSocketAddress> address = directory.findPeerAddress(nodeId);
            if (address.isPresent() && !address.get().isUnresolved()) {
                handshakes.connect(address.get(), tls.outboundPeerContext(), handshake);
            } else {
                onLookupFailure.accept(new UnknownHostException(
                        address.map(InetSocketAddress::getHostString).orElse("not in the cluster file")));
            }
        });
    }

    private void sendHello(Channel channel, int source, int destination, PeerHello.Purpose purpose) {
        int nodeId = Address.getNodeId(destination);
        Topology topology = getTopology();
        PeerHello hello = new PeerHello(
                getHelloVersion(nodeId),
                topology.getSiteCount(),
                topology.getShardCount(),
                Address.getEndpoint(source),
                Address.getEndpoint(destination),
                loops.getLoopCounts(),
                new PeerHello.Sender(purpose, processId, admission.createIdentity(nodeId)));
        var _ = channel.writeAndFlush(hello.encode(channel.alloc().buffer()), channel.voidPromise());
    }

    private int getHelloVersion(int nodeId) {
        return isOwnSite(nodeId) ? PeerHello.SAME_SITE_VERSION : PeerHello.CROSS_SITE_VERSION;
    }

    /** Returns whether {@code input} has a whole hello. Another version has another length, and is refused at once. */
    private boolean hasHello(int nodeId, ByteBuf input) throws ProtocolException {
        if (!input.isReadable(PeerHello.BASE_BYTES)) {
            return false;
        }
        int version = PeerHello.peekVersion(input);
        if (version == getHelloVersion(nodeId)) {
            return PeerHello.isReadable(input);
        }
        String problem = "it refuses " + NodeId.formatName(nodeId) + ", whose release uses transport version " + version
                + ", not " + getHelloVersion(nodeId) + ". "
                + (isOwnSite(nodeId)
                        ? "Upgrade all nodes of a site together."
                        : version < getHelloVersion(nodeId)
                                ? "Upgrade site " + NodeId.formatSiteName(NodeId.getSite(nodeId))
                                        + " to 0.6.0 or later."
                                : "Upgrade this site.");
        admission.getRefusedPeers().recordRefusal(problem, RETRY_REPORT_DURATION);
        throw new ProtocolException(problem);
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
        return RevokedKeysFile.hashKey(getPeerCertificate(channel));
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

    private void requirePeer(Channel channel, int expectedNodeId) throws IOException {
        int nodeId = authenticatePeer(channel);
        if (nodeId != expectedNodeId) {
            throw new ProtocolException(
                    "the certificate at " + channel.remoteAddress() + " names " + NodeId.formatName(nodeId));
        }
    }

    private boolean isOwnSite(int nodeId) {
        return NodeId.getSite(nodeId) == NodeId.getSite(loops.getNodeId());
    }

    /** A peer that restarted with fewer loops may be asked for one that is gone. Its hello corrects the caller. */
    private static void requireLoop(LoopCounts loopCounts, int address) throws ProtocolException {
        if (loopCounts.getLoopNumber(address) != Address.getIndex(address)) {
            throw new ProtocolException("loop " + Address.formatAddress(address) + " does not exist");
        }
    }

    private final class InboundHandshake extends Handshake {
        private boolean hasReadHello;

        @Override
        void onTlsEstablished(Channel channel) throws IOException {
            authenticatePeer(channel);
        }

        @Override
        void onInput(Channel channel, ByteBuf input) throws IOException {
            int nodeId = authenticatePeer(channel);
            if (hasReadHello || !hasHello(nodeId, input)) {
                return;
            }
            hasReadHello = true;
            PeerHello hello = readHello(input);
            PeerHello.Sender sender = hello.sender();
            if (sender.purpose() == PeerHello.Purpose.PROBE) {
                answerAndClose(channel, nodeId, PeerHello.Purpose.PROBE);
            } else if (!isOwnSite(nodeId)
                    && !admission.isAdmitted(
                            NodeId.getSite(nodeId), sender.identity().site())) {
                // A process of a replaced site must be told that, and not that it is a duplicate.
                acceptHello(channel, nodeId, hello);
            } else {
                var _ = duplicates
                        .checkProcess(nodeId, sender.processId())
                        .thenAcceptAsync(
                                isDuplicate -> onDuplicateCheck(channel, nodeId, hello, isDuplicate),
                                channel.eventLoop());
            }
        }

        private void onDuplicateCheck(Channel channel, int nodeId, PeerHello hello, boolean isDuplicate) {
            if (!channel.isActive()) {
                return;
            }
            try {
                if (isDuplicate) {
                    refuseDuplicate(channel, nodeId);
                } else {
                    acceptHello(channel, nodeId, hello);
                }
            } catch (IOException | RuntimeException e) {
                failHandshake(channel, e);
            }
        }

        private void refuseDuplicate(Channel channel, int nodeId) {
            admission
                    .getRefusedPeers()
                    .recordRefusal(
                            "in the last minute it refused a second process named " + NodeId.formatName(nodeId)
                                    + ", on host " + ((InetSocketAddress) channel.remoteAddress()).getHostString()
                                    + ". Disable the service on that host.",
                            DUPLICATE_REPORT_DURATION);
            answerAndClose(channel, nodeId, PeerHello.Purpose.REFUSE_DUPLICATE);
        }

        private void answerAndClose(Channel channel, int nodeId, PeerHello.Purpose purpose) {
            sendHello(channel, Address.ofControl(loops.getNodeId()), Address.ofControl(nodeId), purpose);
            var _ = channel.close();
        }

        private void acceptHello(Channel channel, int nodeId, PeerHello hello) throws IOException {
            int remoteAddress = Address.ofEndpoint(nodeId, hello.sourceEndpoint());
            int localAddress = Address.ofEndpoint(loops.getNodeId(), hello.destinationEndpoint());
            boolean isAdmitted = admission.admitPeer(nodeId, hello.sender().identity());
            sendHello(channel, localAddress, remoteAddress, PeerHello.Purpose.CONNECT);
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
                    new PeerConnection(transport, remoteAddress, hashPeerKey(channel), hello, admission, false));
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

    private final class ProbeHandshake extends Handshake {
        final CompletableFuture<Long> listenerId = new CompletableFuture<>();
        private final int nodeId;

        ProbeHandshake(int nodeId) {
            this.nodeId = nodeId;
        }

        @Override
        void onTlsEstablished(Channel channel) throws IOException {
            requirePeer(channel, nodeId);
            sendHello(
                    channel, Address.ofControl(loops.getNodeId()), Address.ofControl(nodeId), PeerHello.Purpose.PROBE);
        }

        @Override
        void onInput(Channel channel, ByteBuf input) throws IOException {
            if (hasHello(nodeId, input)) {
                listenerId.complete(readHello(input).sender().processId());
                var _ = channel.close();
            }
        }

        @Override
        void onFailure(Channel channel, Throwable cause) {
            listenerId.completeExceptionally(cause);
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
            requirePeer(channel, Address.getNodeId(remoteAddress));
            int localAddress = transport.getThread().getAddress();
            sendHello(
                    channel,
                    Address.isBulk(remoteAddress) ? Address.toBulk(localAddress) : localAddress,
                    remoteAddress,
                    PeerHello.Purpose.CONNECT);
        }

        @Override
        void onInput(Channel channel, ByteBuf input) throws IOException {
            if (!hasHello(Address.getNodeId(remoteAddress), input)) {
                return;
            }
            PeerHello hello = readHello(input);
            PeerHello.Sender sender = hello.sender();
            if (sender.purpose() == PeerHello.Purpose.REFUSE_DUPLICATE) {
                // Another site's cluster file may be outdated, so its word ends only a process that its own site
                // ignores.
                if (isOwnSite(Address.getNodeId(remoteAddress))
                        || admission.getFence().isIsolatedSinceStart()) {
                    duplicateReporterId = Address.getNodeId(remoteAddress);
                }
                throw new ProtocolException("another process answers at this node's address");
            }
            duplicates.recordListener(Address.getNodeId(remoteAddress), sender.processId());
            if (!admission.admitPeer(Address.getNodeId(remoteAddress), sender.identity())) {
                throw new ProtocolException(
                        "the site identities of the two data directories differ or are not known yet, or one of the processes is refused");
            }
            LoopCounts loopCounts = hello.loopCounts();
            transport.getThread().execute(() -> transport.setLoopCounts(Address.getNodeId(remoteAddress), loopCounts));
            requireLoop(loopCounts, remoteAddress);
            handOver(
                    channel,
                    new PeerConnection(transport, remoteAddress, hashPeerKey(channel), hello, admission, true));
        }

        @Override
        void onFailure(Channel channel, Throwable cause) {
            reportFailure(cause);
        }

        void reportFailure(Throwable cause) {
            if (CertificateExpiry.isCauseOf(cause)) {
                admission
                        .getRefusedPeers()
                        .recordRefusal(
                                "it cannot connect to " + NodeId.formatName(Address.getNodeId(remoteAddress))
                                        + ", which is running with an expired certificate. Run `mulberry init`, install the renewed certificate, and restart that node.",
                                RETRY_REPORT_DURATION);
            }
            transport.getThread().execute(() -> link.onConnectFailed(cause));
        }
    }
}
