package dev.mulberry.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the {@code mulberry} command for a test's cluster. The property {@code mulberry.launcher} selects another build.
 */
final class Launcher implements AutoCloseable {
    record Gateway(Process process, int port) {}

    private final List<Process> gatewayProcesses = new ArrayList<>();
    private final LocalCluster cluster;
    private final Path directory;

    Launcher(LocalCluster cluster, Path directory) {
        this.cluster = cluster;
        this.directory = directory;
    }

    /** Returns once the gateway accepts connections. One with the same {@code name} continues on the same data. */
    Gateway startGateway(String site, String name) throws IOException {
        ClusterConfiguration configuration = cluster.getConfiguration();
        NodeConfiguration node = configuration.getNode("a1");
        Process process = prepareCommand(
                        "fix",
                        "--site=" + site,
                        "--port=0",
                        "--certificate=" + configuration.getCertificateFile(node),
                        "--key=" + configuration.getKeyFile(node),
                        "--data-directory=" + directory.resolve("fix-" + name))
                .start();
        gatewayProcesses.add(process);
        String announcement = process.inputReader(ISO_8859_1).readLine();
        return new Gateway(process, Integer.parseInt(announcement.substring(announcement.lastIndexOf(':') + 1)));
    }

    ProcessBuilder prepareCommand(String... arguments) {
        ProcessBuilder builder = new ProcessBuilder(System.getProperty("mulberry.launcher", "../mulberry"));
        builder.command().addAll(List.of(arguments));
        builder.environment()
                .put("MULBERRY_CONFIG", cluster.getConfigurationFile().toString());
        return builder.redirectError(ProcessBuilder.Redirect.appendTo(
                directory.resolve("commands.log").toFile()));
    }

    /** Kills the gateways. More can be started afterwards. */
    @Override
    public void close() {
        gatewayProcesses.forEach(process -> process.destroyForcibly().onExit().join());
    }
}
