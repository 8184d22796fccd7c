package dev.mulberry.testbed.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The registration of the process that keeps a local cluster up, through which other commands find it.
 *
 * <p>The process locks a file in the cluster's directory and writes its id there. The operating system releases the
 * lock when the process ends, so a stale file never names an unrelated process.
 */
public final class ClusterSupervisor implements Closeable {
    private static final String FILE_NAME = "supervisor.lock";
    private static final String READY_LINE = "ready";

    // Two byte ranges are locked, so that a command that probes for a supervisor never excludes one that is starting.
    private static final long EXCLUSION_POSITION = 0;
    private static final long LIVENESS_POSITION = 1;

    private final FileChannel channel;

    private ClusterSupervisor(FileChannel channel) {
        this.channel = channel;
    }

    /** Registers this process as the supervisor of {@code directory}, or throws if another one is. */
    public static ClusterSupervisor registerProcess(Path directory) throws IOException {
        FileChannel channel =
                FileChannel.open(Files.createDirectories(directory).resolve(FILE_NAME), CREATE, WRITE);
        if (channel.tryLock(EXCLUSION_POSITION, 1, false) == null) {
            channel.close();
            throw new IllegalStateException("a cluster is already running in " + directory);
        }
        channel.truncate(0).write(UTF_8.encode(ProcessHandle.current().pid() + "\n"));
        channel.lock(LIVENESS_POSITION, 1, false);
        return new ClusterSupervisor(channel);
    }

    /** Returns the running supervisor of {@code directory}, which must be another process. */
    public static Optional<ProcessHandle> findProcess(Path directory) throws IOException {
        return readRegistration(directory).stream()
                .findFirst()
                .map(Long::parseLong)
                .flatMap(ProcessHandle::of);
    }

    public static boolean isReady(Path directory) throws IOException {
        return readRegistration(directory).contains(READY_LINE);
    }

    public void reportReady() throws IOException {
        channel.write(UTF_8.encode(READY_LINE + "\n"));
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static List<String> readRegistration(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            return List.of();
        }
        try (FileChannel probe = FileChannel.open(file)) {
            return probe.tryLock(LIVENESS_POSITION, 1, true) == null ? Files.readAllLines(file) : List.of();
        }
    }
}
