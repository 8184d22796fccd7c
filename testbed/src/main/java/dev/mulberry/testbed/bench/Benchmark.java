package dev.mulberry.testbed.bench;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.testbed.cluster.LocalCluster;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import dev.mulberry.testbed.record.RecordFiles;
import dev.mulberry.testbed.record.RunRecord;
import dev.mulberry.testbed.record.Schedule;
import dev.mulberry.testbed.report.RunReport;
import dev.mulberry.testbed.schedule.FaultSchedule;
import dev.mulberry.testbed.workload.Population;
import dev.mulberry.testbed.workload.Workload;
import dev.mulberry.testbed.workload.WorkloadKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/**
 * The entry point of {@code bench} and {@code demo}.
 *
 * @param schedule a future, so that a large workload is generated while the cluster starts
 * @param keepRecord whether to write {@code fills.csv} and the record for {@code check}
 * @param warmUp whether to compile the generator's own code against a throwaway cluster first
 * @param console receives progress lines, from several threads
 */
public record Benchmark(
        CompletableFuture<Schedule> schedule,
        LoadOptions load,
        Path outputDirectory,
        boolean keepRecord,
        boolean warmUp,
        Consumer<String> console) {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(5);
    private static final int WARM_UP_ORDERS_PER_SECOND = 10_000;

    /** Marks a cluster directory as disposable, so that an output directory never overwrites a user's own cluster. */
    private static final String MARKER_FILE_NAME = "created-by-bench";

    /** Starts a new cluster, runs against it and stops it. Its logs stay, and its data too if a promise was broken. */
    public RunReport runOnNewCluster(LocalClusterOptions options, FaultSchedule faults)
            throws IOException, InterruptedException {
        prepareClusterDirectory(options.directory());
        console.accept("Starting " + options.getNodeIds().size() + " nodes in " + options.directory());
        RunReport report;
        try (LocalCluster cluster = LocalCluster.start(options)) {
            warmUpGenerator(options.siteCount());
            cluster.waitUntilReady(START_TIMEOUT);
            RunRecord record = recordLocalRun(new LocalTarget(cluster, options, faults, console));
            // The kernel takes seconds to free the nodes' memory, which the check need not wait for.
            Thread shutdown = Thread.ofPlatform().name("cluster-shutdown").start(cluster::killNodes);
            report = writeResults(record);
            shutdown.join();
        }
        if (!report.hasViolations()) {
            deleteInParallel(options.directory().resolve("data"));
        }
        return report;
    }

    public RunReport runOnExistingCluster(ClusterConfiguration configuration) throws IOException, InterruptedException {
        Files.createDirectories(outputDirectory);
        warmUpGenerator(configuration.topology().getSiteCount());
        return writeResults(LoadRun.recordRun(() -> configuration, schedule.join(), load, console));
    }

    private RunRecord recordLocalRun(LocalTarget target) throws IOException, InterruptedException {
        try {
            return LoadRun.recordRun(target, schedule.join(), load, console);
        } catch (RuntimeException e) {
            // A node's exit is the cause, and the timeout that the client then sees only a symptom.
            throw target.cluster().getFailures().isEmpty()
                    ? e
                    : new IllegalStateException(target.cluster().getFailures().getFirst(), e);
        }
    }

    /** The measured cluster must see no traffic before the open, so the warm-up has a small cluster of its own. */
    private void warmUpGenerator(int siteCount) throws IOException, InterruptedException {
        if (!warmUp) {
            return;
        }
        console.accept("Warming up the load generator on a separate cluster");
        LocalClusterOptions options = LocalClusterOptions.builder(outputDirectory.resolve("warm-up-cluster"))
                .siteCount(siteCount)
                .nodesPerSite(1)
                .replicaCount(1)
                .shardCount(4)
                .nodeSetting("cores", "1")
                .nodeSetting("log_mib", "64")
                .build();
        Workload workload = new Workload(
                WorkloadKind.BURSTY,
                WARM_UP_ORDERS_PER_SECOND,
                WARM_UP_DURATION,
                0,
                Population.create(siteCount, /* accountCount= */ 300, /* instrumentCount= */ 500));
        prepareClusterDirectory(options.directory());
        try (LocalCluster cluster = LocalCluster.start(options)) {
            cluster.waitUntilReady(START_TIMEOUT);
            LocalTarget target = new LocalTarget(cluster, options, FaultSchedule.EMPTY, console);
            LoadRun.recordRun(target, Schedule.generate(workload), load.toWarmUpOptions(), _ -> {})
                    .close();
        }
        IoUtil.delete(options.directory().toFile(), /* ignoreFailures= */ false);
    }

    private RunReport writeResults(RunRecord record) throws IOException {
        try (record) {

            console.accept("Checking every answer");
            RunReport report = RunReport.create(record, keepRecord);
            report.writeFiles(outputDirectory);
            if (keepRecord || report.hasViolations()) {
                console.accept("Writing the record");
                RecordFiles.writeRecord(record, outputDirectory);
            }
            return report;
        }
    }

    private static void prepareClusterDirectory(Path directory) throws IOException {
        if (Files.exists(directory) && !Files.exists(directory.resolve(MARKER_FILE_NAME))) {
            throw new IllegalArgumentException(
                    directory + " exists and was not created by bench; choose another output directory");
        }
        IoUtil.delete(directory.toFile(), /* ignoreFailures= */ false);
        Files.createFile(Files.createDirectories(directory).resolve(MARKER_FILE_NAME));
    }

    private static void deleteInParallel(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            entries.toList().parallelStream()
                    .forEach(entry -> IoUtil.delete(entry.toFile(), /* ignoreFailures= */ false));
        }
        Files.delete(directory);
    }
}
