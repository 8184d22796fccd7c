package dev.mulberry.testbed.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostProbeTest {
    private static final long MILLIS = 1_000_000;

    @Test
    void waitsForAPausedLoopAndForAMajorityOfTheLogs() {
        IntervalLog loop = new IntervalLog(1);
        loop.addInterval(100 * MILLIS, 125 * MILLIS);
        List<IntervalLog> logs = List.of(createLog(MILLIS / 2), createLog(MILLIS), createLog(500 * MILLIS));

        String summary = new ProbeResult(List.of(loop), logs, 0, 1_000 * MILLIS).formatSummary();

        assertThat(summary)
                .contains("1 loops in gaps over 1 ms 2.50%, 3 logs in writes over 1.5 ms 33.33%")
                .contains("CPUs only p50 0.00 ms, p99 15.0", "max 25.0 ms, over 5 ms 2.00%")
                .contains("with disk p50 1.5");
    }

    @Test
    void measuresThisHostAndDeletesItsFiles(@TempDir Path directory) throws IOException, InterruptedException {
        ProbeResult result = new HostProbe(Duration.ofMillis(200), 10, 1).measureHost(directory);

        assertThat(result.formatSummary()).contains("9 logs").doesNotContain("with disk p50 0.00");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void refusesValuesOutsideTheLimits() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new HostProbe(Duration.ofSeconds(1), 50, 0))
                .withMessageContaining("log-mib");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new HostProbe(Duration.ofHours(1), 50, 1))
                .withMessageContaining("at most 120 s");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new HostProbe(Duration.ofSeconds(1), 101, 1))
                .withMessageContaining("busy-percent");
    }

    private static IntervalLog createLog(long writeNanos) {
        IntervalLog log = new IntervalLog(4_000);
        for (long startNanos = 0; startNanos < 2_000 * MILLIS; startNanos += writeNanos) {
            log.addInterval(startNanos, startNanos + writeNanos);
        }
        return log;
    }
}
