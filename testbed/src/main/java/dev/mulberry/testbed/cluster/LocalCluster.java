package dev.mulberry.testbed.cluster;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.monitoring.Readiness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A running cluster on this machine, with real processes, sockets, TLS and disks. Thread-safe.
 *
 * <p>The node processes exit when this JVM does, even if it is killed.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(100);

    private final ClusterConfiguration configuration;
    private final PortReservation ports;
    private final Map<Integer, NodeProcess> processesByNodeId = new LinkedHashMap<>();
    private final List<LinkEmulator> emulators = new ArrayList<>();
    private final Set<LinkDirection> cutDirections = new HashSet<>();
    private final List<String> earlierFailures = new CopyOnWriteArrayList<>();

    private LocalCluster(ClusterConfiguration configuration, PortReservation ports, LocalClusterOptions options) {
        this.configuration = configuration;
        this.ports = ports;
        for (NodeConfiguration node : configuration.nodes()) {
            processesByNodeId.put(node.nodeId(), new NodeProcess(configuration, node, options));
        }
    }

    /**
     * Starts the processes and returns without waiting for them. If the directory holds the data of an earlier cluster,
     * that cluster restarts with its own cluster file; otherwise a new one is created. After a reboot of this machine
     * or an upgrade, the directory is taken to be current, and its nodes are attested.
     */
    public static LocalCluster start(LocalClusterOptions options) throws IOException {
        boolean isNew = !Files.exists(options.directory().resolve("data"));
        LocalCluster cluster = createCluster(options, isNew);
        try {
            cluster.startEmulators(options.roundTrip().dividedBy(2));
            for (NodeProcess process : cluster.processesByNodeId.values()) {
                process.startProcess(isNew);
            }
        } catch (IOException | RuntimeException e) {
            cluster.close();
            throw e;
        }
        return cluster;
    }

    public ClusterConfiguration getConfiguration() {
        return configuration;
    }

    public Path getConfigurationFile() {
        return configuration.file();
    }

    /** Returns the process id of each running or paused node by node name. */
    public Map<String, Long> getProcessIds() {
        Map<String, Long> processIds = new LinkedHashMap<>();
        for (NodeProcess process : processesByNodeId.values()) {
            process.getProcessId()
                    .ifPresent(id -> processIds.put(process.getNode().getName(), id));
        }
        return processIds;
    }

    /** Returns the bytes sent between sites so far, TLS overhead included. */
    public long getWanByteCount() {
        return emulators.stream().mapToLong(LinkEmulator::getRelayedByteCount).sum();
    }

    /** Returns a description, with the end of the log, of each node exit that no fault asked for. */
    public List<String> getFailures() {
        List<String> failures = new ArrayList<>(earlierFailures);
        processesByNodeId.values().forEach(process -> process.getFailure().ifPresent(failures::add));
        return failures.stream().distinct().toList();
    }

    /**
     * Waits until every node that has not been killed reports ready.
     *
     * @throws IllegalStateException if a node exits, or is not ready within {@code timeout}
     */
    public void waitUntilReady(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            List<String> pendingNodes = describePendingNodes();
            List<String> failures = getFailures();
            if (!failures.isEmpty()) {
                throw new IllegalStateException(failures.getFirst());
            }
            if (pendingNodes.isEmpty()) {
                return;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("nodes are not ready after " + timeout.toSeconds() + " s: "
                        + pendingNodes + "; see " + configuration.file().resolveSibling("logs"));
            }
            Thread.sleep(READINESS_POLL_INTERVAL);
        }
    }

    /** Prepares the empty data directory of a stopped node for {@code incarnation} of its site. */
    public void bootstrapNode(String nodeName, int incarnation) throws IOException {
        SupervisedNode.createProcess(configuration, nodeName).bootstrapNode(incarnation);
    }

    /** Applies {@code fault} and returns when it is in effect. A restarted node is not yet ready at that point. */
    public void applyFault(Fault fault) {
        try {
            switch (fault.kind()) {
                case KILL -> getTarget(fault).killProcess();
                case REBOOT -> getTarget(fault).rebootHost();
                case RESTART -> getTarget(fault).startProcess(false);
                case WIPE -> getTarget(fault).wipeDisk();
                case PAUSE -> getTarget(fault).pauseProcess();
                case RESUME -> getTarget(fault).resumeProcess();
                case SAVE_DISK -> getTarget(fault).saveDisk();
                case RESTORE_DISK -> getTarget(fault).restoreDisk();
                case CLOCK_OFFSET -> getTarget(fault).setClockOffset(fault.value());
                case PARTITION, HEAL -> applyLinkFault(fault);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot apply '" + fault + "': " + e, e);
        }
    }

    /** Kills the nodes and waits for them to exit. The directory stays, and a later start resumes from it. */
    @Override
    public void close() {
        killNodes();
        emulators.forEach(LinkEmulator::close);
        ports.close();
    }

    /** Kills all nodes at once, and waits for them to exit. */
    public void killNodes() {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (NodeProcess process : processesByNodeId.values()) {
                process.getFailure().ifPresent(earlierFailures::add);
                executor.execute(process::killProcess);
            }
        }
    }

    private static LocalCluster createCluster(LocalClusterOptions options, boolean isNew) throws IOException {
        PortReservation ports = new PortReservation();
        try {
            ClusterConfiguration configuration = isNew
                    ? LocalClusterFile.writeFiles(options, ports)
                    : ClusterConfiguration.read(options.directory().resolve(ClusterConfiguration.FILE_NAME));
            for (NodeConfiguration node : configuration.nodes()) {
                ports.reserveNodePorts(node.addresses());
            }
            return new LocalCluster(configuration, ports, options);
        } catch (IOException | RuntimeException e) {
            ports.close();
            throw e;
        }
    }

    private List<String> describePendingNodes() {
        List<String> descriptions = new ArrayList<>();
        for (String name : getProcessIds().keySet()) {
            Readiness readiness =
                    Readiness.queryNode(configuration.getNode(name).addresses());
            if (!readiness.ready()) {
                descriptions.add(name + ": " + readiness.description());
            }
        }
        return descriptions;
    }

    /** Also records a failure of the target, which killing or restarting it would hide. */
    private NodeProcess getTarget(Fault fault) {
        NodeProcess process = Objects.requireNonNull(
                processesByNodeId.get(configuration.getNode(fault.target()).nodeId()));
        process.getFailure().ifPresent(earlierFailures::add);
        return process;
    }

    private synchronized void applyLinkFault(Fault fault) {
        if (fault.kind() == Fault.Kind.PARTITION) {
            cutDirections.addAll(fault.getLinkDirections());
        } else {
            cutDirections.removeAll(fault.getLinkDirections());
        }
        emulators.forEach(emulator -> emulator.setCutDirections(cutDirections));
    }

    /** Starts one emulator for each pair of sites, on the addresses that the cluster file routes them through. */
    private void startEmulators(Duration oneWayDelay) throws IOException {
        Map<Set<Integer>, List<LinkEmulator.Route>> routesByLink = new HashMap<>();
        for (NodeConfiguration node : configuration.nodes()) {
            for (int sourceSite : node.addresses().peerAddressesBySite().keySet()) {
                routesByLink
                        .computeIfAbsent(Set.of(sourceSite, node.getSite()), _ -> new ArrayList<>())
                        .add(new LinkEmulator.Route(
                                new LinkDirection(sourceSite, node.getSite()),
                                node.addresses().getPeerAddress(sourceSite),
                                node.addresses().getPeerAddress(node.getSite())));
            }
        }
        for (List<LinkEmulator.Route> routes : routesByLink.values()) {
            emulators.add(new LinkEmulator(routes, oneWayDelay));
        }
    }
}
