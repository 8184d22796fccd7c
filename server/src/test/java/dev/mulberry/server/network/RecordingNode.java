package dev.mulberry.server.network;

import dev.mulberry.clock.ClockGuard;
import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.gateway.ClientAcceptor;
import dev.mulberry.node.gateway.ClientConnection;
import dev.mulberry.node.gateway.ClientConnectionListener;
import dev.mulberry.node.recovery.PeerAdmission;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.recovery.SiteIdentityFile;
import dev.mulberry.node.recovery.SiteIdentityGuard;
import dev.mulberry.node.reference.ReferenceData;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.Counters;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.protocol.Secrets;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.loop.LoopCounts;
import dev.mulberry.server.loop.LoopGroup;
import dev.mulberry.server.loop.LoopThread;
import dev.mulberry.server.os.SystemTimeSource;
import dev.mulberry.server.tls.NodeTls;
import dev.mulberry.storage.file.MemoryFileSystem;
import dev.mulberry.transport.Sockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The production threads and sockets around loops that record their messages and echo their clients' bytes. */
final class RecordingNode implements PeerDirectory {
    static final String FAILING_MESSAGE = "violate an invariant";

    record Message(int loopAddress, int source, int destination, String text) {}

    final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> disconnectedNodeIds = new LinkedBlockingQueue<>();
    final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    final CompletableFuture<Boolean> clientClosed = new CompletableFuture<>();
    final Set<String> revokedKeyHashes = ConcurrentHashMap.newKeySet();
    final int nodeId;
    final SiteIdentityGuard identityGuard;
    final NodeContext context;
    final PeerAdmission admission;
    final PeerNetwork network;
    final InetSocketAddress peerAddress;
    final InetSocketAddress clientAddress;
    volatile Topology topology;

    private final Map<Integer, InetSocketAddress> peerAddresses;
    private final HandshakeGroup handshakes = new HandshakeGroup(1);
    private final LoopGroup loops;

    RecordingNode(
            ClusterConfiguration cluster,
            String name,
            LoopCounts loopCounts,
            SiteIdentity identity,
            Map<Integer, InetSocketAddress> peerAddresses)
            throws IOException {
        this.peerAddresses = peerAddresses;
        nodeId = cluster.getNode(name).nodeId();
        topology = cluster.topology();
        loops = new LoopGroup(
                nodeId, loopCounts, new SystemTimeSource(), Sockets.createIoHandlerFactory(), failures::add);
        NodeTls tls = NodeTls.read(cluster, cluster.getNode(name));
        InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        MemoryFileSystem disk = new MemoryFileSystem();
        SiteIdentityFile.writeIdentity(disk, identity);
        TimeSource timeSource = new SystemTimeSource();
        context = createContext(nodeId, topology, timeSource);
        identityGuard = new SiteIdentityGuard(context, disk, timeSource);
        admission = new PeerAdmission(context, identityGuard, timeSource);
        network = new PeerNetwork(loops, handshakes, tls, this, admission, new Counters());
        peerAddress = network.listen(anyPort);
        clientAddress = new ClientListener(loops, new Counters(), () -> false)
                .listen(handshakes, anyPort, tls.clientListenerContext());
        peerAddresses.put(nodeId, peerAddress);
        loops.startThreads(RecordingLoop::new);
    }

    @Override
    public Topology getTopology() {
        return topology;
    }

    @Override
    public Optional<InetSocketAddress> findPeerAddress(int peerId) {
        return Optional.ofNullable(peerAddresses.get(peerId));
    }

    @Override
    public boolean isKeyRevoked(String keyHash) {
        return revokedKeyHashes.contains(keyHash);
    }

    /** Sends from the loop of {@code source}, and returns whether the transport took the message. */
    boolean sendText(int source, int destination, String text) {
        LoopThread thread = loops.getThread(source);
        DirectBuffer bytes = new UnsafeBuffer(text.getBytes(StandardCharsets.US_ASCII));
        return CompletableFuture.supplyAsync(
                        () -> thread.send(source, destination, bytes, 0, bytes.capacity()), thread::execute)
                .join();
    }

    void stopThreads() throws InterruptedException {
        handshakes.close();
        loops.stopThreads();
    }

    private static NodeContext createContext(int nodeId, Topology topology, TimeSource timeSource) {
        return new NodeContext(
                nodeId,
                topology,
                new NodeSettings(1, 1, 1 << 20, 1),
                new ClockGuard(timeSource),
                ReferenceData.createInitial(topology.getSiteCount(), SecretHash.hashSecret(Secrets.generateSecret())));
    }

    private final class RecordingLoop implements ClientAcceptor {
        private final int address;

        RecordingLoop(int address) {
            this.address = address;
        }

        @Override
        public void onMessage(int source, int destination, DirectBuffer buffer, int offset, int length) {
            String text = buffer.getStringWithoutLengthAscii(offset, length);
            if (text.equals(FAILING_MESSAGE)) {
                throw new IllegalStateException(text);
            }
            messages.add(new Message(address, source, destination, text));
        }

        @Override
        public void onPeerDisconnected(int peerId) {
            disconnectedNodeIds.add(peerId);
        }

        @Override
        public long poll() {
            return NO_DEADLINE;
        }

        @Override
        public ClientConnectionListener acceptConnection(ClientConnection connection) {
            return new ClientConnectionListener() {
                @Override
                public void onBytesReceived(DirectBuffer buffer, int offset, int length) {
                    connection.send(buffer, offset, length);
                }

                @Override
                public void onClosed() {
                    clientClosed.complete(true);
                }
            };
        }
    }
}
