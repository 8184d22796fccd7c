package dev.mulberry.server.trace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.runtime.Stage;
import java.io.IOException;
import java.io.StringWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LoopTracerTest {
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final LoopTracer tracer = new LoopTracer(0);

    @AfterEach
    void closeTracer() {
        tracer.close();
    }

    @Test
    void recordsNeitherShortIterationsNorWaitsThatEndInTime() throws IOException {
        tracer.recordIteration(0, 0, 0);
        tracer.recordIteration(0, 1_000, 400_000);
        tracer.recordIteration(NANOS_PER_MILLI, 900_000, 950_000);
        tracer.recordFill(1, 1, 0, 2 * NANOS_PER_MILLI);
        tracer.recordEntry(1, 1, 1, 0, 0, NANOS_PER_MILLI);

        assertThat(readEvents()).isEmpty();
    }

    @Test
    void startsALateWakeUpAtItsDeadline() throws IOException {
        tracer.recordIteration(0, 0, 0);
        tracer.recordIteration(NANOS_PER_MILLI, 9_000 * NANOS_PER_MILLI, 9_001 * NANOS_PER_MILLI);

        assertThat(readEvents())
                .singleElement()
                .asString()
                .contains("\"start_ns\":1000000,\"duration_us\":9000000,\"stage\":\"wake_up\"");
    }

    @Test
    void namesTheLongestStageAndCountsItsCpuTime() throws IOException {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        tracer.recordIteration(0, 0, System.nanoTime());
        long startNanos = System.nanoTime();
        long endCpuNanos = threads.getCurrentThreadCpuTime() + 20 * NANOS_PER_MILLI;
        while (threads.getCurrentThreadCpuTime() < endCpuNanos) {
            Thread.onSpinWait();
        }
        long endNanos = System.nanoTime();
        tracer.recordStage(Stage.RECEIVE, 1_000);
        tracer.recordStage(Stage.ANSWER, 1_000 * NANOS_PER_MILLI);
        tracer.recordStage(Stage.COMMIT_WAIT, 2_000 * NANOS_PER_MILLI);
        tracer.recordIteration(0, startNanos, endNanos);

        assertThat(readEvents().getFirst()).contains("\"stage\":\"answer\"");
        assertThat(readValue("cpu_us")).isGreaterThanOrEqualTo(19_000);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void tellsASleepWithinAnIterationFromCpuTime() throws IOException, InterruptedException {
        tracer.recordIteration(0, 0, System.nanoTime());
        long startNanos = System.nanoTime();
        Thread.sleep(200);
        tracer.recordIteration(0, startNanos, System.nanoTime());

        assertThat(readValue("block_count")).isPositive();
        assertThat(readValue("cpu_us")).isLessThan(readValue("duration_us") / 2);
    }

    private long readValue(String name) throws IOException {
        return Long.parseLong(readEvents().getFirst().replaceAll(".*\"" + name + "\":(\\d+).*", "$1"));
    }

    private List<String> readEvents() throws IOException {
        StringWriter output = new StringWriter();
        tracer.writeEvents("a1/shard-0", Long.MIN_VALUE, output);
        return output.toString().lines().toList();
    }
}
