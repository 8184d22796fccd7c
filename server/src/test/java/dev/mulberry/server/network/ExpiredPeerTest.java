package dev.mulberry.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.server.TestClusters;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.loop.LoopCounts;
import dev.mulberry.server.tls.TestCertificates;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code status} cannot ask a node whose certificate has expired, so its peers report the cause. */
@Timeout(30)
class ExpiredPeerTest {
    private final HandshakeGroup handshakes = new HandshakeGroup(1);

    @Test
    void nodeReportsThePeerWhoseCertificateHasExpired(@TempDir Path directory) throws Exception {
        ClusterConfiguration cluster = TestClusters.createCluster(directory);
        Map<Integer, InetSocketAddress> peerAddresses = new ConcurrentHashMap<>();
        RecordingNode a1 =
                new RecordingNode(cluster, "a1", new LoopCounts(1, 1), SiteIdentity.UNRECORDED, peerAddresses);
        try {
            peerAddresses.put(2, startExpiredListener(cluster, cluster.getNode("a2")));
            List<String> problems = List.of();
            while (problems.isEmpty()) {
                a1.sendText(Address.ofControl(1), Address.ofControl(2), "heartbeat");
                Thread.sleep(10);
                problems = a1.admission.getRefusedPeers().listProblems();
            }

            assertThat(problems)
                    .singleElement()
                    .asString()
                    .contains("a2, which is running with an expired certificate");
        } finally {
            a1.stopThreads();
            handshakes.close();
        }
    }

    private InetSocketAddress startExpiredListener(ClusterConfiguration cluster, NodeConfiguration node)
            throws IOException {
        TestCertificates.expireCertificate(cluster, node);
        return handshakes.listen(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                SslContextBuilder.forServer(
                                cluster.getCertificateFile(node).toFile(),
                                cluster.getKeyFile(node).toFile())
                        .build(),
                _ -> new Handshake() {
                    @Override
                    void onTlsEstablished(Channel channel) {}

                    @Override
                    void onFailure(Channel channel, Throwable cause) {}
                });
    }
}
