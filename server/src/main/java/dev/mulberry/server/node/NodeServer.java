package dev.mulberry.server.node;

import dev.mulberry.clock.NtpSamples;
import dev.mulberry.node.Node;
import dev.mulberry.node.NodeConfig;
import dev.mulberry.node.NodeRuntime;
import dev.mulberry.node.recovery.ContinuityRecord;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Counters;
import dev.mulberry.node.runtime.LoopContext;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.server.loop.LogWriter;
import dev.mulberry.server.loop.LoopCounts;
import dev.mulberry.server.loop.LoopGroup;
import dev.mulberry.server.loop.LoopThread;
import dev.mulberry.server.network.ClientListener;
import dev.mulberry.server.network.PeerNetwork;
import dev.mulberry.server.tls.NodeTls;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.transport.Sockets;
import java.io.IOException;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.function.Function;

/** One {@link Node} with its threads and sockets. */
public final class NodeServer {
    /** An overloaded loop that read thousands of sockets at once would let its subscriptions time out meanwhile. */
    private static final int MAX_SOCKETS_PER_ITERATION = 512;

    private final ServerEnvironment environment;
    private final NodeTls tls;
    private final LoopGroup loops;
    private final Node node;
    private final LogWriter logWriter;
    private final PeerNetwork peers;
    private final ClientListener clients;

    /** Recovers the node from {@code fileSystem}, which blocks. Nothing runs until {@link #startThreads}. */
    public NodeServer(
            NodeConfig config,
            FileSystem fileSystem,
            ContinuityRecord continuity,
            NodeTls tls,
            ServerEnvironment environment)
            throws IOException {
        this.environment = environment;
        this.tls = tls;
        loops = new LoopGroup(
                config.nodeId(),
                new LoopCounts(
                        config.settings().shardLoopCount(), config.settings().gatewayLoopCount()),
                environment.timeSource(),
                Sockets.createIoHandlerFactory(MAX_SOCKETS_PER_ITERATION),
                environment.failureHandler());
        node = new Node(config, fileSystem, continuity, new ThreadRuntime());
        node.getContext().setOtherSiteAddresses(environment.peerDirectory()::getOtherSiteAddresses);
        node.getContext().setKeyRevocations(environment.peerDirectory()::getKeyRevocations);
        Counters counters = node.getContext().getCounters();
        logWriter = new LogWriter(node.getWriteAheadLog(), counters, environment.failureHandler());
        peers = new PeerNetwork(
                loops, environment.handshakes(), tls, environment.peerDirectory(), node.getAdmission(), counters);
        clients = new ClientListener(
                loops,
                counters,
                () -> node.getContext()
                        .getHealth()
                        .isOverloaded(environment.timeSource().getMonotonicNanos()));
    }

    /** Applies {@link LogWriter#useIoUring} to the first shard loop. Call before {@link #startThreads}. */
    public void useIoUring(Function<String, Path> pathResolver) {
        logWriter.useIoUring(loops.getThreads().getFirst(), pathResolver);
    }

    public void startThreads() {
        logWriter.startThread();
        loops.startThreads(node::getLoop);
    }

    /** Returns the bound address. */
    public InetSocketAddress listenForPeers(InetSocketAddress address) throws IOException {
        return peers.listen(address);
    }

    /** Returns the bound address. */
    public InetSocketAddress listenForClients(InetSocketAddress address) throws IOException {
        return clients.listen(environment.handshakes(), address, tls.clientListenerContext());
    }

    /**
     * Throws if another process has this node's name.
     *
     * @throws ConfigurationException if that process answers at the node's address, so that a restart would be refused
     *     too
     * @throws IllegalStateException if it started later. It may have ended since, which a restart finds out
     */
    public void requireUniqueProcess() {
        String name = NodeId.formatName(loops.getNodeId());
        OptionalInt reporterId = peers.findDuplicateReporter();
        if (reporterId.isPresent()) {
            throw new ConfigurationException(
                    NodeId.formatName(reporterId.getAsInt())
                            + " refuses this process, because another process answers at the address of " + name
                            + ". If this host has been replaced, disable its service. Otherwise stop the other process, or correct the address in every cluster file");
        }
        if (node.getAdmission().getFence().isLocalProcessSuperseded()) {
            throw new IllegalStateException(
                    "the site refuses this process, because it has admitted a later process named " + name);
        }
    }

    /** Stops as a crash would, with no final write. The listeners close with the environment's handshake threads. */
    public void stopThreads() throws IOException, InterruptedException {
        logWriter.stopThread();
        loops.stopThreads();
        logWriter.closeRing();
        node.getWriteAheadLog().close();
    }

    /** Writes the flight recorder's events that ended at or after {@code sinceNanos}. Thread-safe. */
    public void writeTrace(long sinceNanos, Writer output) throws IOException {
        for (LoopThread thread : loops.getThreads()) {
            thread.getTracer().writeEvents(Address.formatAddress(thread.getAddress()), sinceNanos, output);
        }
        logWriter.getSlowCommits().writeEvents(NodeId.formatName(loops.getNodeId()) + "/log", sinceNanos, output);
    }

    public Node getNode() {
        return node;
    }

    public LoopGroup getLoops() {
        return loops;
    }

    public LogWriter getLogWriter() {
        return logWriter;
    }

    public NodeTls getTls() {
        return tls;
    }

    public int getClientConnectionCount() {
        return clients.getConnectionCount();
    }

    private final class ThreadRuntime implements NodeRuntime {
        @Override
        public LoopContext getLoopContext(int address) {
            return loops.getThread(address);
        }

        @Override
        public NtpSamples getNtpSamples() {
            return environment.ntpSamples();
        }
    }
}
