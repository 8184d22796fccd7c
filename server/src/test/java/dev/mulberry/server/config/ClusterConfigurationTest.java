package dev.mulberry.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterConfigurationTest {
    private static final String ONE_SITE = """
            [nodes.a1]
            host = "127.0.0.1"
            [nodes.a2]
            host = "127.0.0.2"
            [nodes.a3]
            host = "127.0.0.3"
            """;

    @TempDir
    private Path directory;

    @Test
    void takesEachSettingFromTheNodeThenTheDefaultsThenTheCoreCount() throws IOException {
        ClusterConfiguration cluster =
                readText(ONE_SITE + "cores = 2\n[defaults]\ncores = 8\ndata_directory = 'data/{name}'");

        assertThat(cluster.topology().getSiteCount()).isEqualTo(1);
        assertThat(cluster.getNode("a1").resources().shardLoopCount()).isEqualTo(3);
        assertThat(cluster.getNode("a3").resources().getJvmOptions()).contains("-XX:ActiveProcessorCount=2");
        assertThat(cluster.getNode("a2").dataDirectory()).isEqualTo(directory.resolve("data/a2"));
    }

    @ParameterizedTest
    @CsvSource({"1", "2"})
    void addsTheWarmUpsBuffersToTheDirectMemoryLimit(int coreCount) throws IOException {
        ClusterConfiguration cluster =
                readText(ONE_SITE + "heap_mib = 512\nmax_warm_up_seconds = 3\ncores = " + coreCount);

        assertThat(cluster.getNode("a3").resources().getJvmOptions()).contains("-XX:MaxDirectMemorySize=1536m");
    }

    @ParameterizedTest
    @CsvSource({"'', 1024", "engine_mib = 8000, 8000"})
    void sizesTheEnginesApartFromTheJavaHeap(String setting, long engineMebibytes) throws IOException {
        NodeResources resources = readText(ONE_SITE + setting).getNode("a3").resources();

        assertThat(resources.getNodeSettings().engineBytes()).isEqualTo(engineMebibytes << 20);
        assertThat(resources.getJvmOptions()).contains("-Xmx2560m");
    }

    @Test
    void heapBoundsTheNumberOfLoops() throws IOException {
        ClusterConfiguration cluster = readText(ONE_SITE + "heap_mib = 256\ncores = 64");

        assertThat(cluster.getNode("a3").resources().gatewayLoopCount()).isEqualTo(4);
        assertThat(cluster.getNode("a3").resources().shardLoopCount()).isEqualTo(4);
        assertThatThrownBy(() -> readText(ONE_SITE + "heap_mib = 256\ngateway_loops = 5"))
                .hasMessageContaining("gateway_loops must be at most 4 with heap_mib = 256");
    }

    @Test
    void readsARepeatedNtpServerOnce() throws IOException {
        ClusterConfiguration cluster = readText(ONE_SITE + "[cluster]\nntp_servers = ['time', 'TIME', 'time:123']");

        assertThat(cluster.ntpServers()).hasSize(1);
    }

    @Test
    void appliesTuningSettingsOnlyToTheNodeThatHasThem() throws IOException {
        ClusterConfiguration cluster = readText(ONE_SITE + """
                fast_failure_detection = true
                log_writer_cpus = [6, 7]
                background_cpus = [5]
                """);

        NodeConfiguration tunedNode = cluster.getNode("a3");
        assertThat(tunedNode.resources().getNodeSettings().fastFailureDetection())
                .isTrue();
        assertThat(tunedNode.cpus().logWriterCpus()).containsExactly(6, 7);
        assertThat(tunedNode.cpus().backgroundCpus()).containsExactly(5);
        NodeConfiguration defaultNode = cluster.getNode("a1");
        assertThat(defaultNode.resources().getNodeSettings().fastFailureDetection())
                .isFalse();
        assertThat(defaultNode.cpus().logWriterCpus()).isEmpty();
    }

    @Test
    void givesEachLoopOneOfTheNodesCpusIfOneRemains() throws IOException {
        assertThat(readText(ONE_SITE + "cores = 3\ncpus = [4, 5, 9, 10]")
                        .getNode("a3")
                        .cpus())
                .isEqualTo(new CpuAssignment(List.of(4, 5), List.of(), List.of(9, 10)));
        assertThat(readText(ONE_SITE + "cores = 3\ncpus = [4, 5]").getNode("a3").cpus())
                .isEqualTo(new CpuAssignment(List.of(), List.of(), List.of(4, 5)));
    }

    @Test
    void routesOnlyTheNamedSiteThroughAnotherPeerAddress() throws IOException {
        NodeAddresses addresses = readText(ONE_SITE + "peer_address_from.b = '127.0.0.9:9000'")
                .getNode("a3")
                .addresses();

        assertThat(addresses.getPeerAddress(1)).isEqualTo(new InetSocketAddress("127.0.0.9", 9000));
        assertThat(addresses.getPeerAddress(2)).isEqualTo(new InetSocketAddress("127.0.0.3", 7401));
    }

    @Test
    void readsAFileSavedOnWindows() throws IOException {
        assertThat(readText("\uFEFF" + ONE_SITE.replace("\n", "\r\n")).nodes())
                .isEqualTo(readText(ONE_SITE).nodes());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            core = 4                         | :7: nodes.a3.core is not a known key
            [defaults]; heap = 4             | :8: defaults.heap is not a known key
            [node.a4]                        | :7: node is not a known key
            cores = "4"                      | :7: nodes.a3.cores must be an integer from 1 to 1024, not the string "4"
            [defaults]; peer_port = 70000    | :8: defaults.peer_port must be an integer from 1 to 65535, not 70000
            cores = 3; loop_cpus = [1, 1]    | loop_cpus must list 2 different CPUs
            log_writer_cpus = [-1]           | :7: nodes.a3.log_writer_cpus must be
            cores 4                          | :7: invalid TOML
            [nodes.d1]; host = 'h'           | node name 'd1' must be a site letter
            [nodes.a4]                       | nodes.a4.host is required
            [nodes.a4]; host = 'h:7400'      | must be a host name or IP address without a port
            [nodes.a4]; host = '127.0.0.1'   | nodes.a4 uses port 7400 on host 127.0.0.1, which a1 already uses
            [nodes.b1]; host = 'h'           | but site b has 1 nodes
            [cluster]; replica_count = 2     | a shard has 1, 3 or 5 replicas, not 2
            [cluster]; ntp_servers = 'time'  | cluster.ntp_servers must be an array of quoted strings
            [cluster]; ntp_servers = ['a/b'] | 'a/b' must have the form host or host:port
            """)
    void namesTheLineAndTheCauseOfAnError(String appendedLines, String expectedMessage) {
        assertThatThrownBy(() -> readText(ONE_SITE + appendedLines.replace(';', '\n')))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(expectedMessage);
    }

    private ClusterConfiguration readText(String text) throws IOException {
        return ClusterConfiguration.read(Files.writeString(directory.resolve("cluster.toml"), text));
    }
}
