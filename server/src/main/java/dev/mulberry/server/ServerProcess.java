package dev.mulberry.server;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.Node;
import dev.mulberry.node.NodeConfig;
import dev.mulberry.node.backup.BackupDirectory;
import dev.mulberry.node.backup.RestoredNode;
import dev.mulberry.node.backup.ShardExecutor;
import dev.mulberry.node.recovery.ContinuityRecord;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.replica.ReplicaHost;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.server.config.BindAddresses;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.ConfigurationException;
import dev.mulberry.server.config.CpuAssignment;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.continuity.RecordFile;
import dev.mulberry.server.continuity.RuntimeDirectory;
import dev.mulberry.server.deployment.NativeLibraries;
import dev.mulberry.server.log.ProcessLog;
import dev.mulberry.server.loop.StallDetector;
import dev.mulberry.server.monitoring.LoadLogger;
import dev.mulberry.server.monitoring.MonitoringServer;
import dev.mulberry.server.monitoring.NodeMetrics;
import dev.mulberry.server.monitoring.Readiness;
import dev.mulberry.server.network.HandshakeGroup;
import dev.mulberry.server.node.NodeServer;
import dev.mulberry.server.node.ServerEnvironment;
import dev.mulberry.server.ntp.NtpClient;
import dev.mulberry.server.os.CpuAffinity;
import dev.mulberry.server.os.DsyncFile;
import dev.mulberry.server.os.HugePages;
import dev.mulberry.server.os.InterruptCpu;
import dev.mulberry.server.os.MemoryHolder;
import dev.mulberry.server.os.Posix;
import dev.mulberry.server.os.SystemTimeSource;
import dev.mulberry.server.tls.CertificateExpiry;
import dev.mulberry.server.tls.NodeTls;
import dev.mulberry.server.tls.ValidityPeriodException;
import dev.mulberry.server.warmup.WarmUp;
import dev.mulberry.storage.FileSystem;
import dev.mulberry.storage.file.LocalFileSystem;
import dev.mulberry.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of a node process: start, periodic checks and exit.
 *
 * <p>There is no orderly write at exit, so every start takes the path of crash recovery. On SIGTERM the node only hands
 * over its leaderships first.
 */
public final class ServerProcess {
    /** The exit status after a failed write or a broken invariant. A restart recovers from the peers. */
    public static final int FAILURE_EXIT_STATUS = 70;

    /** The exit status for a configuration that no restart can fix. */
    public static final int CONFIGURATION_EXIT_STATUS = 78;

    private static final Logger LOGGER = LoggerFactory.getLogger(ServerProcess.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

    private final ClusterConfiguration cluster;
    private final NodeConfiguration configuration;
    private final RuntimeDirectory runtimeDirectory;
    private final ClusterFileWatcher watcher;
    private final EngineMemoryReserver engineMemory;
    private boolean bootstrapped;
    private boolean isAttestationAdviceLogged;
    private volatile Readiness readiness = Readiness.notReady("reading the data directory");

    public ServerProcess(Path clusterFile, String nodeName) throws IOException {
        this(ClusterConfiguration.read(clusterFile), nodeName);
    }

    private ServerProcess(ClusterConfiguration cluster, String nodeName) throws IOException {
        this(cluster, nodeName, RuntimeDirectory.selectDirectory(cluster.getNode(nodeName)));
    }

    public ServerProcess(ClusterConfiguration cluster, String nodeName, RuntimeDirectory runtimeDirectory) {
        this.cluster = cluster;
        this.runtimeDirectory = runtimeDirectory;
        configuration = cluster.getNode(nodeName);
        engineMemory = new EngineMemoryReserver(configuration.resources());
        watcher = new ClusterFileWatcher(cluster, configuration.nodeId());
    }

    /** Takes the cluster file and the node name. {@code mulberry node} starts it with the node's JVM options. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        exitOnUncaughtException();
        new ServerProcess(Path.of(arguments[0]), arguments[1]).runNode(new SystemTimeSource());
    }

    /**
     * Makes an exception on any thread end the process, so that a node never runs with a thread missing. For the same
     * reason, no thread may block on the log's output.
     */
    public static void exitOnUncaughtException() {
        ProcessLog.startAsyncOutput();
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> exitOnFailure(failure));
    }

