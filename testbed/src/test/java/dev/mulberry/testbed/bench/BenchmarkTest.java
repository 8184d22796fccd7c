package dev.mulberry.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.mulberry.server.trace.EventKind;
import dev.mulberry.testbed.cluster.Fault;
import dev.mulberry.testbed.cluster.LocalClusterOptions;
import dev.mulberry.testbed.record.RecordFiles;
import dev.mulberry.testbed.record.RunRecord;
import dev.mulberry.testbed.record.Schedule;
import dev.mulberry.testbed.record.Trace;
import dev.mulberry.testbed.report.RunReport;
import dev.mulberry.testbed.schedule.FaultSchedule;
import dev.mulberry.testbed.schedule.FaultSchedule.TimedFault;
import dev.mulberry.testbed.workload.Population;
import dev.mulberry.testbed.workload.Workload;
import dev.mulberry.testbed.workload.WorkloadKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the whole benchmark against real node processes, one per site. */
class BenchmarkTest {
    private static final FaultSchedule PARTITION = new FaultSchedule(List.of(
            new TimedFault(500, new Fault(Fault.Kind.PARTITION, "c")),
            new TimedFault(1_500, new Fault(Fault.Kind.HEAL, "c"))));

    @TempDir
    private Path outputDirectory;

    @Test
    void answersEveryRequestThroughAPartitionAndChecksTheSameFromItsRecord() throws IOException, InterruptedException {
        RunReport report = runBenchmark();

        JsonNode json = new ObjectMapper()
                .readTree(outputDirectory.resolve("report.json").toFile());
        assertThat(report.hasViolations()).as(report.formatSummary()).isFalse();
        assertThat(json.get("unanswered_count").asLong()).isZero();
        assertThat(json.get("request_id_offset").asLong()).isZero();
        assertThat(json.get("filled_order_count").asLong()).isPositive();
        assertThat(json.get("history_digests")).hasSize(3).containsOnly(json.at("/history_digests/a"));
        try (RunRecord record = RecordFiles.readRecord(List.of(outputDirectory))) {
            assertThat(RunReport.create(record, /* keepFills= */ false).formatJson())
                    .isEqualTo(report.formatJson());
        }
    }

    @Test
    void tracesAPausedNodeAndAttributesEverySlowFill() throws IOException, InterruptedException {
        runBenchmark(new FaultSchedule(List.of(
                new TimedFault(200, new Fault(Fault.Kind.PAUSE, "b1")),
                new TimedFault(1_700, new Fault(Fault.Kind.RESUME, "b1")))));

        try (RunRecord record = RecordFiles.readRecord(List.of(outputDirectory))) {
            Trace trace = Objects.requireNonNull(
                    record.generators().getFirst().observations().trace());
            assertThat(trace.events())
                    .anyMatch(event -> event.thread().equals("b1/shard-0")
                            && event.kind() == EventKind.STALL
                            && event.durationUs() - event.cpuUs() > 400_000);
        }
        JsonNode slowFills = new ObjectMapper()
                .readTree(outputDirectory.resolve("report.json").toFile())
                .get("slow_fills");
        assertThat(slowFills.at("/over_5_ms/count").asInt()).isPositive();
        assertThat(Files.readAllLines(outputDirectory.resolve("slow-fills.csv")))
                .hasSize(1 + slowFills.at("/over_5_ms/count").asInt());
    }

    @Test
    void neverOverwritesAClusterThatItDidNotCreate() throws IOException {
        Path data = Files.createDirectories(outputDirectory.resolve("cluster/data"));
        assertThatIllegalArgumentException()
                .isThrownBy(this::runBenchmark)
                .withMessageContaining("not created by bench");
        assertThat(data).exists();
    }

    private RunReport runBenchmark() throws IOException, InterruptedException {
        return runBenchmark(PARTITION);
    }

    private RunReport runBenchmark(FaultSchedule faults) throws IOException, InterruptedException {
        Workload workload =
                new Workload(WorkloadKind.QUOTES, 100, Duration.ofSeconds(2), 1, Population.create(3, 24, 20));
        LocalClusterOptions cluster = LocalClusterOptions.builder(outputDirectory.resolve("cluster"))
                .nodesPerSite(1)
                .replicaCount(1)
                .shardCount(2)
                .nodeSetting("cores", "1")
                .build();
        return new Benchmark(
                        CompletableFuture.completedFuture(Schedule.generate(workload)),
                        LoadOptions.createDefault(workload.formatTitle()),
                        outputDirectory,
                        /* keepRecord= */ true,
                        /* warmUp= */ false,
                        _ -> {})
                .runOnNewCluster(cluster, faults);
    }
}
