package dev.mulberry.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.server.config.NodeAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortReservationTest {
    @Test
    void aClusterKeepsItsPortsWhileNoNodeListens(@TempDir Path directory) throws IOException {
        LocalClusterOptions options = LocalClusterOptions.builder(directory)
                .siteCount(1)
                .nodesPerSite(1)
                .replicaCount(1)
                .shardCount(1)
                .build();
        // The second start reads the cluster file of the first.
        for (int startIndex = 0; startIndex < 2; startIndex++) {
            try (LocalCluster cluster = LocalCluster.start(options);
                    PortReservation other = new PortReservation()) {
                cluster.killNodes();
                NodeAddresses addresses =
                        cluster.getConfiguration().getNode("a1").addresses();

                for (int port : List.of(addresses.clientPort(), addresses.peerPort(), addresses.metricsPort())) {
                    assertThat(other.tryReserveRange(port, 1))
                            .as("port %s", port)
                            .isFalse();
                }
            }
        }
    }

    @Test
    void aRangeWithAListenerIsRefusedWholeAndStaysUnlocked() throws IOException {
        try (PortReservation first = new PortReservation();
                PortReservation second = new PortReservation();
                PortReservation third = new PortReservation()) {
            int firstPort = first.reserveFreeRange(2);
            try (var _ = new ServerSocket(firstPort + 1, 1, InetAddress.ofLiteral(LocalClusterFile.HOST))) {
                first.close();

                assertThat(second.tryReserveRange(firstPort, 2)).isFalse();
                assertThat(third.tryReserveRange(firstPort, 1)).isTrue();
            }
        }
    }
}
