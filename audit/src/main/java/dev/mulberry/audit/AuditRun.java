package dev.mulberry.audit;

import dev.mulberry.audit.check.Findings;
import dev.mulberry.audit.check.Rule;
import dev.mulberry.audit.record.ArchiveRead;
import dev.mulberry.audit.record.ExportRecord;
import dev.mulberry.audit.record.FixLog;
import dev.mulberry.audit.record.InstrumentRecord;
import dev.mulberry.audit.record.PlacementStep;
import dev.mulberry.audit.record.ShardRecord;
import dev.mulberry.audit.recorder.ExportRecorder;
import dev.mulberry.audit.recorder.FixRecorder;
import dev.mulberry.audit.recorder.InstrumentRecorder;
import dev.mulberry.audit.recorder.Recorder;
import dev.mulberry.audit.recorder.RetentionRecorder;
import dev.mulberry.client.model.AccountDefinition;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The recorders of one run, from the start of the load to the printed findings. The caller applies the faults. */
final class AuditRun implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AuditRun.class);
    private static final int CHECK_THREAD_COUNT =
            Math.min(16, Runtime.getRuntime().availableProcessors());

    private final ClusterConfiguration cluster;
    private final long seed;
    private final Recorder recorder;
    private final @Nullable RetentionRecorder retention;
    private final Findings findings = new Findings();
    private final ObservationCounts counts = new ObservationCounts();
    private final AtomicInteger readShardCount = new AtomicInteger();
    private @Nullable FixRecorder fix;
    private @Nullable ExportRecorder export;
    private @Nullable InstrumentRecorder instrumentLoad;
    private @Nullable InstrumentRecord instrumentRecord;
    private Map<Integer, List<ExportRecord.Row>> followedRowsByShard = Map.of();
    private Instant loadEnd = Instant.EPOCH;

    AuditRun(ClusterConfiguration cluster, long seed, @Nullable RetentionRecorder retention) throws IOException {
        this.cluster = cluster;
        this.seed = seed;
        this.retention = retention;
        recorder = new Recorder(cluster, seed);
    }

    Recorder getRecorder() {
        return recorder;
    }

    void startFixLoad(
            int site, Path directory, String gatewayClassPath, AccountDefinition copiedAccount, Duration duration)
            throws IOException, InterruptedException {
        fix = new FixRecorder(cluster, site, directory, gatewayClassPath, copiedAccount, seed);
        fix.startLoad(duration);
    }

    void startInstrumentLoad(Duration duration, boolean isUpgrade) throws IOException {
        instrumentLoad = new InstrumentRecorder(cluster, seed, duration, isUpgrade);
    }

    void startExports(Path directory, Duration duration) {
        export = new ExportRecorder(cluster, directory, duration);
    }

    void exportAtSite(int site) throws IOException, InterruptedException {
        if (export != null) {
            var _ = export.continueSeries(site);
        }
    }

    void checkPlacementStep(PlacementStep step) {
        findings.checkPlacementStep(step);
    }

    void moveFixGateway(int site) throws IOException {
        if (fix != null) {
            fix.moveToSite(site);
        }
    }

    void startLoad(int requestsPerSecond, Duration duration) {
        LOG.info("Sending {} requests/s for {} s with seed {}", requestsPerSecond, duration.toSeconds(), seed);
        recorder.startLoad(requestsPerSecond, duration);
        loadEnd = Instant.now().plus(duration);
    }

    /**
     * Waits for the end of the load, prints the findings, and returns whether every rule held and each of
     * {@code expectedRules} made a check.
     */
    boolean checkRecord(List<Integer> liveSites, Set<Rule> expectedRules)
            throws IOException, InterruptedException, ExecutionException {
        Thread.sleep(Duration.between(Instant.now(), loadEnd));
        if (fix != null) {
            fix.finishLoad();
        }
        recorder.finishLoad(liveSites);
        instrumentRecord = instrumentLoad == null ? null : instrumentLoad.finishLoad(liveSites.getFirst());
        if (instrumentRecord != null) {
            recorder.getIncidents()
                    .delistedInstrumentIds()
                    .add(instrumentRecord.instrument().id());
        }
        ExportRecord exported = export == null ? null : export.finishSeries(liveSites);
        if (exported != null) {
            findings.checkExportFiles(exported);
        }
        if (export != null) {
            followedRowsByShard = export.finishFollowing(liveSites.getLast());
        }
        LOG.info("Reading the history of sites {}, and checking the record", liveSites);
        try (ExecutorService executor = Executors.newFixedThreadPool(CHECK_THREAD_COUNT)) {
            List<Callable<Integer>> checks = IntStream.range(0, recorder.getShardCount())
                    .<Callable<Integer>>mapToObj(shard -> () -> {
                        checkShard(shard, liveSites, exported);
                        return shard;
                    })
                    .toList();
            for (Future<Integer> check : executor.invokeAll(checks)) {
                check.get();
            }
        }
        findings.checkDailyLimits(recorder.getIncidents().controls());
        if (retention != null) {
            List<ArchiveRead> reads = retention.readExpiredHistory(liveSites);
            reads.forEach(counts::addArchiveRead);
            findings.checkArchiveReads(reads);
        }
        System.out.print(counts.formatTable() + findings.formatReport());
        List<Rule> uncheckedRules = findings.findUncheckedRules(expectedRules);
        if (!uncheckedRules.isEmpty()) {
            System.out.println("These rules made no check, so the run does not show them: " + uncheckedRules);
        }
        return findings.getViolatedRules().isEmpty() && uncheckedRules.isEmpty();
    }

    @Override
    public void close() {
        if (fix != null) {
            fix.close();
        }
        if (instrumentLoad != null) {
            instrumentLoad.close();
        }
        recorder.close();
    }

    private void checkShard(int shard, List<Integer> liveSites, @Nullable ExportRecord exported)
            throws InterruptedException, ExecutionException {
        ShardRecord shardRecord = recorder.readShardRecord(shard, liveSites);
        if (readShardCount.incrementAndGet() == recorder.getShardCount()) {
            LOG.info("The history has been read, and the cluster is no longer needed");
        }
        counts.addShard(shardRecord);
        findings.checkShard(shardRecord);
        if (instrumentRecord != null) {
            findings.checkInstrument(instrumentRecord, shardRecord.history());
        }
        if (fix != null) {
            for (FixLog session : fix.listLogs(shard)) {
                counts.addFixSession(session);
                findings.checkFixSession(session, shardRecord.history());
            }
            fix.listDropCopyLogs().forEach(session -> findings.checkDropCopy(session, shard, shardRecord.history()));
        }
        if (exported != null) {
            findings.checkFollowedRows(followedRowsByShard.getOrDefault(shard, List.of()), shardRecord.history());
            findings.checkExportedRows(exported.rowsByShard().getOrDefault(shard, List.of()), shardRecord.history());
        }
    }
}
