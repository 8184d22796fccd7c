package dev.mulberry.testbed.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.server.JavaCommand;
import dev.mulberry.server.ServerProcess;
import dev.mulberry.server.monitoring.Readiness;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One site of three real processes, which all tests share. */
@Timeout(180)
class LocalClusterTest {
    private static final Duration READY_TIMEOUT = Duration.ofSeconds(90);

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = LocalCluster.start(LocalClusterOptions.builder(directory)
                .siteCount(1)
                .shardCount(2)
                .nodeSetting("cores", "1")
                .nodeSetting("log_mib", "64")
                .build());
    }

    @AfterAll
    static void stopClusterAndExpectNoProcess() {
        Collection<Long> processIds = cluster.getProcessIds().values();
        applyFaults("a1", "pause");

        cluster.close();

        assertThat(processIds).allMatch(processId -> ProcessHandle.of(processId).isEmpty());
        assertThat(cluster.getFailures()).isEmpty();
    }

    @BeforeEach
    void waitUntilReady() throws InterruptedException {
        cluster.waitUntilReady(READY_TIMEOUT);
    }

    @Test
    void recoversANodeFromAnEmptyDiskAndFromAnOldOne() throws InterruptedException {
        applyFaults("a2", "save-disk", "wipe");
        assertThat(cluster.getProcessIds()).containsOnlyKeys("a1", "a3");
        assertThat(cluster.getConfiguration().getNode("a2").dataDirectory()).doesNotExist();

        applyFaults("a2", "restart");
        waitUntilReady();
        applyFaults("a2", "restore-disk", "restart");
        waitUntilReady();
    }

    @Test
    void attestsItsCurrentDisksAfterAReboot() throws InterruptedException {
        List<String> nodeNames = List.of("a1", "a2", "a3");
        nodeNames.forEach(name -> applyFaults(name, "reboot"));
        assertThat(cluster.getConfigurationFile().resolveSibling("runtime")).isEmptyDirectory();

        nodeNames.forEach(name -> applyFaults(name, "restart"));
        waitUntilReady();

        assertThat(nodeNames)
                .map(name -> cluster.getConfigurationFile().resolveSibling("logs/" + name + ".log"))
                .anySatisfy(log -> assertThat(log).content().contains("An operator attested"));
    }

    @Test
    void pausesANodeUntilItIsResumed() throws InterruptedException {
        applyFaults("a3", "pause");
        assertThat(Readiness.queryNode(cluster.getConfiguration().getNode("a3").addresses())
                        .description())
                .startsWith("no answer");

        applyFaults("a3", "resume");
        waitUntilReady();
    }

    @Test
    void refusesASecondProcessOnADataDirectory() throws Exception {
        List<String> arguments = List.of(cluster.getConfigurationFile().toString(), "a1");
        Process second =
                new ProcessBuilder(JavaCommand.buildCommand(List.of(), ServerProcess.class, arguments)).start();

        assertThat(second.getErrorStream()).asString(UTF_8).contains("is in use by another process");
        assertThat(second.waitFor()).isEqualTo(ServerProcess.CONFIGURATION_EXIT_STATUS);
    }

    @Test
    void stopsStampingWhileItsClockOffsetIsTwoSeconds() throws IOException {
        cluster.applyFault(Fault.parse("clock-offset", "a3", "2000"));
        waitForMetric(cluster, "a3", "mulberry_clock_may_stamp 0");

        cluster.applyFault(Fault.parse("clock-offset", "a3", "0"));
        waitForMetric(cluster, "a3", "mulberry_clock_may_stamp 1");
    }

    /** Only a shard's leader in a cluster of three sites has the metrics of the links between sites. */
    @Test
    void exportsEveryMetricThatTheAlertRulesAndTheDashboardUse(@TempDir Path directory)
            throws IOException, InterruptedException {
        List<String> metricNames = Pattern.compile("mulberry_\\w+")
                .matcher(Files.readString(Path.of("../docs/alerts.yml"))
                        + Files.readString(Path.of("../docs/operating/grafana-dashboard.json")))
                .results()
                .map(MatchResult::group)
                .toList();

        try (LocalCluster threeSiteCluster = LocalCluster.start(LocalClusterOptions.builder(directory)
                .nodesPerSite(1)
                .replicaCount(1)
                .shardCount(1)
                .nodeSetting("cores", "1")
                .nodeSetting("log_mib", "64")
                .build())) {
            threeSiteCluster.waitUntilReady(READY_TIMEOUT);
            waitForMetric(threeSiteCluster, "a1", "mulberry_stranded_quantity");

            assertThat(readMetrics(threeSiteCluster, "a1")).contains(metricNames);
            // With one core the node has the serial collector, whose old generation has another name.
            String poolPattern =
                    Files.readString(Path.of("../docs/alerts.yml")).replaceFirst("(?s).*pool=~\"([^\"]+)\".*", "$1");
            assertThat(readMetrics(threeSiteCluster, "a1"))
                    .containsPattern("jvm_memory_pool_collection_used_bytes\\{[^}]*pool=\"" + poolPattern + "\"");
        }
    }

    private static void applyFaults(String nodeName, String... faults) {
        for (String fault : faults) {
            cluster.applyFault(Fault.parse(fault, nodeName, ""));
        }
    }

    private static void waitForMetric(LocalCluster source, String nodeName, String expectedLine) throws IOException {
        while (!readMetrics(source, nodeName).contains("\n" + expectedLine)) {
            assertThat(Thread.interrupted())
                    .as("timed out waiting for %s", expectedLine)
                    .isFalse();
        }
    }

    private static String readMetrics(LocalCluster source, String nodeName) throws IOException {
        int port = source.getConfiguration().getNode(nodeName).addresses().metricsPort();
        try (InputStream body =
                URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }
}
