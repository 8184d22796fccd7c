package dev.mulberry.testbed.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.server.JavaCommand;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.monitoring.Readiness;
import dev.mulberry.server.os.CpuAffinity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;

/** The process and the data directory of one local node, across restarts. Thread-safe. */
final class NodeProcess {
    private static final int LOG_TAIL_LINES = 40;

    /**
     * Stops process $0 until standard input closes. A stopped node cannot notice that its parent died, so this shell
     * outlives the parent just long enough to let the node continue and exit. The signal is asynchronous, so the script
     * prints its line only once Linux lists no thread of the process as running or sleeping.
     */
    private static final String PAUSE_SCRIPT = """
            trap '' INT TERM HUP
            kill -STOP $0
            while grep -qs '^State:.[RS]' /proc/$0/task/*/status; do :; done
            echo
            read line
            kill -CONT $0
            """;

    private final ClusterConfiguration cluster;
    private final NodeConfiguration node;
    private final Path logFile;
    private final Path savedDirectory;

    /** Exists from a start without a continuity record until the node is ready, even across runs of the cluster. */
    private final Path attestationMarker;

    private long clockOffsetMillis;
    private String nextClassPath;
    private @Nullable String lastClassPath;
    private @Nullable Process pauseProcess;

    /** Whether the data directory is a saved copy that may not have caught up. */
    private boolean isDiskRestored;

    /** Null after a requested kill, so a process that is set and not alive has exited on its own. */
    private volatile @Nullable Process process;

    NodeProcess(ClusterConfiguration cluster, NodeConfiguration node, LocalClusterOptions options) {
        this.cluster = cluster;
        this.node = node;
        this.logFile = cluster.file().resolveSibling("logs").resolve(node.getName() + ".log");
        this.savedDirectory = node.dataDirectory().resolveSibling(node.getName() + ".saved");
        this.attestationMarker = node.dataDirectory().resolveSibling(node.getName() + ".unattested");
        this.clockOffsetMillis = options.getClockOffsetMillis(node.nodeId());
        this.nextClassPath = options.initialClassPath();
    }

    NodeConfiguration getNode() {
        return node;
    }

    OptionalLong getProcessId() {
        Process current = process;
        return current != null && current.isAlive() ? OptionalLong.of(current.pid()) : OptionalLong.empty();
    }

    /** Returns the exit status and the end of the log if the process exited without being asked to. */
    Optional<String> getFailure() {
        Process current = process;
        if (current == null || current.isAlive()) {
            return Optional.empty();
        }
        try {
            List<String> lines =
                    new String(Files.readAllBytes(logFile), UTF_8).lines().toList();
            List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size());
            return Optional.of("node " + node.getName() + " exited with status " + current.exitValue() + "; " + logFile
                    + " ends with:\n" + String.join("\n", tail));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    synchronized void startProcess(boolean bootstrap) throws IOException {
        killProcess();
        Files.createDirectories(logFile.getParent());
        List<String> arguments = List.of(
                cluster.file().toString(),
                node.getName(),
                Long.toString(clockOffsetMillis),
                Boolean.toString(bootstrap));
        // The caller attests an upgraded node, as an operator does.
        if (!bootstrap
                && (lastClassPath == null || lastClassPath.equals(nextClassPath))
                && !isDiskRestored
                && !LocalClusterFile.getRuntimeDirectory(cluster, node).hasRecord(cluster, node)) {
            Files.createDirectories(attestationMarker.getParent());
            Files.writeString(attestationMarker, "");
        }
        // A node that restarts under load starts and warms up on its own CPUs, not on those of the others' log writers.
        List<Integer> previousCpus = CpuAffinity.getCurrentCpus();
        CpuAffinity.restrictCurrentThread(bootstrap ? previousCpus : node.cpus().loopCpus());
        try {
            process = new ProcessBuilder(JavaCommand.buildCommand(
                            node.resources().getJvmOptions(), nextClassPath, SupervisedNode.class, arguments))
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.appendTo(logFile.toFile()))
                    .start();
            lastClassPath = nextClassPath;
            nextClassPath = JavaCommand.getCurrentClassPath();
        } finally {
            CpuAffinity.restrictCurrentThread(previousCpus);
        }
        if (Files.exists(attestationMarker)) {
            Thread.ofPlatform()
                    .name("attest-" + node.getName())
                    .daemon()
                    .start(
                            new NodeAttester(cluster, node, Objects.requireNonNull(process), attestationMarker)
                                    ::attestUntilReady);
        }
    }

    /** Kills the process and deletes its continuity record. The page cache stays. */
    synchronized void rebootHost() throws IOException {
        isDiskRestored &= !Readiness.queryNode(node.addresses()).ready();
        killProcess();
        LocalClusterFile.getRuntimeDirectory(cluster, node).deleteRecord(cluster, node);
    }

    synchronized void killProcess() {
        Process current = process;
        process = null;
        if (current != null) {
            // Process.destroyForcibly would also close standard input, which asks for an orderly exit.
            current.toHandle().destroyForcibly();
            current.onExit().join();
        }
        if (pauseProcess != null) {
            pauseProcess.destroyForcibly();
            pauseProcess = null;
        }
    }

    synchronized void pauseProcess() throws IOException {
        OptionalLong processId = getProcessId();
        if (pauseProcess == null && processId.isPresent()) {
            pauseProcess = new ProcessBuilder("sh", "-c", PAUSE_SCRIPT, Long.toString(processId.getAsLong())).start();
            var _ = pauseProcess.getInputStream().read();
        }
    }

    synchronized void resumeProcess() throws IOException {
        if (pauseProcess != null) {
            pauseProcess.getOutputStream().close();
            pauseProcess.onExit().join();
            pauseProcess = null;
        }
    }

    synchronized void setClockOffset(long offsetMillis) throws IOException {
        clockOffsetMillis = offsetMillis;
        Process current = process;
        if (current != null && current.isAlive()) {
            Writer writer = current.outputWriter(UTF_8);
            writer.write(offsetMillis + "\n");
            writer.flush();
        }
    }

    /** Only renames the directory. Freeing its blocks would stall the commits of every node on this disk for 90 ms. */
    synchronized void wipeDisk() throws IOException {
        killProcess();
        if (Files.exists(node.dataDirectory())) {
            Path wipedDirectory = node.dataDirectory().resolveSibling(node.getName() + ".wiped");
            IoUtil.delete(wipedDirectory.toFile(), false);
            Files.move(node.dataDirectory(), wipedDirectory);
        }
    }

    synchronized void saveDisk() throws IOException {
        boolean wasPaused = pauseProcess != null;
        IoUtil.delete(savedDirectory.toFile(), false);
        pauseProcess();
        copyDirectory(node.dataDirectory(), savedDirectory);
        if (!wasPaused) {
            resumeProcess();
        }
    }

    synchronized void restoreDisk() throws IOException {
        if (!Files.isDirectory(savedDirectory)) {
            throw new IllegalStateException("restore-disk " + node.getName() + " needs an earlier save-disk");
        }
        wipeDisk();
        copyDirectory(savedDirectory, node.dataDirectory());
        isDiskRestored = true;
        Files.deleteIfExists(attestationMarker);
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
