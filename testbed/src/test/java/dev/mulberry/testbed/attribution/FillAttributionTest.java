package dev.mulberry.testbed.attribution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mulberry.testbed.record.Trace;
import dev.mulberry.testbed.record.TraceEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fill takes from 0 to 20 ms, from generator loop 0 through gateway a1 to leader a2. */
class FillAttributionTest {
    private static final long MILLIS = 1_000_000;
    private static final SlowFill FILL = new SlowFill(0, 5, 0, 7, 100, 0, MILLIS, 20 * MILLIS, true);

    private final StringBuilder lines = new StringBuilder();

    @Test
    void dividesTheLatencyIntoStages() throws IOException {
        addSlowCommit();

        FillAttribution attribution = attributeFill();

        assertThat(attribution.getNanosByStage())
                .containsExactly(
                        entry(PathStage.GENERATOR_LAG, MILLIS),
                        entry(PathStage.TO_GATEWAY, MILLIS),
                        entry(PathStage.TO_PROPOSAL, 2 * MILLIS),
                        entry(PathStage.COMMIT, 13 * MILLIS),
                        entry(PathStage.TO_REPORT, MILLIS),
                        entry(PathStage.TO_CLIENT, 2 * MILLIS));
        assertThat(attribution.getCause()).isEqualTo("stage:commit");
    }

    @Test
    void ignoresOneSlowReplicaOfThree() throws IOException {
        addSlowCommit();
        addEvent("a3/log", "log_write", 0, 50, "");
        addEvent("a3/shard-0", "stall", 0, 50, "");

        assertThat(attributeFill().getCause()).isEqualTo("stage:commit");
    }

    @Test
    void attributesACommitToTheReplicaThatCompletedTheMajority() throws IOException {
        addSlowCommit();
        addEvent("a3/shard-0", "stall", 0, 50, "");
        addEvent("a1/log", "log_write", 5, 16, "");

        FillAttribution attribution = attributeFill();

        assertThat(attribution.getCause()).isEqualTo("follower:log_write");
        assertThat(attribution.getNanosByCause()).contains(entry("follower:log_write", 11 * MILLIS));
    }

    @Test
    void attributesLogWritesThatAStalledLeaderNoticedLateToItsLoop() throws IOException {
        addSlowCommit();
        Stream.of("a1", "a2", "a3").forEach(node -> addEvent(node + "/log", "log_write", 4, 17, ""));
        addEvent("a2/shard-0", "stall", 5, 17, "");

        assertThat(attributeFill().getCause()).isEqualTo("leader:host");
    }

    @Test
    void ignoresStallsOfThreadsThatDidNotHoldTheOrder() throws IOException {
        addSlowCommit();
        addEvent("a1/gateway-0", "stall", 4, 17, "");
        addEvent("generator/loop-0", "stall", 4, 17, "");
        addEvent("generator/loop-1", "stall", 0, 20, "");
        addEvent("b2/shard-0", "stall", 0, 20, "");

        assertThat(attributeFill().getNanosByCause().keySet()).allMatch(cause -> cause.startsWith("stage:"));
    }

    @Test
    void ignoresTheEntriesOfOtherEvents() throws IOException {
        addEvent("a1/gateway-0", "fill", 2, 18, ",'shard':7,'index':100");
        addEvent("a2/shard-0", "entry", 3, 17, ",'shard':7,'first_index':101,'last_index':105");
        addEvent("a2/shard-0", "stall", 2, 17, "");

        FillAttribution attribution = attributeFill();

        assertThat(attribution.getNanosByStage()).contains(entry(PathStage.GATEWAY_AND_FEED, 16 * MILLIS));
        assertThat(attribution.getCause()).isEqualTo("leader:host");
    }

    @Test
    void leavesAFillUnattributedIfNothingOnItsPathWasRecorded() throws IOException {
        addEvent("a2/gateway-0", "stall", 0, 20, "");

        assertThat(attributeFill().getCause()).isEqualTo(FillAttribution.UNATTRIBUTED);
    }

