package dev.mulberry.server.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import dev.mulberry.node.recovery.GenerationTable;
import dev.mulberry.node.recovery.PeerIdentity;
import dev.mulberry.node.recovery.SiteIdentity;
import dev.mulberry.node.runtime.Address;
import dev.mulberry.node.runtime.Topology;
import dev.mulberry.node.runtime.Transport;
import dev.mulberry.server.TestClusters;
import dev.mulberry.server.config.ClusterConfiguration;
import dev.mulberry.server.config.NodeConfiguration;
import dev.mulberry.server.loop.LoopCounts;
import dev.mulberry.server.network.RecordingNode.Message;
import dev.mulberry.server.tls.CertificateAuthority;
import dev.mulberry.server.tls.ClusterCredentials;
import dev.mulberry.transport.RevokedKeysFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class NetworkTest {
    private static final int A1_CONTROL = Address.ofControl(1);
    private static final int A2_CONTROL = Address.ofControl(2);

    private static ClusterConfiguration cluster;
    private static ClusterConfiguration otherCluster;

    private final Map<Integer, InetSocketAddress> peerAddresses = new ConcurrentHashMap<>();
    private final List<RecordingNode> nodes = new ArrayList<>();

    @BeforeAll
    static void createClusters(@TempDir Path directory) throws IOException {
        cluster = TestClusters.createCluster(directory.resolve("own"));
        otherCluster = TestClusters.createCluster(directory.resolve("other"));
    }

    @AfterEach
    void stopNodes() throws InterruptedException {
        for (RecordingNode node : nodes) {
            node.stopThreads();
            assertThat(node.failures).isEmpty();
        }
    }

    @Test
    void deliversToTheLoopThatOwnsTheIndex() throws Exception {
        RecordingNode a2 = startNode("a2", 3);
        RecordingNode a1 = startNode("a1", 2);
        for (int shardId = 0; shardId < 8; shardId++) {
            int source = Address.ofShard(1, shardId);
            int destination = Address.ofShard(2, shardId);

            assertThat(sendUntilReceived(a1, source, a2, destination, "shard " + shardId))
                    .isEqualTo(new Message(Address.ofShard(2, shardId % 3), source, destination, "shard " + shardId));
        }
    }

    @Test
    void deliversIndexAllToEveryLoopOfTheRole() throws Exception {
        RecordingNode a2 = startNode("a2", 2);
        RecordingNode a1 = startNode("a1", 1);
        for (RecordingNode sender : List.of(a1, a2)) {
            sender.sendText(Address.ofControl(sender.nodeId), Address.ofShard(2, Address.ALL), "everyone");

            assertThat(List.of(a2.messages.take(), a2.messages.take()))
                    .extracting(Message::loopAddress)
                    .containsExactlyInAnyOrder(Address.ofShard(2, 0), Address.ofShard(2, 1));
        }
    }

    @Test
    void carriesTheLargestMessageThroughRingsAndBulkConnections() throws Exception {
        RecordingNode a2 = startNode("a2", 1);
        RecordingNode a1 = startNode("a1", 1);
        String text = "0123456789abcdef".repeat(Transport.MAX_MESSAGE_BYTES / 16);

        a1.sendText(A1_CONTROL, Address.toBulk(A2_CONTROL), text);
        a2.sendText(A2_CONTROL, Address.ofShard(2, 0), text);

        assertThat(a2.messages.take().text()).isEqualTo(text);
        assertThat(a2.messages.take().text()).isEqualTo(text);
    }

    @Test
    void reportsAStoppedPeerAndReachesItAfterARestartWithFewerLoops() throws Exception {
        RecordingNode a2 = startNode("a2", 4);
        RecordingNode a1 = startNode("a1", 1);
        sendUntilReceived(a1, A1_CONTROL, a2, Address.ofShard(2, 3), "before");

        a2.stopThreads();
        assertThat(a1.disconnectedNodeIds.take()).isEqualTo(2);

        Message message = sendUntilReceived(a1, A1_CONTROL, startNode("a2", 2), Address.ofShard(2, 3), "after");
        assertThat(message.loopAddress()).isEqualTo(Address.ofShard(2, 1));
    }

    @Test
    void disconnectsANodeRemovedFromTheDirectoryAndAcceptsItOnceAdded() throws Exception {
        RecordingNode a2 = startNode("a2", 1);
        RecordingNode a1 = startNode("a1", 1);
        sendUntilReceived(a2, A2_CONTROL, a1, A1_CONTROL, "member");

        a1.topology = new Topology(1, 8, 3, List.of(1, 3));
        assertThat(a2.disconnectedNodeIds.take()).isEqualTo(1);
        assertThat(countAnswerBytes(connect(a1.peerAddress, createIdentity(cluster, "a2"))))
                .isZero();

        a1.topology = cluster.topology();
        sendUntilReceived(a2, A2_CONTROL, a1, A1_CONTROL, "member again");
    }

    @Test
    void disconnectsAndRefusesOnlyTheHolderOfARevokedKey() throws Exception {
        RecordingNode a2 = startNode("a2", 1);
        RecordingNode a1 = startNode("a1", 1);
        sendUntilReceived(a2, A2_CONTROL, a1, A1_CONTROL, "member");

        a1.revokedKeyHashes.add(RevokedKeysFile.hashKey(
                CertificateAuthority.readCertificate(cluster.getCertificateFile(cluster.getNode("a2")))));

        assertThat(a2.disconnectedNodeIds.take()).isEqualTo(1);
        assertThat(countAnswerBytes(connect(a1.peerAddress, createIdentity(cluster, "a2"))))
                .isZero();
        assertThat(countAnswerBytes(connect(a1.peerAddress, createIdentity(cluster, "a3"))))
                .isEqualTo(PeerHello.BASE_BYTES);
    }

    @Test
    void emptyNodeAdoptsTheNewestIncarnationAndNoNodeHearsTheRetiredOne() throws Exception {
        RecordingNode a1 = startNode("a1", 1, SiteIdentity.UNRECORDED);
        RecordingNode a3 = startNode("a3", 1, new SiteIdentity(1, 7));
        RecordingNode a2 = startNode("a2", 1, SiteIdentity.UNKNOWN);

        a1.sendText(A1_CONTROL, A2_CONTROL, "retired");
        a1.sendText(A1_CONTROL, Address.ofControl(3), "retired");
        sendUntilReceived(a3, Address.ofControl(3), a2, A2_CONTROL, "current");

        assertThat(a2.identityGuard.getIdentity()).isEqualTo(a3.identityGuard.getIdentity());
        assertThat(a3.messages).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "a2, 4, Upgrade all nodes of a site together",
        "b1, 1, Upgrade site b to 0.6.0 or later",
        "b1, 5, Upgrade this site"
    })
    void refusesAnotherReleaseAndNamesTheUpgradeStep(
            String peerName, int version, String expectedStep, @TempDir Path directory) throws Exception {
        ClusterConfiguration threeSites = ClusterConfiguration.read(
                TestClusters.writeClusterFile(directory, "a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"));
        ClusterCredentials.createMissingFiles(threeSites);
        RecordingNode a1 =
                new RecordingNode(threeSites, "a1", new LoopCounts(1, 1), SiteIdentity.UNRECORDED, peerAddresses);
        nodes.add(a1);

        Socket socket = connect(a1.peerAddress, createIdentity(threeSites, peerName), threeSites);

        assertThat(countAnswerBytes(socket, version)).isZero();
        assertThat(a1.admission.getRefusedPeers().listProblems())
                .singleElement(STRING)
                .contains("it refuses " + peerName, expectedStep);
        assertThat(a1.messages).isEmpty();
    }

    @Test
    void attributesMessagesToTheNodeThatTheCertificateNames() throws Exception {
        RecordingNode a1 = startNode("a1", 1);

        assertThat(countAnswerBytes(connect(a1.peerAddress, createIdentity(cluster, "a3"))))
                .isEqualTo(PeerHello.BASE_BYTES);
        assertThat(a1.messages.take().source()).isEqualTo(Address.ofControl(3));
    }

    @Test
    void givesNothingToAPeerWithoutACertificateOfTheCluster() throws Exception {
        RecordingNode a1 = startNode("a1", 1);

        assertThat(countAnswerBytes(connect(a1.peerAddress, SslContextBuilder.forClient())))
                .isZero();
        assertThat(countAnswerBytes(connect(a1.peerAddress, createIdentity(otherCluster, "a2"))))
                .isZero();
        assertThat(countAnswerBytes(new Socket(a1.peerAddress.getAddress(), a1.peerAddress.getPort())))
                .as("at most a TLS alert")
                .isLessThanOrEqualTo(7);
        assertThat(a1.messages).isEmpty();
    }

    @Test
    void rejectsAPeerWithAnotherShardCount() throws Exception {
        RecordingNode a1 = startNode("a1", 1);
        a1.topology = new Topology(1, 8, 3, List.of(1, 2, 3));

        assertThat(countAnswerBytes(connect(a1.peerAddress, createIdentity(cluster, "a2"))))
                .isZero();
    }

    @Test
    void sendsNothingToAnAddressThatAnotherNodeOrClusterAnswers() throws Exception {
        RecordingNode foreignA2 =
                new RecordingNode(otherCluster, "a2", new LoopCounts(1, 1), SiteIdentity.UNRECORDED, peerAddresses);
        nodes.add(foreignA2);
        for (RecordingNode listener : List.of(foreignA2, startNode("a3", 1))) {
            peerAddresses.put(2, listener.peerAddress);
            RecordingNode a1 = startNode("a1", 1);

            while (a1.sendText(A1_CONTROL, A2_CONTROL, "for a2 only")) {
                assertThat(listener.messages.poll(10, TimeUnit.MILLISECONDS)).isNull();
            }
        }
    }

    @Test
    void closesAConnectionOnWhichNothingArrives() throws Exception {
        RecordingNode a1 = startNode("a1", 1);
        try (Socket socket = connect(a1.peerAddress, createIdentity(cluster, "a2"))) {
            socket.getOutputStream().write(encodeHelloAndMessage(PeerHello.SAME_SITE_VERSION));

            assertThat(a1.disconnectedNodeIds.take()).isEqualTo(2);
            assertThat(socket.getInputStream().readAllBytes())
                    .as("keepalives")
                    .hasSizeGreaterThan(PeerHello.BASE_BYTES);
        }
    }

    @Test
    void stopsTheNodeWhenALoopThrows() throws Exception {
        RecordingNode a2 = startNode("a2", 1);

        startNode("a1", 1).sendText(A1_CONTROL, A2_CONTROL, RecordingNode.FAILING_MESSAGE);

        assertThat(a2.failures.take()).hasMessage(RecordingNode.FAILING_MESSAGE);
    }

    @Test
    void losesNoClientBytesWhileTheConnectionMovesToItsLoop() throws Exception {
        RecordingNode a1 = startNode("a1", 1);
        Random random = new Random(1);
        for (int connection = 0; connection < 50; connection++) {
            byte[] bytes = new byte[1 + random.nextInt(60_000)];
            random.nextBytes(bytes);
            try (Socket socket = connect(a1.clientAddress, SslContextBuilder.forClient())) {
                socket.getOutputStream().write(bytes);

                assertThat(socket.getInputStream().readNBytes(bytes.length)).isEqualTo(bytes);
            }
        }
        assertThat(a1.clientClosed.get()).isTrue();
    }

    @Test
    void keepsTheOrderOfBytesThatWaitedForASlowClientAcrossAKeyUpdate() throws Exception {
        RecordingNode a1 = startNode("a1", 1);
        byte[] bytes = new byte[24 << 20];
        new Random(2).nextBytes(bytes);
        try (SSLSocket socket = (SSLSocket) connect(a1.clientAddress, SslContextBuilder.forClient())) {
            socket.getOutputStream().write(bytes, 0, bytes.length / 2);
            socket.startHandshake();
            socket.getOutputStream().write(bytes, bytes.length / 2, bytes.length / 2);

            assertThat(socket.getInputStream().readNBytes(bytes.length)).isEqualTo(bytes);
        }
    }

    private RecordingNode startNode(String name, int shardLoopCount) throws IOException {
        return startNode(name, shardLoopCount, SiteIdentity.UNRECORDED);
    }

    private RecordingNode startNode(String name, int shardLoopCount, SiteIdentity identity) throws IOException {
        RecordingNode node =
                new RecordingNode(cluster, name, new LoopCounts(shardLoopCount, 1), identity, peerAddresses);
        nodes.add(node);
        return node;
    }

    /** Retries like the node's logic does, because the transport drops messages while it has no connection. */
    private static Message sendUntilReceived(
            RecordingNode sender, int source, RecordingNode receiver, int destination, String text)
            throws InterruptedException {
        Message message = null;
        while (message == null || !message.text().equals(text)) {
            if (message == null) {
                sender.sendText(source, destination, text);
            }
            message = receiver.messages.poll(50, TimeUnit.MILLISECONDS);
        }
        return message;
    }

    private static SslContextBuilder createIdentity(ClusterConfiguration owner, String name) {
        NodeConfiguration node = owner.getNode(name);
        return SslContextBuilder.forClient()
                .keyManager(
                        owner.getCertificateFile(node).toFile(),
                        owner.getKeyFile(node).toFile());
    }

    private static Socket connect(InetSocketAddress address, SslContextBuilder identity) throws IOException {
        return connect(address, identity, cluster);
    }

    private static Socket connect(
            InetSocketAddress address, SslContextBuilder identity, ClusterConfiguration trustedCluster)
            throws IOException {
        JdkSslContext context = (JdkSslContext) identity.sslProvider(SslProvider.JDK)
                .trustManager(trustedCluster.getAuthorityCertificateFile().toFile())
                .build();
        Socket socket = context.context().getSocketFactory().createSocket(address.getAddress(), address.getPort());
        socket.setTcpNoDelay(true);
        return socket;
    }

    private static byte[] encodeHelloAndMessage(int version) {
        int endpoint = Address.getEndpoint(A1_CONTROL);
        ByteBuf bytes = new PeerHello(
                        version,
                        1,
                        64,
                        endpoint,
                        endpoint,
                        new LoopCounts(1, 1),
                        new PeerHello.Sender(
                                PeerHello.Purpose.CONNECT,
                                1,
                                new PeerIdentity(SiteIdentity.UNRECORDED, 3, 0, false, GenerationTable.EMPTY)))
                .encode(Unpooled.buffer());
        return ByteBufUtil.getBytes(bytes.writeIntLE(1)
                .writeShortLE(endpoint)
                .writeShortLE(endpoint)
                .writeByte('x'));
    }

    /** Behaves as a valid peer on {@code socket}, and returns how much of a hello comes back. */
    private static int countAnswerBytes(Socket socket) {
        return countAnswerBytes(socket, PeerHello.SAME_SITE_VERSION);
    }

    private static int countAnswerBytes(Socket socket, int version) {
        try (socket) {
            socket.getOutputStream().write(encodeHelloAndMessage(version));
            return socket.getInputStream().readNBytes(PeerHello.BASE_BYTES).length;
        } catch (IOException _) {
            return 0;
        }
    }
}
