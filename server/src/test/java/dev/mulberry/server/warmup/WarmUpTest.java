package dev.mulberry.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.os.SystemTimeSource;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpTest {
    @ParameterizedTest
    @CsvSource({"3, false, false, false", "1, true, true, true"})
    @Timeout(120)
    void tradesOnNineNodesInThisProcessAndStopsTheirThreads(
            int siteCount, boolean backgroundApply, boolean mayOverlap, boolean logIoUring, @TempDir Path directory)
            throws Exception {
        ClusterConfiguration configuration =
                ThrowawayCluster.writeConfiguration(directory, siteCount, backgroundApply, logIoUring);

        long reportCount = WarmUp.runRounds(configuration, new SystemTimeSource(), mayOverlap, System.nanoTime());

        assertThat(reportCount).isPositive();
        assertThat(Thread.getAllStackTraces().keySet())
                .extracting(Thread::getName)
                .doesNotContain("log-writer", "c3/shard-0");
    }
}