    @ParameterizedTest
    @CsvSource({
        "14000, 0, 0, 1, 0, computing",
        "14000, 0, 0, 0, 1, page_fault",
        "1000, 12000, 0, 0, 0, run_queue",
        "0, 0, 14000, 1, 0, gc_pause",
        "1000, 1000, 0, 1, 0, blocked",
        "1000, 1000, 0, 0, 0, host"
    })
    void namesWhatTheSessionsGatewayDidBeforeItReadTheOrder(
            int cpuMicros, int runQueueMicros, int gcMicros, int blockCount, int faultCount, String expectedState)
            throws IOException {
        String counters = ",'cpu_us':%d,'run_queue_us':%d,'gc_pause_us':%d,'block_count':%d,'fault_count':%d"
                .formatted(cpuMicros, runQueueMicros, gcMicros, blockCount, faultCount);
        addEvent("a1/gateway-0", "stall", 2, 17, counters);

        assertThat(attributeFill().getCause()).isEqualTo("gateway:" + expectedState);
    }

    @Test
    void reportsTheDelayAndARowForEachFill(@TempDir Path directory) throws IOException {
        addEvent("generator/loop-0", "stall", 0, 19, ",'stage':'other','cpu_us':19000");
        SlowFill fastFill = new SlowFill(0, 5, 0, 7, 101, 30 * MILLIS, 30 * MILLIS, 34 * MILLIS, true);
        ObjectNode figures = JsonNodeFactory.instance.objectNode();

        SlowFillReport report = new SlowFillReport(createTrace(), List.of(FILL, fastFill));
        report.writeFigures(figures);
        report.writeCsv(directory.resolve("slow-fills.csv"));

        assertThat(figures.at("/slowest_percent/mean_ms").asDouble()).isEqualTo(12);
        assertThat(figures.at("/over_5_ms/causes/generator:computing/fill_share")
                        .asDouble())
                .isEqualTo(1);
        assertThat(figures.at("/costliest_delays/0/thread").asText()).isEqualTo("generator/loop-0");
        assertThat(Files.readAllLines(directory.resolve("slow-fills.csv")))
                .hasSize(2)
                .endsWith("0,a,7,100,20000,generator:computing,generator/loop-0,other,1000,,,,,,,19000");
    }

    @Test
    void samplesTheFillsOfAnOverloadedRun() throws IOException {
        SlowFill fill = new SlowFill(0, 5, 0, 7, 100, 0, 0, 1_000 * MILLIS, false);
        ObjectNode figures = JsonNodeFactory.instance.objectNode();

        new SlowFillReport(createTrace(), Collections.nCopies(12_000, fill)).writeFigures(figures);

        assertThat(figures.get("sample_interval").asInt()).isEqualTo(3);
        assertThat(figures.at("/over_5_ms/count").asInt()).isEqualTo(12_000);
        assertThat(figures.at("/over_5_ms/mean_ms").asDouble()).isEqualTo(1_000);
    }

    private void addSlowCommit() {
        addEvent("a1/gateway-0", "fill", 2, 18, ",'shard':7,'index':100");
        addEvent("a2/shard-0", "entry", 3, 17, ",'shard':7,'first_index':99,'last_index':101,'proposal_us':1000");
    }

    private void addEvent(String thread, String kind, long startMillis, long endMillis, String values) {
        lines.append("{'thread':'%s','kind':'%s','start_ns':%d,'duration_us':%d%s}\n"
                .formatted(thread, kind, startMillis * MILLIS, (endMillis - startMillis) * 1_000, values)
                .replace('\'', '"'));
    }

    private Trace createTrace() throws IOException {
        return new Trace(
                0,
                List.of("a1", "a2", "a3", "b1", "b2", "b3"),
                TraceEvent.parseLines(lines.toString()),
                Map.of(Trace.formatConnection(5, 0), new TreeSet<>(Set.of("a1"))));
    }

    private FillAttribution attributeFill() throws IOException {
        return new FillAttribution(FILL, new TraceIndex(createTrace()));
    }
}
