package dev.mulberry.testbed.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mulberry.testbed.record.Observations.CpuUsage;
import dev.mulberry.testbed.record.Observations.ThreadCpu;
import dev.mulberry.testbed.record.ThreadRole;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuReportTest {
    @Test
    void countsALoopsTimeOutsideItsIterationsAsWaiting() {
        List<ThreadCpu> threads = List.of(
                new ThreadCpu("a1/gateway-0", 1_000_000_000, 250_000_000, 0, 0, 0),
                new ThreadCpu("a2/gateway-0", 500_000_000, 250_000_000, 0, 0, 0),
                new ThreadCpu("a1/shard-0-appl", 125_000_000, 0, 0, 0, 0));
        Map<String, Double> busyShares = Map.of("a1/gateway-0", 0.25, "a2/gateway-0", 0.5);
        ObjectNode report = JsonNodeFactory.instance.objectNode();

        new CpuReport(new CpuUsage(4, 1, 500, threads, Map.of()), busyShares, 1e9, 1_000).writeFigures(report);

        assertThat(report.get("host_idle_share").asDouble()).isEqualTo(0.25);
        assertThat(report.get("host_cpu_us_per_request").asDouble()).isEqualTo(3_000);
        assertThat(report.get("useful_cpu_us_per_request").asDouble()).isEqualTo(875);
        assertThat(report.get("context_switches_per_request").asDouble()).isEqualTo(0.5);
        assertThat(report.at("/cpu_by_role/gateway/user_us").asDouble()).isEqualTo(1_000);
        assertThat(report.at("/cpu_by_role/gateway/kernel_us").asDouble()).isEqualTo(500);
        assertThat(report.at("/cpu_by_role/gateway/waiting_us").asDouble()).isEqualTo(750);
        assertThat(report.at("/cpu_by_role/gateway/busiest_thread").asText()).isEqualTo("a2/gateway-0");
        assertThat(report.at("/cpu_by_role/apply/busiest_share").asDouble()).isEqualTo(0.125);
    }

    @ParameterizedTest
    @CsvSource({
        "b2/shard-11,SHARD",
        "b2/shard-11-app,APPLY",
        "b2/shard-0-arch,BACKGROUND",
        "c3/gateway-0-io,BACKGROUND",
        "c3/sender-0,SENDER",
        "iou-wrk-1234,LOG",
        "ZWorkerYoung#0,GC",
        "C2 CompilerThre,JIT",
        "mulberry-client,GENERATOR"
    })
    void findsTheRoleOfATruncatedThreadName(String threadName, ThreadRole expectedRole) {
        assertThat(ThreadRole.findRole(threadName)).isEqualTo(expectedRole);
    }
}