    /**
     * Prepares the empty data directory of a node of a new cluster, whose {@code incarnation} is 0, or of a replacement
     * site. Nodes are bootstrapped independently, so the site's first node generates the identity and the others adopt
     * it.
     */
    public void bootstrapNode(int incarnation) throws IOException {
        int nodeId = configuration.nodeId();
        SiteIdentity identity =
                cluster.topology().getNodeIds(NodeId.getSite(nodeId)).getFirst() == nodeId
                        ? SiteIdentity.generate(incarnation, new SecureRandom())
                        : SiteIdentity.ofIncarnation(incarnation);
        try (var _ = DataDirectory.lockDirectory(cluster, configuration);
                RecordFile continuity = runtimeDirectory.openRecord(cluster, configuration)) {
            Node.bootstrap(
                    new LocalFileSystem(configuration.dataDirectory()),
                    continuity.getRecord(),
                    nodeId,
                    identity,
                    cluster.topology(),
                    configuration.resources().getNodeSettings());
        }
        bootstrapped = true;
    }

    /** Fills the node's empty data directory from a backup that ends with a restore. */
    public void bootstrapNode(BackupDirectory backup, ShardExecutor executor) throws IOException {
        RestoredNode node = new RestoredNode(
                backup,
                configuration.nodeId(),
                cluster.topology(),
                configuration.resources().getNodeSettings());
        try (var _ = DataDirectory.lockDirectory(cluster, configuration);
                RecordFile continuity = runtimeDirectory.openRecord(cluster, configuration)) {
            node.bootstrapNode(new LocalFileSystem(configuration.dataDirectory()), continuity.getRecord(), executor);
        }
        bootstrapped = true;
    }

    /** Runs the node until the process ends. */
    public void runNode(TimeSource timeSource) throws IOException, InterruptedException {
        LOGGER.info("starting node {} with {}", configuration.getName(), configuration.resources());
        if (configuration.resources().memoryHolder() && !MemoryHolder.startHolder()) {
            LOGGER.info(
                    "this system allows no memory holder, so peers will notice a crash of this node only by a timeout");
        }
        try (var _ = DataDirectory.lockDirectory(cluster, configuration);
                RecordFile continuity = runtimeDirectory.openRecord(cluster, configuration)) {
            LOGGER.info("the continuity record is in {}", runtimeDirectory.getPath());
            NativeLibraries.loadLibraries(configuration.dataDirectory());
            engineMemory.reserveInitialMemory();
            runServer(continuity.getRecord(), timeSource);
        }
    }

