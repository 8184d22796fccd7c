package dev.mulberry.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatNoException;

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
import java.nio.file.Files;
import java.nio.file.Path;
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
            try (Socket client = openSocket(cluster, readListenPort(gateway))) {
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
                "--certificate=" + cluster.getCertificateFile(node),
                "--key=" + cluster.getKeyFile(node),
                "--data-directory=" + directory.resolve("fix"));
        return new ProcessBuilder(JavaCommand.buildCommand(jvmOptions, MulberryCommand.class, arguments))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    private static int readListenPort(Process gateway) {
        String banner = gateway.inputReader()
                .lines()
                .filter(line -> line.startsWith("Accepting FIX"))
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
