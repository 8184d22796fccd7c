package dev.mulberry.server.warmup;

import dev.mulberry.clock.NtpSamples;
import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.Node;
import dev.mulberry.node.NodeConfig;
import dev.mulberry.node.recovery.ContinuityRecord;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.NodeSettings;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.network.HandshakeGroup;
import dev.mulberry.server.network.PeerDirectory;
import dev.mulberry.server.node.NodeServer;
import dev.mulberry.server.node.ServerEnvironment;
import dev.mulberry.server.os.DsyncFile;
import dev.mulberry.server.tls.ClusterCredentials;
import dev.mulberry.server.tls.NodeTls;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Three small nodes for each site of the real cluster, inside this process. They keep their files in memory, listen on
 * loopback only, and have their own certificate authority, so nothing can pass between them and the real cluster.
 */
final class WarmUpCluster implements PeerDirectory {
    static final Duration SITE_PAUSE_DURATION = Duration.ofSeconds(3);

    private static final String HOST = "127.0.0.1";
    private static final Duration START_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration PAUSE_DURATION = Duration.ofMillis(400);

    private final ClusterConfiguration configuration;
    private final HandshakeGroup handshakes = new HandshakeGroup(2);
    private final List<NodeServer> servers = new ArrayList<>();
    private final Map<Integer, InetSocketAddress> peerAddresses = new ConcurrentHashMap<>();
    private final Map<Integer, InetSocketAddress> clientAddresses = new HashMap<>();
    private volatile @Nullable Throwable failure;
    private int pauseCount;

    WarmUpCluster(ClusterConfiguration configuration) {
        this.configuration = configuration;
    }

    /** The ports in the file only have to differ: the nodes listen on ports that the operating system picks. */
    static ClusterConfiguration writeConfiguration(Path directory, int siteCount, boolean logIoUring)
            throws IOException {
        StringBuilder text = new StringBuilder("cluster.shard_count = 6\ndefaults.host = '" + HOST + "'\n");
        text.append("defaults.log_io_uring = " + logIoUring + "\n");
        for (int index = 0; index < 3 * siteCount; index++) {
            String name = NodeId.formatName(NodeId.of(index / 3, index % 3 + 1));
            text.append("nodes.%s = { client_port = %s, peer_port = %s, metrics_port = %s }\n"
                    .formatted(name, 10 + index, 20 + index, 30 + index));
        }
        Path file = Files.createDirectories(directory).resolve(ClusterConfiguration.FILE_NAME);
        ClusterConfiguration configuration = ClusterConfiguration.read(Files.writeString(file, text));
        ClusterCredentials.createMissingFiles(configuration);
        return configuration;
    }

    @Override
    public Topology getTopology() {
        return configuration.topology();
    }

    @Override
    public Optional<InetSocketAddress> findPeerAddress(int nodeId) {
        return Optional.ofNullable(peerAddresses.get(nodeId));
    }

    List<InetSocketAddress> getClientAddresses(int site) {
        return getTopology().getNodeIds(site).stream()
                .map(nodeId -> Objects.requireNonNull(clientAddresses.get(nodeId)))
                .toList();
    }

    /** Returns when every node is ready. */
    void startNodes(TimeSource timeSource, WarmUp.Round round)
            throws IOException, InterruptedException, TimeoutException {
        ServerEnvironment environment =
                new ServerEnvironment(timeSource, new NtpSamples(0), handshakes, this, cause -> failure = cause);
        InetSocketAddress anyPort = new InetSocketAddress(InetAddress.ofLiteral(HOST), 0);
        SecretHash operatorHash = new SecretHash(configuration.readOperatorHash());
        for (NodeConfiguration node : configuration.nodes()) {
            NodeSettings settings = new NodeSettings(
                    1, 1, round.logBytes(), round.bufferScale(), Duration.ZERO, /* fastFailureDetection= */ false);
            FileSystem fileSystem = new MemoryFileSystem();
            ContinuityRecord continuity = ContinuityRecord.createInMemory(new SplittableRandom());
            Node.bootstrap(fileSystem, continuity, node.nodeId(), SiteIdentity.UNRECORDED, getTopology(), settings);
            NodeConfig config = new NodeConfig(node.nodeId(), getTopology(), settings, operatorHash);
            NodeServer server =
                    new NodeServer(config, fileSystem, continuity, NodeTls.read(configuration, node), environment);
            servers.add(server);
            if (node.resources().logIoUring()) {
                // The compiler must see the real node's branches. A throwaway node never reads its log again.
                server.useIoUring(_ -> DsyncFile.NULL_DEVICE);
            }
            peerAddresses.put(node.nodeId(), server.listenForPeers(anyPort));
            clientAddresses.put(node.nodeId(), server.listenForClients(anyPort));
        }
        servers.forEach(NodeServer::startThreads);
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        while (!servers.stream().allMatch(server -> server.getNode().isReady())) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new TimeoutException("the throwaway nodes are not ready after " + START_TIMEOUT);
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Blocks the loops of the next node in turn for long enough that its leaderships and sessions move. */
    void pauseNextNode() {
        pauseNode(servers.get(pauseCount++ % servers.size()), PAUSE_DURATION);
    }

    /** Blocks the last site for long enough that the others fence it, and it then has a backlog to import. */
    void pauseLastSite() {
        servers.subList(servers.size() - 3, servers.size()).forEach(server -> pauseNode(server, SITE_PAUSE_DURATION));
    }

    /** Resets the last node's connections, and leaves it down for the others to witness. */
    void stopLastNode() throws IOException, InterruptedException {
        servers.removeLast().stopThreads();
    }

    /** Stops every node, and then throws if one of them had failed. */
    void stopNodes() throws IOException, InterruptedException, ExecutionException {
        handshakes.close();
        for (NodeServer server : servers) {
            server.stopThreads();
        }
        if (failure != null) {
            throw new ExecutionException("a throwaway node failed", failure);
        }
    }

    private static void pauseNode(NodeServer server, Duration duration) {
        server.getLoops()
                .getThreads()
                .forEach(thread -> thread.execute(() -> LockSupport.parkNanos(duration.toNanos())));
    }
}