    private void runServer(ContinuityRecord continuity, TimeSource timeSource)
            throws IOException, InterruptedException {
        try (MonitoringServer monitoring =
                        new MonitoringServer(configuration.addresses().getMetricsAddress(), () -> readiness);
                NtpClient ntpClient = new NtpClient(cluster.ntpServers(), timeSource);
                HandshakeGroup handshakes =
                        new HandshakeGroup(configuration.resources().getHandshakeThreadCount())) {
            CompletableFuture<NodeServer> startedServer = new CompletableFuture<>();
            Thread warmUp = Thread.ofPlatform()
                    .name("warm-up")
                    .start(Posix.withBackgroundPriority(() -> warmUp(startedServer, timeSource)));
            NodeServer server = startServer(
                    continuity,
                    ntpClient,
                    new ServerEnvironment(
                            timeSource, ntpClient.getSamples(), handshakes, watcher, ServerProcess::exitOnFailure));
            startedServer.complete(server);
            monitoring.registerMetrics(new NodeMetrics(server, configuration.dataDirectory()));
            monitoring.registerTrace(server::writeTrace);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDownNode(server.getNode()), "shutdown"));
            LoadLogger loadLogger = new LoadLogger(
                    server.getNode().getContext(), server.getLoops().createBusyShareMeter());
            StallDetector stalls = new StallDetector(server.getLoops(), STALL_TIMEOUT.dividedBy(CHECK_INTERVAL));
            while (true) {
                loadLogger.logChanges(timeSource.getMonotonicNanos());
                server.requireUniqueProcess();
                requireValidKey(server.getTls());
                reloadFiles(server.getNode());
                Readiness current = checkNode(server, stalls, getWallTime(timeSource));
                Optional<String> advice = server.getNode().findAttestationAdvice();
                logAttestationAdvice(advice);
                setReadiness(advice.map(Readiness::notReady)
                        .orElse(warmUp.isAlive() ? Readiness.notReady("warming up") : current));
                engineMemory.replenishMargin();
                Thread.sleep(CHECK_INTERVAL);
            }
        }
    }

    private NodeServer startServer(ContinuityRecord continuity, NtpClient ntpClient, ServerEnvironment environment)
            throws IOException, InterruptedException {
        FileSystem fileSystem = new LocalFileSystem(configuration.dataDirectory(), System::nanoTime);
        // The previous process may have used io_uring even if this one does not.
        for (String path : WriteAheadLog.listPaths(fileSystem)) {
            DsyncFile.waitForWrites(configuration.dataDirectory().resolve(path));
        }
        NodeConfig config = new NodeConfig(
                configuration.nodeId(),
                cluster.topology(),
                configuration.resources().getNodeSettings(),
                new SecretHash(cluster.readOperatorHash()));
        NodeServer server = new NodeServer(config, fileSystem, continuity, waitForValidCertificate(), environment);
        ReplicaCountFile.verifyReplicaCount(
                fileSystem, cluster, server.getNode().getMaxVoterCount());
        if (configuration.resources().logIoUring()) {
            server.useIoUring(configuration.dataDirectory()::resolve);
        }
        String bindHost = new BindAddresses(cluster)
                .selectBindHost(configuration.addresses().bindHost());
        LOGGER.info(
                "binding the client port to {}, and the peer port to the same interface",
                new InetSocketAddress(bindHost, configuration.addresses().clientPort()));
        server.listenForPeers(
                new InetSocketAddress(bindHost, configuration.addresses().peerPort()));
        server.listenForClients(
                new InetSocketAddress(bindHost, configuration.addresses().clientPort()));
        // In a new cluster every node is cold, and deferring to the first warm one would only move leaders twice.
        server.getNode().getContext().getHealth().setWarmingUp(!bootstrapped);
        CertificateExpiry expiry = new CertificateExpiry(server.getTls().certificateExpiry());
        server.getNode().addProblemSource(() -> expiry.listProblems(getWallTime(environment.timeSource())));
        server.getNode().addProblemSource(ntpClient::listProblems);
        server.startThreads();
        return server;
    }

    /** A host may boot with a wrong clock, which its time daemon corrects later. */
    private NodeTls waitForValidCertificate() throws InterruptedException {
        while (true) {
            try {
                return NodeTls.read(cluster, configuration);
            } catch (ValidityPeriodException e) {
                Readiness current = Readiness.notReady(String.valueOf(e.getMessage()));
                if (!current.equals(readiness)) {
                    LOGGER.error("waiting for a valid certificate: {}", e.getMessage());
                }
                readiness = current;
                Thread.sleep(CHECK_INTERVAL);
            }
        }
    }

    /** Runs beside the recovery of the data directory, which uses one core. */
    private void warmUp(CompletableFuture<NodeServer> startedServer, TimeSource timeSource) {
        if (configuration.resources().maxWarmUpTime().isPositive()) {
            CompletableFuture<Long> hugePageBytes = CompletableFuture.supplyAsync(
                    () -> HugePages.collapseHeap(configuration.resources().maxWarmUpTime()));
            WarmUp.runWarmUp(
                    configuration.resources(),
                    cluster.topology().getSiteCount(),
                    configuration.dataDirectory().resolve("warm-up"),
                    timeSource);
            LOGGER.info("{} MiB of the heap are on huge pages", hugePageBytes.join() >> 20);
        }
        NodeServer server = startedServer.join();
        // Only now, so that the warm-up and its compilation can use every CPU.
        Posix.shortenAllTimeSlices();
        server.getLoops().assignCpus(chooseCpus());
        server.getLogWriter().assignCpus(configuration.cpus().logWriterCpus());
        server.getNode().getContext().getHealth().setWarmingUp(false);
    }

    /**
     * A node without configured CPUs divides the machine's among its threads, unless it is known to share the machine.
     */
    private CpuAssignment chooseCpus() {
        if (!configuration.cpus().isEmpty()) {
            return configuration.cpus();
        }
        List<Integer> allCpus = CpuAffinity.getCurrentCpus();
        long hostNodeCount = cluster.nodes().stream()
                .filter(node ->
                        node.addresses().host().equals(configuration.addresses().host()))
                .count();
        boolean ownsMachine = hostNodeCount == 1 && configuration.resources().coreCount() >= allCpus.size();
        return CpuAssignment.divideCpus(
                InterruptCpu.removeInterruptCpu(allCpus),
                ownsMachine ? configuration.resources().getOrderLoopCount() : 0);
    }

    /** A client that lacks the list of revoked keys would otherwise keep logging on here. */
    private void requireValidKey(NodeTls tls) {
        if (watcher.isKeyRevoked(tls.keyHash())) {
            throw new ConfigurationException("the key of this process is listed in " + cluster.getRevokedKeysFile()
                    + "; install the certificate and key that replaced it, and start the node");
        }
    }

    private static Instant getWallTime(TimeSource timeSource) {
        return Instant.EPOCH.plusNanos(timeSource.getWallNanos());
    }

    private static Readiness checkNode(NodeServer server, StallDetector stalls, Instant now) {
        CertificateExpiry expiry = new CertificateExpiry(server.getTls().certificateExpiry());
        server.getNode().getContext().getHealth().setCertificateExpired(expiry.hasPassed(now));
        OptionalInt stalledAddress = stalls.checkLoops();
        if (stalledAddress.isPresent()) {
            return Readiness.notReady("its loop " + Address.formatAddress(stalledAddress.getAsInt())
                    + " has made no progress for " + STALL_TIMEOUT.toSeconds() + " s");
        }
        return expiry.hasPassed(now)
                ? Readiness.notReady(expiry.listProblems(now).getFirst())
                : Readiness.evaluateNode(server.getNode());
    }

    private void reloadFiles(Node node) {
        if (watcher.reloadFile()) {
            node.getContext().setTopology(watcher.getTopology());
        }
        watcher.reloadRevokedKeys();
        watcher.reloadOperatorHash().ifPresent(node.getContext()::setOperatorSecretHash);
    }

    private void logAttestationAdvice(Optional<String> advice) {
        if (!isAttestationAdviceLogged) {
            advice.ifPresent(text -> LOGGER.error("{}: {}", configuration.getName(), text));
        }
        isAttestationAdviceLogged = advice.isPresent();
    }

    private void setReadiness(Readiness current) {
        if (current.ready() != readiness.ready()) {
            LOGGER.info(current.ready() ? "{}" : "not ready: {}", current.description());
        }
        readiness = current;
    }

    private static void shutDownNode(Node node) {
        handOverLeaderships(node);
        node.getContext().getHealth().beginShutdown();
        try {
            Thread.sleep(ReplicaHost.SHUTDOWN_DELAY);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        ProcessLog.stopAsyncOutput();
    }

    private static void handOverLeaderships(Node node) {
        LOGGER.info("handing over leaderships before exit");
        node.getContext().getHealth().setDraining(true);
        long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
        while (node.getReplicaStatuses().getStatuses().stream().anyMatch(ReplicaStatus::leader)
                && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(CHECK_INTERVAL.toNanos());
        }
    }

    private static void exitOnFailure(Throwable failure) {
        boolean misconfigured = failure instanceof ConfigurationException;
        try {
            LOGGER.atError()
                    .setCause(misconfigured ? null : failure)
                    .log("stopping the node: {}", failure.getMessage());
            ProcessLog.stopAsyncOutput();
        } finally {
            Runtime.getRuntime().halt(misconfigured ? CONFIGURATION_EXIT_STATUS : FAILURE_EXIT_STATUS);
        }
    }
}
