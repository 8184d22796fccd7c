package dev.mulberry.cli.testbed;

import dev.mulberry.engine.settings.PolicySettings;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.testbed.bench.Benchmark;
import dev.mulberry.testbed.bench.LoadOptions;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import dev.mulberry.testbed.load.GeneratorPartition;
import dev.mulberry.testbed.record.Schedule;
import dev.mulberry.testbed.report.RunReport;
import dev.mulberry.testbed.schedule.FaultSchedule;
import dev.mulberry.testbed.schedule.TraceReader;
import dev.mulberry.testbed.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Applies load and faults to a cluster, checks every answer and writes the report. */
@Command(
        name = "bench",
        sortOptions = false,
        description = "Apply load and faults, check every answer and write a report. Exit 1 on any violation.")
public final class BenchCommand implements Callable<Integer> {
    private enum Switch {
        ON,
        OFF
    }

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "DIR",
            description = "Receives report.json, report.html and the logs of a local cluster.")
    private Path outputDirectory = Path.of("");

    @Mixin
    private WorkloadOptions workloadOptions = new WorkloadOptions();

    @Option(names = "--trace", paramLabel = "FILE", description = "Replay this trace.csv instead of a workload.")
    private @Nullable Path traceFile;

    @Option(names = "--faults", paramLabel = "FILE", description = "Apply this faults.csv to the local cluster.")
    private @Nullable Path faultsFile;

    @Option(
            names = "--shared-cpus",
            description = "Do not give each loop a CPU of its own; for a machine with other work.")
    private boolean sharedCpus;

    @Option(names = "--record", description = "Write fills.csv, and every request and response for 'check'.")
    private boolean keepRecord;

    @Mixin
    private LocalClusterShape clusterShape = new LocalClusterShape();

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "Use the running cluster of this cluster.toml instead of starting one.")
    private @Nullable Path configurationFile;

    @Option(
            names = "--generator",
            paramLabel = "NUMBER/COUNT",
            description = "Send one part of the load, such as 2/3. Needs --config and --start-at.")
    private String generator = "1/1";

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description = "Open at this time, such as 2030-01-31T09:30:00Z, instead of right after the set-up.")
    private @Nullable Instant openInstant;

    @Option(names = "--threads", paramLabel = "N", description = "Generator event loops. Default: from the rate.")
    private int threadCount;

    @Option(
            names = "--direct-to-leaders",
            description = "Send each request to the node that leads its shard at the set-up.")
    private boolean directToLeaders;

    @Option(
            names = "--schedule-ids",
            description =
                    "Send the workload's or trace's request ids instead of the client library's, as --config does.")
    private boolean sendsScheduleIds;

    @Option(names = "--no-warm-up", description = "Skip the generator's warm-up; its compilation then adds to latency.")
    private boolean skipWarmUp;

    @Option(
            names = "--venue-controls",
            description = "Give the accounts firms and turn on all venue controls, set so that they refuse nothing.")
    private boolean venueControls;

    @Option(names = "--policy", paramLabel = "NAME", description = "Set the venue's quota policy before the run.")
    private @Nullable String policy;

    @Option(names = "--reserve", paramLabel = "on|off", description = "Turn the parking of idle quota on or off.")
    private @Nullable Switch reserve;

    @Option(
            names = "--policy-setting",
            paramLabel = "KEY=VALUE",
            description = "Any other policy setting: park_idle_ms=500.")
    private Map<String, String> otherPolicySettings = new TreeMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        rejectCombinations("--trace", List.of("--workload", "--rate", "--duration", "--instruments", "--postings"));
        rejectCombinations(
                "--config", List.of("--faults", "--nodes-per-site", "--shards", "--base-port", "--node-setting"));
        if (GeneratorPartition.parse(generator).count() > 1 && (configurationFile == null || openInstant == null)) {
            throw new ParameterException(
                    spec.commandLine(), "--generator " + generator + " needs --config and --start-at");
        }
        RunReport report;
        if (configurationFile == null) {
            LocalClusterOptions cluster = clusterShape
                    .createBuilder(outputDirectory.resolve("cluster"))
                    .generatorCpuCount(sharedCpus ? 0 : chooseGeneratorCpuCount())
                    .build();
            FaultSchedule faults = faultsFile == null ? FaultSchedule.EMPTY : FaultSchedule.read(faultsFile, cluster);
            report = createBenchmark(cluster.siteCount()).runOnNewCluster(cluster, faults);
        } else {
            ClusterConfiguration configuration = ClusterConfiguration.read(configurationFile);
            report = createBenchmark(configuration.topology().getSiteCount()).runOnExistingCluster(configuration);
        }
        return CheckCommand.printReport(spec, report, outputDirectory);
    }

    /** A few connections batch their requests, so they need half as many threads as a connection per account does. */
    private int chooseGeneratorCpuCount() {
        int cpuCount = Runtime.getRuntime().availableProcessors();
        if (threadCount > 0) {
            return threadCount;
        }
        return Math.max(1, workloadOptions.getConnectionCount() <= cpuCount ? Math.ceilDiv(cpuCount, 8) : cpuCount / 4);
    }

    private void rejectCombinations(String option, List<String> incompatibleOptions) {
        var parsed = spec.commandLine().getParseResult();
        for (String other : incompatibleOptions) {
            if (parsed.hasMatchedOption(option) && parsed.hasMatchedOption(other)) {
                throw new ParameterException(spec.commandLine(), other + " cannot be combined with " + option);
            }
        }
    }

    private Benchmark createBenchmark(int siteCount) throws IOException {
        String title;
        CompletableFuture<Schedule> schedule;
        if (traceFile == null) {
            Workload workload = workloadOptions.buildWorkload(siteCount);
            title = workload.formatTitle();
            schedule = CompletableFuture.supplyAsync(() -> Schedule.generate(workload));
        } else {
            title = "trace " + traceFile.getFileName();
            schedule = CompletableFuture.completedFuture(TraceReader.readTrace(traceFile, siteCount));
        }
        Map<String, String> policySettings = collectPolicySettings();
        LoadOptions load = new LoadOptions(
                title
                        + (venueControls ? ", venue controls" : "")
                        + (policySettings.isEmpty() ? "" : ", " + policySettings),
                GeneratorPartition.parse(generator),
                openInstant,
                threadCount,
                directToLeaders,
                /* mayGenerateIds= */ !sendsScheduleIds && configurationFile == null,
                /* cancelEarlierPostings= */ traceFile == null,
                venueControls,
                policySettings);
        return new Benchmark(
                schedule,
                load,
                outputDirectory,
                keepRecord,
                !skipWarmUp,
                spec.commandLine().getErr()::println);
    }

    private Map<String, String> collectPolicySettings() {
        Map<String, String> settings = new TreeMap<>(otherPolicySettings);
        if (policy != null) {
            settings.put("policy", policy);
        }
        if (reserve != null) {
            settings.putIfAbsent(
                    "park_percent", Integer.toString(reserve == Switch.ON ? PolicySettings.DEFAULT.parkPercent() : 0));
        }
        return settings;
    }
}
