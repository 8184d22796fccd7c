package dev.mulberry.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.protocol.Reason;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeResources;
import dev.mulberry.server.os.SystemTimeSource;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpTest {
    @ParameterizedTest
    @CsvSource({"3, false, false", "1, true, true"})
    @Timeout(120)
    void tradesOnNineNodesInThisProcessAndStopsTheirThreads(
            int siteCount, boolean mayOverlap, boolean logIoUring, @TempDir Path directory) throws Exception {
        ClusterConfiguration configuration = WarmUpCluster.writeConfiguration(directory, siteCount, logIoUring);

        long reportCount = WarmUp.runRounds(configuration, new SystemTimeSource(), mayOverlap, System.nanoTime());

        assertThat(reportCount).isPositive();
        assertThat(Thread.getAllStackTraces().keySet())
                .extracting(Thread::getName)
                .doesNotContain("log-writer", "c3/shard-0");
    }

    @Test
    @Timeout(120)
    void trafficReachesTheRefusalOfEachRiskControl(@TempDir Path directory) throws Exception {
        ClusterConfiguration configuration = WarmUpCluster.writeConfiguration(directory, 1, /* logIoUring= */ false);
        Set<Reason> expected = Set.of(Reason.PRICE_OUT_OF_BAND, Reason.ORDER_VALUE_LIMIT, Reason.DAILY_VALUE_LIMIT);
        WarmUpCluster cluster = new WarmUpCluster(configuration);
        try (WarmUpTraffic traffic = new WarmUpTraffic(configuration)) {
            cluster.startNodes(new SystemTimeSource(), WarmUp.Round.STEADY);
            traffic.openSessions(cluster::getClientAddresses);

            assertThat(traffic.tryEnableControls()).isTrue();
            while (traffic.getReportCount() < WarmUp.MIN_REPORTS_PER_ROUND
                    && !traffic.getReasons().containsAll(expected)) {
                traffic.sendRequests(Duration.ofMillis(100));
            }

            assertThat(traffic.getReasons()).containsAll(expected);
        } finally {
            cluster.stopNodes();
        }
    }

    @Test
    void stalledWarmUpEndsAtItsLimit(@TempDir(cleanup = CleanupMode.NEVER) Path directory) throws Exception {
        Path file = Files.writeString(
                directory.resolve(ClusterConfiguration.FILE_NAME),
                "cluster.replica_count = 1\nnodes.a1 = { host = '127.0.0.1', max_warm_up_seconds = 1 }");
        NodeResources resources =
                ClusterConfiguration.read(file).nodes().getFirst().resources();
        CompletableFuture<Long> stall = new CompletableFuture<>();
        TimeSource stalledTimeSource = new TimeSource() {
            @Override
            public long getWallNanos() {
                return stall.join();
            }

            @Override
            public long getMonotonicNanos() {
                return stall.join();
            }
        };
        try {
            assertTimeoutPreemptively(
                    Duration.ofSeconds(15), () -> WarmUp.runWarmUp(resources, 1, directory, stalledTimeSource));
        } finally {
            // The warm-up then fails, and deletes the directory.
            stall.cancel(false);
            for (Thread thread : Thread.getAllStackTraces().keySet()) {
                if (thread.getName().equals(WarmUp.THREAD_NAME)) {
                    thread.join();
                }
            }
        }
    }
}
