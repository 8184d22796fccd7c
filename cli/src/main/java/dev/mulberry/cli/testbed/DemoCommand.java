package dev.mulberry.cli.testbed;

import dev.mulberry.protocol.Protocol;
import dev.mulberry.testbed.bench.Benchmark;
import dev.mulberry.testbed.bench.LoadOptions;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import dev.mulberry.testbed.record.Schedule;
import dev.mulberry.testbed.report.RunReport;
import dev.mulberry.testbed.schedule.FaultSchedule;
import dev.mulberry.testbed.workload.Population;
import dev.mulberry.testbed.workload.Workload;
import dev.mulberry.testbed.workload.WorkloadKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A short {@code open} workload, scaled to the machine. */
@Command(
        name = "demo",
        description = "Trade through a short market open on three local sites. Exit 0 if every answer was right.")
public final class DemoCommand implements Callable<Integer> {
    /** Long enough for the hot instrument's demand to visit all three sites. */
    private static final Duration DURATION = Duration.ofSeconds(12);

    /** Nine idle nodes and the generator occupy about this much, so only the cores beyond it add load. */
    private static final double RESERVED_CORES = 1.5;

    /** A smaller machine misses the latency target anyway, so it is spared the time. */
    private static final int MIN_WARM_UP_CORES = 18;

    private static final int ORDERS_PER_SECOND_PER_CORE = 1_000;
    private static final int SHARDS_PER_CORE = 12;
    private static final int ACCOUNTS_PER_CORE = 60;
    private static final int INSTRUMENTS_PER_CORE = 400;

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(names = "--output-directory", paramLabel = "DIR", description = "Default: ${DEFAULT-VALUE}.")
    private Path outputDirectory = Path.of(".mulberry", "demo");

    @Override
    public Integer call() throws IOException, InterruptedException {
        double cores = Math.clamp(Runtime.getRuntime().availableProcessors() - RESERVED_CORES, 0.25, 20);
        LocalClusterOptions cluster = LocalClusterOptions.builder(outputDirectory.resolve("cluster"))
                .shardCount(Math.min(Protocol.MAX_SHARD_COUNT, (int) (cores * SHARDS_PER_CORE)))
                .build();
        Population population = Population.create(
                cluster.siteCount(), (int) (cores * ACCOUNTS_PER_CORE), (int) (cores * INSTRUMENTS_PER_CORE));
        Workload workload =
                new Workload(WorkloadKind.OPEN, cores * ORDERS_PER_SECOND_PER_CORE, DURATION, 1, population);
        Benchmark benchmark = new Benchmark(
                CompletableFuture.supplyAsync(() -> Schedule.generate(workload)),
                LoadOptions.createDefault(workload.formatTitle()),
                outputDirectory,
                /* keepRecord= */ false,
                /* warmUp= */ cores >= MIN_WARM_UP_CORES,
                spec.commandLine().getErr()::println);
        RunReport report = benchmark.runOnNewCluster(cluster, FaultSchedule.EMPTY);
        return CheckCommand.printReport(spec, report, outputDirectory);
    }
}
