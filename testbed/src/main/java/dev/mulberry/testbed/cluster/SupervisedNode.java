package dev.mulberry.testbed.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mulberry.clock.TimeSource;
import dev.mulberry.server.ServerProcess;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.os.SystemTimeSource;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * The main class of a local cluster's node: the production server with an adjustable wall clock.
 *
 * <p>Each line of standard input is a new clock offset in milliseconds. The process exits at the end of the input, so
 * it cannot outlive its parent, however the parent ends.
 */
public final class SupervisedNode {
    private static final class OffsetTimeSource implements TimeSource {
        private final SystemTimeSource system = new SystemTimeSource();
        private volatile long offsetNanos;

        void setOffsetMillis(String text) {
            offsetNanos = TimeUnit.MILLISECONDS.toNanos(Long.parseLong(text));
        }

        @Override
        public long getWallNanos() {
            return system.getWallNanos() + offsetNanos;
        }

        @Override
        public long getMonotonicNanos() {
            return system.getMonotonicNanos();
        }

        @Override
        public long getRawMonotonicNanos() {
            return system.getRawMonotonicNanos();
        }
    }

    private SupervisedNode() {}

    static ServerProcess createProcess(ClusterConfiguration cluster, String nodeName) throws IOException {
        return new ServerProcess(
                cluster, nodeName, LocalClusterFile.getRuntimeDirectory(cluster, cluster.getNode(nodeName)));
    }

    /** Takes the cluster file, the node name, the clock offset in milliseconds and whether to bootstrap. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        ServerProcess.exitOnUncaughtException();
        OffsetTimeSource timeSource = new OffsetTimeSource();
        timeSource.setOffsetMillis(arguments[2]);
        Thread.ofPlatform().name("supervisor").start(() -> {
            try {
                new BufferedReader(new InputStreamReader(System.in, UTF_8))
                        .lines()
                        .forEach(timeSource::setOffsetMillis);
            } finally {
                Runtime.getRuntime().halt(0);
            }
        });
        ServerProcess process = createProcess(ClusterConfiguration.read(Path.of(arguments[0])), arguments[1]);
        if (Boolean.parseBoolean(arguments[3])) {
            process.bootstrapNode(0);
        }
        process.runNode(timeSource);
    }
}
