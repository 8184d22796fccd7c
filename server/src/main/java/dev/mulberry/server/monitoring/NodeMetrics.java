package dev.mulberry.server.monitoring;

import dev.mulberry.clock.ClockStatus;
import dev.mulberry.engine.state.NativeHeap;
import dev.mulberry.node.Node;
import dev.mulberry.node.replica.ReplicaStatus;
import dev.mulberry.node.replica.StorageFault;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.LoopRole;
import dev.mulberry.node.runtime.NodeContext;
import dev.mulberry.node.runtime.Stage;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.server.node.NodeServer;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Reads a node's counters and published status at each scrape. No loop does any work for it. */
public final class NodeMetrics implements MultiCollector {
    static final String PREFIX = "mulberry_";

    private final CounterMetrics counters = new CounterMetrics();
    private final NodeServer server;
    private final Node node;
    private final Path dataDirectory;
    private final List<DurationMetric> loopIterations;
    private final List<DurationMetric> stages;
    private final List<DurationMetric> logCommits;
    private final List<DurationMetric> fillLatencies;

    public NodeMetrics(NodeServer server, Path dataDirectory) {
        this.server = server;
        this.node = server.getNode();
        this.dataDirectory = dataDirectory;
        loopIterations = server.getLoops().getThreads().stream()
                .map(thread -> new DurationMetric(
                        Labels.of("loop", Address.formatAddress(thread.getAddress())),
                        thread.getTimings()::takeIterationMicros))
                .toList();
        stages = server.getLoops().getThreads().stream()
                .filter(thread -> Address.getRole(thread.getAddress()) == LoopRole.SHARD)
                .flatMap(thread -> Arrays.stream(Stage.values())
                        .filter(stage -> stage != Stage.LOCAL_FILL)
                        .map(stage -> new DurationMetric(
                                Labels.of(
                                        "loop",
                                        Address.formatAddress(thread.getAddress()),
                                        "stage",
                                        stage.name().toLowerCase(Locale.ROOT)),
                                () -> thread.getTimings().takeStageMicros(stage))))
                .toList();
        fillLatencies = server.getLoops().getThreads().stream()
                .filter(thread -> Address.getRole(thread.getAddress()) == LoopRole.GATEWAY)
                .map(thread -> new DurationMetric(
                        Labels.of("loop", Address.formatAddress(thread.getAddress())),
                        () -> thread.getTimings().takeStageMicros(Stage.LOCAL_FILL)))
                .toList();
        logCommits = List.of(new DurationMetric(Labels.EMPTY, server.getLogWriter()::takeCommitMicros));
    }

    @Override
    public MetricSnapshots collect() {
        List<MetricSnapshot> metrics = new ArrayList<>(collectNodeGauges());
        metrics.addAll(collectReplicaGauges());
        metrics.add(collectStorageFaults());
        metrics.add(createHistogram("loop_iteration_seconds", "Busy time of one iteration", loopIterations));
        metrics.add(createHistogram("stage_seconds", "Duration of one stage of the order path", stages));
        metrics.add(createHistogram("log_commit_seconds", "Time to write and sync one batch", logCommits));
        metrics.add(
                createHistogram("fill_latency_seconds", "From an order's arrival to its fill report", fillLatencies));
        metrics.addAll(new SiteLinkMetrics(node.getSiteLinks().getStatuses()).collectMetrics());
        metrics.addAll(counters.collectMetrics(node.getContext().getCounters().getValues()));
        return new MetricSnapshots(metrics);
    }

