package dev.mulberry.audit.recorder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.cli.MulberryCommand;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.server.JavaCommand;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** The process of {@code mulberry fix} on this host, across restarts on one data directory. Thread-safe. */
final class FixGatewayProcess implements AutoCloseable {
    private final ClusterConfiguration cluster;
    private final Path directory;
    private final String classPath;
    private final SSLSocketFactory socketFactory;
    private volatile @Nullable Process process;
    private int port;

    FixGatewayProcess(ClusterConfiguration cluster, Path directory, String classPath) throws IOException {
        this.cluster = cluster;
        this.directory = directory;
        this.classPath = classPath;
        socketFactory = ((JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(cluster.getAuthorityCertificateFile().toFile())
                        .build())
                .context()
                .getSocketFactory();
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    /** Kills the gateway if it runs, and returns when its successor for {@code site} accepts connections. */
    synchronized void restartAtSite(int site) throws IOException {
        close();
        NodeConfiguration node = cluster.nodes().getFirst();
        List<String> arguments = List.of(
                "fix",
                "--config=" + prepareClusterFile(),
                "--site=" + Protocol.formatSite(site),
                "--port=0",
                "--certificate=" + cluster.getCertificateFile(node),
                "--key=" + cluster.getKeyFile(node),
                "--data-directory=" + directory.resolve("fix"));
        Path logFile = directory.resolve("fix.log");
        Process started = new ProcessBuilder(
                        JavaCommand.buildCommand(List.of("-Xmx1g"), classPath, MulberryCommand.class, arguments))
                .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
        process = started;
        String announcement = started.inputReader(UTF_8).readLine();
        if (announcement == null) {
            throw new IOException("the FIX gateway did not start; see " + logFile);
        }
        port = Integer.parseInt(announcement.substring(announcement.lastIndexOf(':') + 1));
    }

    /** Release 0.6.0 refuses the key runtime_directory, which a local cluster sets and a gateway does not use. */
    private Path prepareClusterFile() throws IOException {
        if (classPath.equals(JavaCommand.getCurrentClassPath())) {
            return cluster.file();
        }
        List<String> lines = new ArrayList<>(Files.readAllLines(cluster.file()));
        return lines.removeIf(line -> line.startsWith("runtime_directory"))
                ? Files.write(cluster.file().resolveSibling("previous-gateway.toml"), lines)
                : cluster.file();
    }

    synchronized Socket openSocket() throws IOException {
        return socketFactory.createSocket(InetAddress.getLoopbackAddress(), port);
    }

    @Override
    public void close() {
        Process current = process;
        if (current != null) {
            current.destroyForcibly().onExit().join();
        }
    }
}
