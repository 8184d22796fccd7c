package dev.mulberry.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.mulberry.cli.operations.FixMonitoring;
import dev.mulberry.server.JavaCommand;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.tls.ClusterCredentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Message;
import quickfix.field.SendingTime;

/** Runs the gateway in its own JVM, which resolves names only from a hosts file and caches nothing. */
@Timeout(180)
class FixCommandTest {
    private static final int ACCEPT_TIMEOUT_MILLIS = 30_000;
    private static final String LOGON = "8=FIX.4.4|9=0|35=A|34=1|49=dealer|56=MULBERRY|98=0|108=30|554=secret|10=000|";

    @TempDir
    private Path directory;

    @Test
    void connectsToANodeWhoseAddressChangedAfterTheGatewayStarted() throws Exception {
        try (ServerSocket nodeListener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            nodeListener.setSoTimeout(ACCEPT_TIMEOUT_MILLIS);
            ClusterConfiguration cluster = createCluster(nodeListener.getLocalPort());
            Path hostsFile = Files.writeString(directory.resolve("hosts"), "127.0.0.2 localhost\n");
            Process gateway = startGateway(cluster, hostsFile);
            try (Socket client = openSocket(cluster, readPort(gateway, "Accepting FIX"))) {
                Files.writeString(hostsFile, "127.0.0.1 localhost\n");

                Message logon = new Message(LOGON.replace('|', '\u0001'), /* validate= */ false);
                logon.getHeader().setField(new SendingTime());
                client.getOutputStream().write(logon.toString().getBytes(ISO_8859_1));

                assertThatNoException().isThrownBy(() -> nodeListener.accept().close());
            } finally {
                gateway.destroyForcibly().waitFor();
            }
        }
    }

    @Test
    void servesHealthAndCountsARefusedConnection() throws Exception {
        try (ServerSocket nodeListener = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            ClusterConfiguration cluster = createCluster(nodeListener.getLocalPort());
            Process gateway =
                    startGateway(cluster, Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n"));
            try {
                String baseUrl = "http://127.0.0.1:" + readPort(gateway, "Serving metrics");
                try (Socket client = openSocket(cluster, readPort(gateway, "Accepting FIX"))) {
                    // It lacks a SendingTime.
                    Message logon = new Message(LOGON.replace('|', '\u0001'), /* validate= */ false);
                    client.getOutputStream().write(logon.toString().getBytes(ISO_8859_1));
                    assertThat(new String(client.getInputStream().readAllBytes(), ISO_8859_1))
                            .contains("35=5");
                }

                assertThat(URI.create(baseUrl + "/health/ready").toURL().openStream())
                        .hasContent("ready");
                assertThat(URI.create(baseUrl + "/metrics").toURL().openStream())
                        .asString(ISO_8859_1)
                        .contains(
                                "mulberry_ready 1.0",
                                "mulberry_fix_sessions 0.0",
                                "mulberry_fix_sent_messages_total 1.0",
                                "mulberry_fix_refused_connections_total 1.0",
                                "mulberry_certificate_expiry_timestamp_seconds");
                assertThat(FixMonitoring.evaluateReadiness(Duration.ofSeconds(6))
                                .description())
                        .contains("stalled for 6 s");
            } finally {
                gateway.destroyForcibly().waitFor();
            }
        }
    }

    private ClusterConfiguration createCluster(int clientPort) throws IOException {
        String text = "[cluster]\nreplica_count = 1\n[nodes.a1]\nhost = 'localhost'\nclient_port = " + clientPort;
        ClusterConfiguration cluster =
                ClusterConfiguration.read(Files.writeString(directory.resolve(ClusterConfiguration.FILE_NAME), text));
        ClusterCredentials.createMissingFiles(cluster);
        return cluster;
    }

    private Process startGateway(ClusterConfiguration cluster, Path hostsFile) throws IOException {
        NodeConfiguration node = cluster.getNode("a1");
        List<String> jvmOptions = List.of("-Djdk.net.hosts.file=" + hostsFile, "-Dsun.net.inetaddr.ttl=0");
        List<String> arguments = List.of(
                "fix",
                "--config=" + cluster.file(),
                "--port=0",
                "--metrics-port=0",
                "--certificate=" + cluster.getCertificateFile(node),
                "--key=" + cluster.getKeyFile(node),
                "--data-directory=" + directory.resolve("fix"));
        return new ProcessBuilder(JavaCommand.buildCommand(jvmOptions, MulberryCommand.class, arguments))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    private static int readPort(Process gateway, String linePrefix) {
        String banner = gateway.inputReader()
                .lines()
                .filter(line -> line.startsWith(linePrefix))
                .findFirst()
                .orElseThrow();
        return Integer.parseInt(banner.substring(banner.lastIndexOf(':') + 1));
    }

    private static Socket openSocket(ClusterConfiguration cluster, int port) throws IOException {
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(cluster.getAuthorityCertificateFile().toFile())
                .build();
        return tls.context().getSocketFactory().createSocket(InetAddress.ofLiteral("127.0.0.1"), port);
    }
}
