package dev.mulberry.simulator.runtime;

import dev.mulberry.engine.state.NativeHeap;
import dev.mulberry.node.NodeConfig;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.reference.SecretHash;
import dev.mulberry.node.runtime.NodeId;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.shard.Shard;
import dev.mulberry.node.shard.ShardService;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The machines of all sites and the network between them. */
public final class Cluster {
    private static final long MAX_NATIVE_BYTES =
            (512L + 32L * Runtime.getRuntime().availableProcessors()) << 20;

    /** The secret of every account. */
    public static final String SECRET = "secret-of-every-simulated-account";

    private final SortedMap<Integer, SimulatedNode> nodesById = new TreeMap<>();
    private final int[] bootstrapCounts = new int[NodeId.MAX_SITE_COUNT];
    private final ClusterSettings settings;
    private final Scheduler scheduler;
    private final Recorder recorder;
    private final Network network;
    private final Function<Shard, List<ShardService>> observerFactory;
    private List<HostListener> hostListeners = List.of();
    private int sessionCount;

    /** Creates bootstrapped, stopped nodes. {@code observerFactory} attaches the checkers to each shard replica. */
    public Cluster(
            ClusterSettings settings,
            Scheduler scheduler,
            Recorder recorder,
            Function<Shard, List<ShardService>> observerFactory) {
        if (NativeHeap.getUsedBytes() > MAX_NATIVE_BYTES) {
            // The engines of earlier clusters take little heap, so the collector would free their native memory too
            // late.
            System.gc();
        }
        this.settings = settings;
        this.scheduler = scheduler;
        this.recorder = recorder;
        this.observerFactory = observerFactory;
        network = new Network(scheduler, this::findProcess);
        Topology topology = settings.createTopology();
        topology.getNodeIds().forEach(nodeId -> createNode(nodeId, topology));
        IntStream.range(0, settings.getSiteCount()).forEach(this::bootstrapSite);
    }

    /** Stops the nodes of {@code site} and gives them the disks of its next incarnation. */
    public void bootstrapSite(int site) {
        // A generator of its own leaves the seed's schedule independent of the number of bootstraps.
        SiteIdentity identity =
                SiteIdentity.generate(bootstrapCounts[site]++, new SplittableRandom(scheduler.getSeed()));
        getNodes(site).forEach(node -> node.bootstrap(identity));
    }

    /** Call it before any node starts. */
    public void setHostListeners(HostListener... listeners) {
        hostListeners = List.of(listeners);
    }

    public ClusterSettings getSettings() {
        return settings;
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public Recorder getRecorder() {
        return recorder;
    }

    public Network getNetwork() {
        return network;
    }

    public SimulatedNode getNode(int nodeId) {
        return Objects.requireNonNull(nodesById.get(nodeId), () -> "no node " + NodeId.formatName(nodeId));
    }

    public List<SimulatedNode> getNodes() {
        return List.copyOf(nodesById.values());
    }

    public List<SimulatedNode> getNodes(int site) {
        return nodesById.values().stream()
                .filter(node -> node.getSite() == site)
                .toList();
    }

    /** Returns the running node that leads the shard at {@code site} in the highest term. */
    public Optional<SimulatedNode> findLeader(int site, int shardId) {
        return getNodes(site).stream()
                .filter(node -> node.isRunning() && node.getShard(shardId).isLeader())
                .max(Comparator.comparingLong(
                        node -> node.getShard(shardId).getRaftGroup().getTerm()));
    }

    /** Returns the recorded counts together with the counters of all node processes, past and present. */
    public SortedMap<String, Long> getCoverage() {
        SortedMap<String, Long> counts = recorder.getCounts();
        for (SimulatedNode node : nodesById.values()) {
            counts.merge(
                    "disk.archived_segments",
                    (long) node.getDisk().listPaths("archive/").size(),
                    Long::sum);
            if (node.isRunning()) {
                node.getCounters().forEach((name, count) -> counts.merge(name, count, Long::sum));
            }
        }
        counts.put("simulator.steps", scheduler.getScheduledCount());
        return counts;
    }

    /** Writes the state of every replica and site link to the trace. */
    public void traceStatuses() {
        for (SimulatedNode node : nodesById.values()) {
            if (node.isRunning()) {
                node.getNode()
                        .getReplicaStatuses()
                        .getStatuses()
                        .forEach(status -> recorder.recordOccurrence("status", node, status));
                node.getNode()
                        .getSiteLinks()
                        .getStatuses()
                        .forEach(status -> recorder.recordOccurrence("status", node, status));
            }
        }
    }

    List<HostListener> getHostListeners() {
        return hostListeners;
    }

    List<ShardService> createObservers(Shard shard) {
        return observerFactory.apply(shard);
    }

    void sendResets(SimulatedNode source) {
        for (SimulatedNode peer : nodesById.values()) {
            NodeProcess process = peer.getProcess();
            if (process != null && !peer.equals(source)) {
                network.sendReset(source.getId(), process);
            }
        }
    }

    private void createNode(int nodeId, Topology topology) {
        NodeConfig config = new NodeConfig(nodeId, topology, settings.nodeSettings(), SecretHash.hashSecret(SECRET));
        SimulatedNode node = new SimulatedNode(this, config);
        nodesById.put(nodeId, node);
    }

    private @Nullable NodeProcess findProcess(int nodeId) {
        SimulatedNode node = nodesById.get(nodeId);
        return node == null ? null : node.getProcess();
    }

    int takeSessionNumber() {
        return sessionCount++;
    }
}
