package dev.mulberry.audit.recorder;

import dev.mulberry.cli.MulberryCommand;
import dev.mulberry.protocol.Protocol;
import dev.mulberry.server.JavaCommand;
import dev.mulberry.server.config.ClusterConfiguration;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Runs {@code history export --follow} on one file, kills it every few seconds, and continues at the next site. */
final class FollowRecorder {
    private static final Duration KILL_INTERVAL = Duration.ofSeconds(7);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterConfiguration cluster;
    private final Path file;
    private final FutureTask<Path> followTask;

    FollowRecorder(ClusterConfiguration cluster, Path directory, Duration duration) {
        this.cluster = cluster;
        file = directory.resolve("followed.csv");
        followTask = new FutureTask<>(() -> followDuringFaults(duration));
        Thread.startVirtualThread(followTask);
    }

    /** Follows at {@code site} until the file stops growing, and returns the file. */
    Path finishFile(int site) throws IOException, InterruptedException, ExecutionException {
        followTask.get();
        Process process = startProcess(site);
        try {
            long length;
            do {
                length = file.toFile().length();
            } while (!process.waitFor(IDLE_TIMEOUT) && file.toFile().length() != length);
        } finally {
            process.destroyForcibly().waitFor();
        }
        return file;
    }

    private Path followDuringFaults(Duration duration) throws IOException, InterruptedException {
        for (int attempt = 0; attempt < duration.dividedBy(KILL_INTERVAL); attempt++) {
            Process process = startProcess(attempt % Protocol.MAX_SITE_COUNT);
            try {
                Thread.sleep(KILL_INTERVAL);
            } finally {
                process.destroyForcibly().waitFor();
            }
        }
        return file;
    }

    private Process startProcess(int site) throws IOException {
        List<String> arguments = List.of(
                "history",
                "export",
                file.toString(),
                "--follow",
                "--internal-events",
                "--site=" + Protocol.formatSite(site),
                "--config=" + cluster.file());
        Process process = new ProcessBuilder(JavaCommand.buildCommand(List.of(), MulberryCommand.class, arguments))
                .inheritIO()
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
        return process;
    }
}
