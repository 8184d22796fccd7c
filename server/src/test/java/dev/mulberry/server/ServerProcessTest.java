package dev.mulberry.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.monitoring.Readiness;
import dev.mulberry.server.os.SystemTimeSource;
import dev.mulberry.server.tls.ClusterCredentials;
import dev.mulberry.server.tls.NodeTls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The periodic checks of a real node process. */
class ServerProcessTest {
    private static final long TIMEOUT_SECONDS = 60;
    private static final String DROP_CAPABILITIES = "setpriv --bounding-set=-dac_override,-dac_read_search";

    @TempDir
    private Path directory;

    private final List<Process> processes = new ArrayList<>();
    private ClusterConfiguration cluster;

    enum Fault {
        NONE,
        STALLED_CONTROL_LOOP,
        FOUR_YEARS_AHEAD
    }

    /** Runs node a1, and reads a {@link Fault} from each line of its standard input. */
    static final class FaultyNode implements TimeSource {
        private static final String CONTROL_THREAD_NAME = Address.formatAddress(Address.ofControl(1));

        private final TimeSource systemTime = new SystemTimeSource();
        private volatile Fault fault = Fault.NONE;

        public static void main(String[] arguments) throws IOException, InterruptedException {
            ServerProcess.exitOnUncaughtException();
            FaultyNode timeSource = new FaultyNode();
            Thread.ofPlatform().start(timeSource::readFaults);
            ServerProcess process = new ServerProcess(Path.of(arguments[0]), "a1");
            process.bootstrapNode(0);
            process.runNode(timeSource);
        }

        private void readFaults() {
            for (String line = IO.readln(); line != null; line = IO.readln()) {
                fault = Fault.valueOf(line);
            }
            Runtime.getRuntime().halt(1);
        }

        @Override
        public long getWallNanos() {
            return systemTime.getWallNanos() + (fault == Fault.FOUR_YEARS_AHEAD ? TimeUnit.DAYS.toNanos(4 * 365) : 0);
        }

        @Override
        public long getMonotonicNanos() {
            while (fault == Fault.STALLED_CONTROL_LOOP
                    && Thread.currentThread().getName().equals(CONTROL_THREAD_NAME)) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
            }
            return systemTime.getMonotonicNanos();
        }
    }

    @AfterEach
    void stopNode() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    @Test
    void exitsOnceItsOwnKeyIsRevoked() throws Exception {
        Process process = startNode();

        String keyHash = NodeTls.read(cluster, cluster.getNode("a1")).keyHash();
        Files.writeString(cluster.getRevokedKeysFile(), keyHash + " CN=a1\n");

        waitUntil(() -> !process.isAlive());
        assertThat(process.exitValue()).isEqualTo(ServerProcess.CONFIGURATION_EXIT_STATUS);
        assertThat(readLog()).contains("the key of this process is listed in");
    }

    @Test
    void isNotReadyOnceItsCertificateHasExpired() throws Exception {
        setFault(startNode(), Fault.FOUR_YEARS_AHEAD);

        waitUntil(() -> queryReadiness().description().contains("its certificate expired"));
        assertThat(queryReadiness().ready()).isFalse();
    }

    @Test
    void isNotReadyWhileItsControlLoopIsStalled() throws Exception {
        Process process = startNode();

        setFault(process, Fault.STALLED_CONTROL_LOOP);
        waitUntil(() -> queryReadiness().description().contains(FaultyNode.CONTROL_THREAD_NAME));
        assertThat(queryReadiness().ready()).isFalse();

        setFault(process, Fault.NONE);
        waitUntil(() -> queryReadiness().ready());
    }

    @Test
    void reloadsTheClusterFileOnceItBecomesReadable() throws Exception {
        Path newFile = Files.createFile(
                directory.resolve("new.toml"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("-w-------")));
        if (Files.isReadable(newFile)) {
            assumeThat(new ProcessBuilder("sh", "-c", DROP_CAPABILITIES + " true")
                            .start()
                            .waitFor())
                    .as("root must be able to drop its capabilities")
                    .isZero();
            startNode(DROP_CAPABILITIES.split(" ", -1));
        } else {
            startNode();
        }
        Files.writeString(newFile, Files.readString(cluster.file()) + formatNodeTable("a2"));
        Files.move(newFile, cluster.file(), StandardCopyOption.ATOMIC_MOVE);
        waitUntil(() -> readLog().contains("keeping the previous configuration"));

        Files.setPosixFilePermissions(cluster.file(), PosixFilePermissions.fromString("rw-------"));

        waitUntil(() -> readLog().contains("the nodes are now [a1, a2]"));
    }

    private Process startNode(String... commandPrefix) throws Exception {
        String text = """
                [cluster]
                shard_count = 1
                replica_count = 1
                [defaults]
                host = '127.0.0.1'
                data_directory = 'data/{name}'
                cores = 1
                heap_mib = 256
                log_mib = 64
                max_warm_up_seconds = 0
                memory_holder = false
                """ + formatNodeTable("a1");
        cluster = ClusterConfiguration.read(Files.writeString(directory.resolve(ClusterConfiguration.FILE_NAME), text));
        ClusterCredentials.createMissingFiles(cluster);
        List<String> command = new ArrayList<>(List.of(commandPrefix));
        command.addAll(JavaCommand.buildCommand(
                List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"),
                FaultyNode.class,
                List.of(cluster.file().toString())));
        processes.add(new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("node.log").toFile())
                .start());
        waitUntil(() -> queryReadiness().ready());
        return processes.getLast();
    }

    /** Ports stay reserved until the table is complete, so that they differ. */
    private static String formatNodeTable(String name) throws IOException {
        try (ServerSocket client = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ServerSocket metrics = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return "[nodes.%s]\nclient_port = %s\npeer_port = %s\nmetrics_port = %s\n"
                    .formatted(name, client.getLocalPort(), peer.getLocalPort(), metrics.getLocalPort());
        }
    }

    private static void setFault(Process process, Fault fault) throws IOException {
        process.outputWriter().append(fault.name()).append('\n').flush();
    }

    private Readiness queryReadiness() {
        return Readiness.queryNode(cluster.getNode("a1").addresses());
    }

    private String readLog() throws IOException {
        return Files.readString(directory.resolve("node.log"));
    }

    private void waitUntil(Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
        while (!condition.call()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new AssertionError("timeout with " + queryReadiness() + "\n" + readLog());
            }
            Thread.sleep(50);
        }
    }
}