    private List<MetricSnapshot> collectNodeGauges() {
        NodeContext context = node.getContext();
        ClockStatus clock = context.getClockGuard().getStatus();
        double expirySeconds = (double) server.getTls().certificateExpiry().getEpochSecond();
        double usableBytes = (double) dataDirectory.toFile().getUsableSpace();
        return List.of(
                createGauge(
                        "groups",
                        "The site's shards and its control group",
                        context.getTopology().getGroups().length),
                createGauge(
                        "draining",
                        "1 if the node gives up its leaderships",
                        toNumber(context.getHealth().isDraining())),
                createGauge("client_connections", "Open client connections", server.getClientConnectionCount()),
                createGauge("clock_offset_seconds", "Wall time minus reference time", clock.offsetNanos() / 1e9),
                createGauge("clock_uncertainty_seconds", "Error of reference time", clock.uncertaintyNanos() / 1e9),
                createGauge("clock_may_stamp", "1 if the node passes the clock check", toNumber(clock.mayStamp())),
                createGauge("engine_rows", "Live postings, waiting orders and pending requests", (double)
                        context.getEngineMemory().getLiveRowCount()),
                createGauge("engine_row_limit", "The number of engine rows that engine_mib allows", (double)
                        context.getEngineMemory().getRowLimit()),
                createGauge("engine_memory_bytes", "Native memory that the engines' tables use", (double)
                        NativeHeap.getUsedBytes()),
                createGauge("disk_usable_bytes", "Free space for the data directory", usableBytes),
                createGauge(
                        "disk_nearly_full",
                        "1 if only cancels are accepted",
                        toNumber(context.getDisk().isDiskNearlyFull())),
                createGauge(
                        "certificate_expiry_timestamp_seconds", "End of the certificate's validity", expirySeconds));
    }

    private List<MetricSnapshot> collectReplicaGauges() {
        return List.of(
                createReplicaGauge("leader", "1 if the replica leads", replica -> toNumber(replica.leader())),
                createReplicaGauge("caught_up", "1 if it has recovered", replica -> toNumber(replica.isCaughtUp())),
                createReplicaGauge(
                        "awaiting_rollback_check",
                        "1 if it takes only cancels until the other sites answer",
                        replica -> toNumber(replica.awaitingRollbackCheck())),
                createReplicaGauge(
                        "awaiting_attestation",
                        "1 if its group has no majority of verified disks",
                        replica -> toNumber(replica.isAwaitingAttestation())),
                createReplicaGauge("applied_index", "Last applied log index", replica ->
                        (double) replica.raft().appliedIndex()));
    }

    private MetricSnapshot collectStorageFaults() {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name(PREFIX + "storage_fault")
                .help("1 while the node's storage has this fault");
        List<StorageFault.Kind> currentKinds = node.getReplicaStatuses().getStorageFaults().stream()
                .map(StorageFault::kind)
                .toList();
        for (StorageFault.Kind kind : StorageFault.Kind.values()) {
            gauge.dataPoint(new GaugeDataPointSnapshot(
                    toNumber(currentKinds.contains(kind)),
                    Labels.of("kind", kind.name().toLowerCase(Locale.ROOT)),
                    null));
        }
        return gauge.build();
    }

    private MetricSnapshot createReplicaGauge(String name, String help, ToDoubleFunction<ReplicaStatus> reader) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + "replica_" + name).help(help);
        for (ReplicaStatus replica : node.getReplicaStatuses().getStatuses()) {
            if (replica.member()) {
                String group = replica.group() == Topology.CONTROL_GROUP ? "control" : String.valueOf(replica.group());
                gauge.dataPoint(
                        new GaugeDataPointSnapshot(reader.applyAsDouble(replica), Labels.of("group", group), null));
            }
        }
        return gauge.build();
    }

    private static MetricSnapshot createGauge(String name, String help, double value) {
        return GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build();
    }

    private static MetricSnapshot createHistogram(String name, String help, List<DurationMetric> series) {
        HistogramSnapshot.Builder histogram =
                HistogramSnapshot.builder().name(PREFIX + name).help(help);
        series.forEach(metric -> histogram.dataPoint(metric.collectDataPoint()));
        return histogram.build();
    }

    private static double toNumber(boolean value) {
        return value ? 1 : 0;
    }
}
