package dev.mulberry.server;

import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.tls.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Cluster files for tests. Tests bind port 0, so the ports in these files are never opened. */
public final class TestClusters {
    private TestClusters() {}

    public static Path writeClusterFile(Path directory, String... nodeNames) throws IOException {
        StringBuilder text = new StringBuilder("[defaults]\nhost = '127.0.0.1'\ndata_directory = 'data/{name}'\n");
        int port = 17_000;
        for (String name : nodeNames) {
            text.append("[nodes.%s]\nclient_port = %s\npeer_port = %s\nmetrics_port = %s\n"
                    .formatted(name, port, port + 1, port + 2));
            port += 3;
        }
        return Files.writeString(Files.createDirectories(directory).resolve(ClusterConfiguration.FILE_NAME), text);
    }

    /** Returns a cluster of the nodes a1, a2 and a3 with new credentials. */
    public static ClusterConfiguration createCluster(Path directory) throws IOException {
        ClusterConfiguration cluster = ClusterConfiguration.read(writeClusterFile(directory, "a1", "a2", "a3"));
        ClusterCredentials.createMissingFiles(cluster);
        return cluster;
    }
}
